"""A pytest plugin that prints each failure when it happens. An interrupted run prints no summary."""


class FailureReportingPlugin:
    def __init__(self, config):
        self._config = config

    def pytest_runtest_logreport(self, report):
        if report.failed:
            crash = getattr(report.longrepr, "reprcrash", None)
            error = " ".join(str(crash or report.longrepr).split())
            self._config.get_terminal_writer().line(f"\nFAILED {report.nodeid} - {error:.500}")
            self._config.get_terminal_writer().flush()

"""A real CephFS client in a subprocess, so that a test can kill it and is never blocked by a dead MDS."""

import functools
import os
import pickle
import select
import subprocess
import sys

from harness.process import E2E_DIRECTORY

# The tests need not run as root, so the client leaves permission checks to the MDS, which allows everything.
DEFAULT_CONF = {
    "client_permissions": "false",
    "client_acl_type": "posix_acl",
    "client_dirsize_rbytes": "false",
}


class Client:
    """Forwards method calls to a harness.filesystem.Filesystem. A failed call raises the built-in OSError."""

    def __init__(self, conf_path, filesystem_name, conf=None, timeout=120):
        self.timeout = timeout
        self._process = subprocess.Popen(
            [sys.executable, "-m", "harness.filesystem"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "PYTHONPATH": os.pathsep.join([str(E2E_DIRECTORY), *sys.path])},
        )
        self._send_message((str(conf_path), filesystem_name, {**DEFAULT_CONF, **(conf or {})}))
        self.address = self.get_addrs()

    def __getattr__(self, name):
        if name.startswith("_"):
            raise AttributeError(name)
        return functools.partial(self.call_function, name)

    def __enter__(self):
        return self

    def __exit__(self, exception_type, exception, traceback):
        if exception_type is None and self._process.poll() is None:
            self.unmount()
        self.kill_process()

    def call_function(self, function, *arguments, **options):
        """Returns function(filesystem, *arguments), run in the client. `function` must be importable."""
        self.start_function(function, *arguments, **options)
        if not select.select([self._process.stdout], [], [], self.timeout)[0]:
            self.kill_process()
            raise TimeoutError(f"the client did not finish {function}{arguments!r:.200} in {self.timeout} s")
        result, error = pickle.load(self._process.stdout)
        if error is not None:
            raise error
        return result

    def start_function(self, function, *arguments, **options):
        """Like call_function, but does not wait. Only kill_process may follow."""
        self._send_message((function, arguments, options))

    def kill_process(self):
        """Sends SIGKILL: the client flushes nothing and its session stays open."""
        self._process.kill()
        self._process.wait()

    def _send_message(self, message):
        pickle.dump(message, self._process.stdin)
        self._process.stdin.flush()

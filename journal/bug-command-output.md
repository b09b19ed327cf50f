# Output that was lost or in the wrong format (OPS-10e, F7)

**Found by** testers, both models. `verify` and `explain` exited with 0 on a full disk, and `audit --format text` printed JSON.

**Cause.** Nothing checked the last flush of stdout, and `audit` ignored the option.

**Fix.** `main` checks it for all commands. `audit` prints text if the option is given; its default stays JSON Lines.

**Tests.** `test_verify_fails_if_its_report_cannot_be_written`, `test_reporting.py`.

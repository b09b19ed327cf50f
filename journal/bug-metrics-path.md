# `--metrics-file /dev/null` replaced the device node

**Found by** a tester, a model, with `test_operator_metrics_path.py`.

**Cause.** The file is replaced by a rename, whatever the path holds.

**Fix.** The option refuses anything but a regular file, as `backup --export` does. Following a symlink instead would let `/dev/stdout` replace the log file that it leads to.

**Cost.** A script that gives a symlink or `/dev/null` exits with 2.

**Test.** `test_metrics_path.py`.

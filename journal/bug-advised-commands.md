# Advised commands lacked the original command's options

**Found by** a tester, a model. A message such as "run `nsrebuild publish`" named a command that failed with exit code 2, since `--fs` is
required. With only `--fs` added, it could address another cluster or state pool than the first command had.

**Cause.** The messages are written in the library, which does not know the command line. A few of them added some options themselves.

**Fix.** The program completes each advised command where it prints an error, a log message or an outcome. An agent's error thus gets the options of
the command that shows it. JSON output and the summary's hints are unchanged.

**Test.** `test_advised_commands.py`.

# The advised `--restart` drops the job's other options

**Found by** a tester, a model, who ran the commands that messages print. After `cephfs-data-scan`, `plan --prefer-dentries`
advised `--restart --infer-owners`. That plan moved a renamed directory back, and advised `--restart --prefer-dentries`, which
drops the owners again.

For a job of 0.2.0 in another state pool, `cleanup` advised `recover --restart` without `--state-pool`. The new job ignored the
old one: a name that the mount had unlinked returned, and its hard link lost its mode.

**Cause.** `--restart` takes only the options that it is given, and `format_option_notes` prints fixed text. So do the
refusals for a partly undone job, a bad copy, a corrupt job object and missing ranks, and the runbook's review table.

**Fix.** The summary and the refusals that have opened the job print its options. The runbook says to repeat them.

**Second fix.** The errors for a corrupt job object or control record come from layers that have no job. Before the command prints one, it
connects again, reads only the newest job's parameters, and adds their options. If those are corrupt too, the message names both options.

**Tests.** `test_advised_restart_options.py`.

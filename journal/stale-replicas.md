# Renames that only a peer's backtraces record

**Problem.** A rename does not raise the version of a peer rank's replica. If the leader's journal is lost and the peer has
trimmed its own, only the peer's backtraces have the new name, at a version that loses. The rename was reverted with no finding.

| Option | Result |
|---|---|
| Report every descendant that contradicts a dentry | Every directory that was ever renamed is reported, since files keep their old backtraces |
| Compare with the directory's own backtrace | Chosen. A rename rewrites it above every earlier claim, so a claim that is as new is a later location |
| Compare with the descendants that agree | Chosen, for a finding only. An equal version shows a peer's rename, but not its direction |

The second option is wrong if the directory was renamed back, so [it only reports](bug-directory-renamed-back.md).
Both apply only with several ranks and an incomplete journal. Any other such rename cannot be told from an earlier name.

The first version also moved a directory whose claims all had one version, and one whose other dentry had lost. The generated
namespaces have both cases, and showed that this overrode the rule for ties.

# The redesign that did not ship

After 0.2.0, one line of work fixed the wrong results that testers had listed, and then redesigned the engine and added a scan of
the OSDs' devices. CI refused both stages. Their commits, of which 9617efc ended the first stage, were not kept. Only the final tree
survived, and it is commit 2156e4a. Commit 517bc83 restores the tree of 0.2.0 on top of it.

| Option | Outcome |
|---|---|
| Continue from the first stage | Impossible: no commit or tree of it exists |
| Remove the redesign from the final tree | Rejected: the change touches 990 files, and the fixes, a new source layout and the redesign share most of them |
| Continue from 0.2.0, and carry each fix over | Chosen. The causes of the known bugs are stated for that tree |

The redesign and the device scan stay out, because they were unfinished and had failures that nobody had diagnosed. Their
journal files are in 2156e4a.

## The failures of CI

| | Cause |
|---|---|
| The promise check, in the first stage (U1) | SIGINT while a replaced job was retired. 0.2.0 has it too, and it is fixed |
| The memory test, in the second stage (U2) | It measured `ru_maxrss`, which includes the peak of the test's own process. Whether the product exceeded the limit in that run cannot be told any more |
| EIO in a paused mount on Ceph 18 (U3) | [Fixed](bug-mount-suspended-read.md); it did not need the redesign |
| The other failure of that run (U4) | It was the memory test again |
| The promise check of 0.2.0 (U5) | [A late process recreated objects](bug-objects-after-cleanup.md) |

# A client's overwrite zeroed the end of a file that the mount had changed in an erasure-coded pool

**Found by** a tester, a model, together with [the planner's case](bug-erasure-coded-overwrite.md), which explains the OSD's part.

**Cause.** The mount raised `truncate_seq` for each truncation and each first extension, and moved `truncate_size` with the size.
librados cannot give an object a `truncate_seq`, so the next client's write came with a truncation.

**Fix.** In an erasure-coded pool the mount changes neither field. It cuts the objects itself, and tells other mounts of a
truncation by `time_warp_seq`. It refuses to change the data of a file that has been truncated before: in an object that the mount
creates, the OSD would hide whatever lies beyond `truncate_size`.

**Rejected.** Rounding `truncate_size` up to a stripe makes the OSD pad the object, and a file recovery would take that for the size.

**Cost.** EROFS for such a file until reopening; it can be replaced by a rename. If the mount is killed and an operator then
removes the interlock and starts an MDS, no `truncate_seq` hides the data of an unfinished append or truncation from a later extension.

**Test.** `test_mount_erasure_coded.py`. Its truncated file once lost its end under load, although the mount had not changed it. A
control without nsrebuild did the same in 2 of 24 tries: a client wrote 6 MiB, truncated the file at once, and overwrote six bytes
after a stock replay. Probably the truncation reaches the OSD before the object exists. The test now syncs before it truncates.

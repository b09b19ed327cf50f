# An append after a takeover of the lease overwrote the previous holder's

**Found.** By a tester, a model. A second `--read-write` mount appended within a second of the first one's death, at the
size that its kernel had cached.

**Cause.** The kernel chooses the offset of an append, and does not refresh the size first.

**Fix.** A mount that takes the lease after another has written appends at the stored size.

**Cost.** On such a mount, `RWF_NOAPPEND` has no effect, since FUSE does not pass it on. Other mounts keep the kernel's
offset for that reason. The first fix left out `O_DIRECT`, whose parts arrived in any order, so such an append still overwrote
data. The mount now turns `FUSE_CAP_ASYNC_DIO` off, and the parts of one direct read or write are served one after another.

**Tests.** `test_mount_lease_takeover.py`.

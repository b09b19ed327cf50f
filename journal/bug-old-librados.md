# An old librados was accepted, and replaced object mtimes (L24)

**Found by** a reviewer, a model, by reading. The manual required 16.2.14 or 17.2.7, and nothing checked it.

**Fix.** Connecting refuses an older release. `rados_version` cannot tell them apart, so the version comes from a function that
libceph-common exports. A library without it, or with an unparsable version, is accepted.

**Cost.** A vendor's older release that has the backport is refused too.

**Test.** `LibraryVersionTest`, and `test_old_librados.py`, in which Ceph's variable `ceph_debug_version_for_testing` sets the version.
No old library was run.

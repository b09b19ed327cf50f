# The mount could not truncate a file by more than 4 TiB

**Found by** a tester, a model, with `test_limits_mount_large_file.py`. The call gave EFBIG.

**Cause.** A logged truncation must finish before the reopening, so it was limited to 2^20 objects.

**Fix.** Beyond that, the mount only hides the data with `truncate_size`, and [the MDS cuts it](bug-mount-append-after-deep-scrub.md). Raising the limit to `max_file_size` instead
would have let any user delay the reopening with a sparse file.

**What remains.** The limit still applies in an erasure-coded pool, where the mount cannot hide data, and to growing a file again over that many hidden objects.

**Test.** `test_mount_large_truncation.py`.

**A regression of this fix.** An early return skipped the new `truncate_size` after inline data had been moved to its object, so the mount then cut that data. A tester found it with a random
load. The existing `test_mount_inline_data.py` shows it, and had been run only before this change.

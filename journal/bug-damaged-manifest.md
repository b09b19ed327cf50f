# A flipped bit in RocksDB's manifest or WAL misled the device reader

**Found** by a tester, a model. The running OSD reads neither file, so it served every object.

**The manifest** (`test_device_damaged_manifest.py`). A larger length in one of the last records left 20 files without a path. RocksDB takes a record that ends beyond the file for a torn
tail, and opened the tables from before a flush. That flush's WAL was deleted, and a later WAL file had the probe's marker. The reader now parses the manifest with its WAL parser while RocksDB
reads it, and requires valid records up to the last byte. Otherwise the OSD takes the next scan path. This costs a checksum of the manifest, and no read.

**The WAL** (`test_device_damaged_wal.py`). A wrong checksum counted as a state that the OSD was still writing. So each PG replayed the WAL 16 times, and the scan took 23 to 40 times as
long as through librados. Three replays that fail at the same offset, 50 ms apart, are now a `read_error` until the tables change. Two such errors end the use of the OSD's devices.

**Tests.** `test_damaged_manifest.py`, and `OsdReaderTest.DamagedWalIsAnErrorInsteadOfAnEarlierState`.

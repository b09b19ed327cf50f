# The CephFS codec

## Problem

Recovery rewrites dentries that it did not create, on releases that it may not know. It must change the fields it
means to and no others, tell damage from a newer release, and decode billions of dentries and backtraces. Ceph's
own decoders are not a public API, and linking them would tie the tool to one release.

## One field list for both directions

| Option | Verdict |
|---|---|
| Separate decode and encode functions | Not built. About 45 structures written twice, and a mismatch corrupts data silently. |
| Keep the raw bytes and patch fields at offsets | Not built. Exact by construction, but offsets depend on variable-length fields, and journal fullbits must be reordered into dentries anyway. |
| One `transcode(codec, value)` template per structure, instantiated with a reader and a writer | Chosen. |

Each structure keeps its version, compat version and unparsed tail. The price of a single field list is that a
round trip cannot detect two swapped fields of one width: both directions share the mistake. So the corpus has
two independent oracles, a client's `stat` and the JSON of `cephfs-journal-tool`.

Input that no MDS writes but that an MDS accepts (unsorted maps, a bool of 2, bytes after a backtrace) is accepted
and normalized. Rejecting it would give a simpler invariant, "accepted means byte-identical", but one corrupt
byte in an xattr name would then cost a file its owner and mode.

## Speed

`build/codec-benchmark`, Ceph 16 corpus, in cache, on a machine busy with other builds. The budget was 150 ns.

| Change | Before | After |
|---|---|---|
| Backtrace as views into the input, vectors reused | 164 ns | 19 ns |
| Dentry into a reused object | 134 ns | 90 ns |
| `gnu::flatten` on `decode_fnode` | 91 ns | 67 ns |
| `gnu::flatten` on `encode_dentry`, with buffer growth out of line and 4x instead of 2x (measured together) | 842 ns | 208 ns |

A view type for dentries was not built: nearly all strings in an inode are empty, so it would save little. At
these rates 3.2 billion dentries and backtraces cost about 350 core-seconds in total (projected).

Reuse has a trap: a field that an older version lacks keeps the previous dentry's value. The object is reset
when a version or the marker changes, and the fuzzer compares a reused object with a new one on every input.

## Damage or a newer release?

Both errors are costly. A newer encoding taken for damage is overwritten. Damage taken for a newer encoding
stops the recovery. Ceph's own rule, "compat version above mine", holds for nearly every random byte, so the codec
also requires compat <= version <= newest known + 4 and a length that fits.

To measure it, every byte of a sample of the Ceph 16 and 20 corpora was set to each of its 255 other values
(15 million inputs), and each decoder got 200,000 bursts of 1 to 32 random bytes and 200,000 random inputs
(half of that for the symlink xattr, which 16 lacks).

| Finding | Fix |
|---|---|
| Event types have different versions, so a corrupt type code can make `UPDATE` {4,4} look like a newer `RESETJOURNAL` {2,2}. | Before refusing, try the body as every known type. |
| That fix was wrong at first: the `SESSION` decoder leaves most fields opaque and so matched a future `UPDATE` {5,5}, which then counted as damage. A test with bumped versions found it. | The match requires today's exact envelope and, for a session, a valid address. |
| 4 of 8.0 million single-byte changes to journal events were refused as a newer dirlump. The first guess, a corrupt lump count, was wrong: checking the count changed nothing, and was removed. The cause was a lump length too large by 6, which puts the next lump's fnode {4,3} where a dirlump {2,2} is expected. | A version 2 dirlump may have no trailing bytes. Now 0. |
| 781 of 200,000 random values decoded as a dentry: the legacy marker `L` needs only 9 more bytes. | No trailing bytes after a legacy remote dentry. Now 0. |
| 3 of 3.5 million bursts wrote a plausible version pair and left the length intact. | None. The bytes are those of a newer release, and stopping is the safe error. |

One more case came from reading the rule rather than from the measurement. The codec knows more `inode_t` versions
than Ceph 16, so a version 17 inode with compat version 19 passed as intact although that MDS refuses it. A compat
version above the version is now damage.

The same run shows what no decoder can do: 84% of single-byte changes to a dentry still decode, because most bytes
are plain numbers with no checksum.

## Journal salvage

An entry ends with its own stream offset. A sentinel, a length and a matching offset are strong evidence of an
entry, and they reject stale copies at other offsets. The parser searches for the sentinel, checks the trailer,
and on failure advances by one byte, so corrupt framing costs one entry. A corrupt length makes it buffer until the
claimed end arrives; lengths above 256 MiB are rejected at once to bound that. Looking for inner entries while
waiting would save the memory, but an xattr's value could then be taken for an entry of an intact journal.

## Releases

Debian 13 and unstable package Ceph 18.2.7 and 20.2.4. Unpacked into a chroot, both ran the capture script, so
these releases are tested on real objects instead of on a reading of the source. Their objects round-tripped at the
first attempt. The surprise was in the semantics: Ceph 20 stores `MixedCase` in a case-insensitive directory under
the key `mixedcase_head`.

Two traps in the capture script: a write of 0 bytes aborts the libcephfs of 16 and 18, and
`mds_bal_fragment_interval = 0` disables splitting instead of making it immediate.

Running `recover` on those two clusters found a bug outside the codec. A split resets `fragstat.mtime` in every leaf
and leaves the old value in one leaf's `accounted_fragstat`, which is what scrub sums. A directory inode rebuilt
from `fragstat` alone failed scrub. Ceph 16 writes the same fnodes.

## Fuzzing

All 19 targets ran for 10 minutes each under ASan and UBSan, 489 million inputs in total, with no crash, timeout or
allocation above 16 MiB. The fuzzer found nothing that the tests had not. The bugs above were wrong verdicts, not
memory errors, and it took exhaustive mutation with a count of each verdict to see them.

## The corpus

| Release | Checked | Versions written |
|---|---|---|
| 16.2.15 (Pacific) | **Run**: the codec and all end-to-end tests | `inode_t` 17, `sr_t` 6, `SnapInfo` 3 |
| 17 (Quincy) | **Not run.** Only read about: the `inode_t` 17 and 19 encoders from before and after it, and release notes | between those of 16 and 18 |
| 18.2.7 (Reef) | **Run**: the codec and all end-to-end tests, without the object class | `inode_t` 19, `sr_t` 7, `SnapInfo` 3 |
| 19 (Squid) | **Not run.** Only read about: the `inode_t` encoder of its development period, and release notes | `inode_t` 19; 20 from 19.2.3, which adds case-insensitive directories |
| 20.2.4 (Tentacle) | **Run**: the codec, and one recovery by hand. Field order also read in its source | `inode_t` 20, `sr_t` 7, `SnapInfo` 4 |
| 20.2.5, 21 (Umbrella) | **Not run.** The decoders were run once on samples of 21.1.0 from Ceph's object corpus. Otherwise only read about | `inode_t` 20; `sr_t` 8 in the development branch |
| 10 to 15 | **Not run** | Older envelope versions are implemented, and tested only on bytes from nsrebuild's own encoder |

The tagged source of 17 and 19 was not read, so their versions are inferred. The codec reads every version from those
of 16 to those of 20, and in that range Ceph only appended fields.

"Run" means that two MDS ranks and a client of that release produced `tests/data/ceph-<release>.json.zst`. The
workload has hard links, special files, layouts, quotas, fragmentation, subtree exports, cross-rank renames,
snapshots and queued purges. The tests require that:

- every dentry, fnode, backtrace, table, session, journal event and purge item decodes, and encodes to the same bytes;
- every path resolves through the fragtrees and name hashes, to the attributes that the client saw;
- the journal events agree with the output of that release's `cephfs-journal-tool`.

The events `OPEN`, `SESSIONS`, `RESETJOURNAL`, `NOOP`, `SEGMENT`, `LID` and `SUBTREEMAP_TEST` are not in the captured
journals. Their field order was read in the source of 20.2.4.
"Referent" hard links (dentry marker `r`) exist only in development builds after 20.2. They are kept as opaque bytes, on an assumed layout.

The end-to-end tests do not run on Ceph 20. On 20.2.4, `recover` was run by hand on this workload, after
deleting two dirfrags, a journal and an inode table. Both ranks became active, scrub was clean, the snapshot was
listed, and writes worked.
Where `osdmaptool` is missing or cannot read the cluster's OSD map, as Ceph 16's cannot read that of Ceph 20, PG
placement takes one monitor command per PG.

To capture another release, start a throwaway cluster with two active ranks, run the command below, and add the
release to `kCorpusReleases` in `tests/unit/cephfs/corpus.h`.

```
tests/data/capture_corpus.py --conf ceph.conf tests/data/ceph-21.json.zst
```

### Unknown encodings

Each Ceph structure has a version, and a compat version: the oldest decoder that can read it.

| Input | Result |
|---|---|
| Newer version, known compat version | Decoded. Unknown trailing fields are written back unchanged, at every nesting level. |
| Unknown compat version, version at most 4 above the newest known, and a length that fits | The plan stops with exit code 3 and names the object. Nothing is overwritten. |
| Journal event type 102 to 115, unless its body is an event of a known type | The same. |
| Any other unknown compat version, or a compat version above the version | Damage. |

Damage can produce the same bytes as a newer release. So the plan stops only if a monitor or an MDS daemon reports a release
after 21.2.x, a development build from 20.3 on, or an unknown one. Otherwise those two inputs are damage too.

New structures have the versions of Ceph 16. Decoders of later releases use defaults for the missing fields.

### Time per operation

One core of an AMD EPYC, g++ 12 `-O2`, on the Ceph 16 corpus in cache; median of three runs of
`ninja -C build codec-benchmark && build/codec-benchmark`.

| Operation | ns |
|---|---|
| Decode a backtrace into a reused view | 19 |
| Decode a backtrace into a new object | 164 |
| Decode a dentry into a reused object | 90 |
| Decode a dentry into a new object | 134 |
| Encode a dentry | 211 |
| Decode an fnode | 63 |
| Decode a journal event | 1,878 |

### Running the fuzzers

`make fuzz` runs 30 libFuzzer targets, one per decoder, for 10 minutes each under ASan and UBSan. It limits each
process to 1 GiB and each allocation to 16 MiB. `tests/fuzz/run 60 dentry` runs one target for a minute.

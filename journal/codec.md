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

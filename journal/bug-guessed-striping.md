# A guessed striping was called repaired (G6)

**Found.** By the random feature workload, in a review by a model. A lost journal held the layout change of an empty file.
Its contents came back at wrong offsets, and all its findings had the severity `repaired`.

**Cause.** The layout followed the data to its pool, but the stripe unit and count stayed those of the outdated record, with
no finding.

**Fix.** Such a file is reported as `object-size-inferred`. So is an empty file that has become sparse while a journal is
incomplete, since striped objects look like holes. The striping itself is in no surviving record.

**Cost.** A sparse file that was stored while empty gets a finding to review after the loss of a journal.

**Tests.** `StripingIsReportedAsInferredIf*`.

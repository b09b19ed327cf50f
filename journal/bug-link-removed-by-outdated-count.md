# A live hard link was removed because of a link count that was in doubt

**Found by** the feature workload, seed 880005, which a developer, a model, ran. [A fix](bug-outdated-journal-copy.md) had introduced it.

**How it showed.** A journal and a dirfrag were lost. Two links that another rank's complete journal had in lost dirfrags got `link-removed`. For one file, the surviving `nlink`
preceded the link. For the other, the surplus name was a stored link whose removal was in the lost journal.

**Cause.** A link that only a former authority's journal has was dropped whenever the names exceeded `nlink`, whatever that count was worth.

**Fix.** It is dropped only if the count is current: a complete journal covers the inode, or no journal is lost and its attributes are certain. Otherwise every name stays, with `location-uncertain`, and
the file loses its group and other bits if such a link exposes it.

**Cost.** A removed link can return in those cases, restricted and reported.

**Tests.** The three cases of `journal_authority_test.cc` that start with `JournaledLink`. The feature workload now accepts that restriction if the names exceed the surviving `nlink`.

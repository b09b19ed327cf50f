# Plans failed at random with `std::bad_alloc`

**Found.** By a tester, a model, within 20 minutes of the [fix for alternate names](bug-alternate-names.md) that caused it.
About two of five plans of one damaged filesystem failed in `route-changes`. No release had it.

**Cause.** That fix built a directory row from every resolution. A directory that the plan creates in lost+found has no
location, and the row copied a string from the empty `std::optional`. All tests had passed, since that memory was usually
zero.

**Fix.** The row has no link if there is no location.

**Cost.** None.

**Tests.** `DirectoryRowTest`, and the tester's repeated plans of 60,000 objects.

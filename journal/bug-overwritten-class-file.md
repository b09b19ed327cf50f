# Overwriting the object class's file crashed the OSDs (L19)

**Found by** the authors: `cp` over the installed file crashed 4 of 4 OSDs.

**Cause.** Truncating a file drops every page of its mappings, even the private ones that the loader has relocated.

**Fix.** When it is loaded, the class copies each of its segments to a memfd, and maps that at the same address.

**Rejected.** Anonymous memory, which cannot become executable under `MemoryDenyWriteExecute`. Loading a second copy with `dlopen`: the
first stays mapped, and its finalizers still run.

**Cost.** The class's pages are no longer shared between the OSDs of a host.

**Test.** `test_osd_survives_the_overwriting_of_the_class_file`.

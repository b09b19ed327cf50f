# Lost inline data was not reported (J2)

**Found.** By a model. Files with inline data lost their dirfrag, and came back empty. No finding said that data was lost.

**Cause.** Inline data is in the dentry. What remains is an empty object with a backtrace, exactly as for an empty file.

**Fix.** If the MDS map enables inline data, or any surviving file has some, an empty file with lost attributes is reported
as `data-uncertain`. The second condition covers a flag that was turned off, or lost with the map.

**Cost.** One more monitor query for each job, and a field in its settings.

**Tests.** `EmptyFileWithLostAttributesIsUncertainIfAnotherFileHasInlineData`, and
`test_files_that_may_have_had_inline_data_are_reported`.

# The report omits files that cannot be decrypted

**Found by** a tester, a model, by reading. The summary counts a file with `encryption-context-lost` as lost data, but the page's
"Files with lost data" did not name it. This was not run on a real cluster.

**Cause.** `write_report` has its own list of findings, which lacked that code.

**Fix.** The list includes it. That cost nothing.

**Test.** `HtmlReportTest`, whose first case failed before the fix.

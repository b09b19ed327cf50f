# A former client whose monitor had just hung was not listed

**Found by** a tester, a model, with `test_client_of_hung_monitor.py`. Release 0.4.0 has it too.

**How it showed.** The client's record was lost with its journal, and its monitor hung and left the quorum. `recover --ambiguous-clients blocklist` ended with 0 without it. Its cached write later replaced newer data.

**Cause.** Sessions are listed only at the monitors of the quorum. A client leaves a hung monitor after up to 40 s, and a small job had made its last query by then.

**Fix.** If a monitor of the current or the previous map is outside the quorum, each of the job's queries waits until that quorum is 45 s old.

**First attempt.** Only the last query waited, so that the scan would hide the delay. A second tester, a model, showed that a writing mount precedes that query, and that `ceph mon remove` ended the wait.

**Not chosen.** Calling such sessions unlisted would only add a line to a question that the operator has already answered.

**Cost.** One or two monitor commands per query, and up to 45 s after an election that left a monitor out. A client with a longer `mon_client_ping_timeout` than the default is still missed, like a suspended one.

**Test.** That file.

# A former client whose monitor had just hung was not listed

**Found by** a tester, a model, with `test_client_of_hung_monitor.py`. Release 0.4.0 has it too.

**How it showed.** The client's record was lost with its journal, and its monitor hung and left the quorum. `recover --ambiguous-clients blocklist` ended with 0 without it. Its cached write later replaced newer data.

**Cause.** Sessions are listed only at the monitors of the quorum. A client leaves a hung monitor after up to 40 s, and a small job had made its last query by then.

**Fix.** If a monitor is outside the quorum, the query before the reopening or a writing mount waits until that quorum is 45 s old.

**Not chosen.** Calling such sessions unlisted would only add a line to a question that the operator has already answered.

**Cost.** One monitor command, and up to 45 s after an election that left a monitor out. A client with a longer `mon_client_ping_timeout` than the default is still missed, like a suspended one.

**Test.** That file.

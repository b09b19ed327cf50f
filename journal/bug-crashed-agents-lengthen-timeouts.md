# Agents that had crashed lengthened every timeout

**Found by** the engine's tester, a model, by reading. In virtual time, after 5,000 agent processes had crashed, the crash of one
of 4 live agents went unnoticed for more than 15 s. An agent in a restart loop reaches that count within a long scan.

**Cause.** The heartbeat interval followed the number of keys in the inboxes, and a crashed process leaves its key.

**Fix.** It follows the highest number of workers that were live at one time. The current number would shorten the timeout just
when an overload has made many workers time out.

**Cost.** None. The coordinator still reads the dead keys in each poll, until the job is deleted.

**Test.** `JobFaultTest.AgentsThatCrashedEarlierDoNotLengthenTheTimeouts`.

# A declined `--ambiguous-clients blocklist` still blocklists

**Found by** a tester, a model. An operator who saw an unrelated client in the list of `plan --ambiguous-clients blocklist` answered no,
and ran `recover --yes --ambiguous-clients ignore`. That client was blocklisted for 30 days.

**Cause.** The answer is stored before the question. The listing for the question moves the ambiguous sessions to the pending ones,
and each later classification starts from the stored pending list.

**Fix.** A command stores the answer only after its question, which names the sessions that the answer will blocklist.

**Test.** `test_declined_client_answer.py`.

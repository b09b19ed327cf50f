# A former client that reconnected before the answer was neither shown nor blocklisted

**Found by** a tester, a model, with `test_client_reconnected_before_answer.py`. `recover` said that no session was listed. The client then reconnected, the printed command with
`ignore` reopened the filesystem, and the client overwrote newer data.

**Cause.** After the fence, a key for only this filesystem made a session merely ambiguous, and `ignore` covered whatever the list held by the time of the reopening.

**Fix.** Every step blocklists such a session if it may precede the failure. An answer is stored with the addresses that were listed, and a new one stops the job with exit code 5.
A repeated `plan` updates the list. An answer that is given before any list exists still covers every session, since that operator has chosen not to see one.

**The first fix was incomplete,** as a second tester showed with `test_ignore_after_replacement.py`: a command that replaced the job answered before the successor had a list. The successor now starts from its
predecessor's list and watermarks, if no MDS has failed in between.

**Cost.** A new client [whose monitor is unknown](bug-later-session-blocklisted.md) cannot be told from a former one, and must mount again.

**Tests.** `test_mount_former_clients.py` and `test_ignore_after_replacement.py`.

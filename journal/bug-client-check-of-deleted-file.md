# A deleted file's writable range stops the reopening of an undamaged filesystem

**Found by** a tester, a model. A client wrote a file, deleted it and unmounted. After the journal had been trimmed, `recover --yes`
exited with code 5: "no record has the address of client.N, which has a file open for writing".

**Cause.** [An earlier fix](bug-reset-session-map.md) takes each stored writable range without a session record for a lost record. A
stray can keep its ranges, and so does the outdated dirfrag of a removed directory.

**Wrong guess.** The first attempts all passed. A short journal stays in one object, whose expired entries have each client's address.

**Fix.** The rule is removed. A reset session map is [recognized by its version](bug-reset-session-map.md) instead.

**Test.** `test_client_check_of_deleted_file.py`.

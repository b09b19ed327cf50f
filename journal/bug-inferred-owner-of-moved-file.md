# Open: `--infer-owners` gives a user a file that they only moved (INPUT-20a)

**Found.** By a tester, a model. Bob renames Alice's 0600 file from a shared directory into his private one, whose dirfrag is
then lost. With `--infer-owners`, the file becomes Bob's.

**Cause.** The option gives a file to the only user who can reach its directory.

**Why it is open.** The rename rewrites the backtrace, so what survives is byte for byte what a file of Bob's own would leave after the
same rename. No rule can tell them apart. The only fix is to infer no file's owner, which removes the option's purpose. It is
off by default, and each such file is reported as `owner-inferred`.

**Tests.** `test_inferred_owner_cannot_read_a_file_moved_into_a_private_directory`, which is expected to fail.

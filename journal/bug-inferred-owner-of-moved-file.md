# Open: `--infer-owners` gives a user a file that they only moved (INPUT-20a)

**Found.** By a tester, a model. Bob renames Alice's 0600 file from a shared directory into his private one, whose dirfrag is
then lost. With `--infer-owners`, the file becomes Bob's.

**Cause.** The option gives a file to the only user who can reach its directory.

**Why it is open.** These histories leave the same objects, backtraces and versions, since only the lost dentry had the uid:

1. Alice creates `/shared/secret`, and Bob renames it to `/bob/secret`.
2. Bob creates `/shared/secret`, and renames it to `/bob/secret`.

Excluding renamed files does not work either: the rename rewrites the backtrace, with a version of the new dirfrag. The only fix is to infer no file's owner, which removes the option's purpose. It is
off by default, and each such file is reported as `owner-inferred`.

**Tests.** `test_inferred_owner_cannot_read_a_file_moved_into_a_private_directory`, which is expected to fail.

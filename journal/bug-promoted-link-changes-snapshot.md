# A snapshot followed a promoted hard link (H8)

**Found.** By a model: a hard link, a snapshot, the unlink of the primary name, and a lost stray dirfrag. After the
recovery, an overwrite or `chown` of the link changed the size and owner of the unlinked name in the snapshot.

**Cause.** A remote snapshot dentry reads the head inode unless that has an `old_inode`. With one link left, the MDS no
longer made one, and the repair did so only if the attributes had survived.

**Fix.** A promoted link always gets an `old_inode` for its snapshots.

**Cost.** A larger dentry.

**Tests.** `SnapshotViewTest.PromotedLinkWithoutAttributesGetsAnOldInode`,
`test_promoted_link_without_attributes_keeps_its_former_name_in_a_snapshot`.

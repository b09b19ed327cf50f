#include "evidence/inode_evidence.h"

#include <gtest/gtest.h>

namespace nsrebuild::evidence {
namespace {

// A task collects all of its inodes in one object, so a remaining flag makes the result depend on the tasks.
TEST(InodeEvidenceTest, ChangeOfAccessDoesNotApplyToTheNextInode) {
  InodeEvidence evidence{cephfs::kFirstRegularInode};
  for (const uint32_t permissions : {0700U, 0755U}) {
    const cephfs::Dentry dentry = cephfs::make_primary_dentry(
        {cephfs::make_inode(evidence.inode, S_IFDIR | permissions, {})}, cephfs::kFirstSnapId);
    evidence.add_record(JournalPrimary{.parent = cephfs::kRootInode,
                                       .name = "directory",
                                       .summary = summarize_inode(dentry),
                                       .encoded_dentry = cephfs::encode_dentry(dentry)});
  }
  ASSERT_TRUE(evidence.has_journaled_access_change);
  evidence.reset(evidence.inode + 1);
  EXPECT_FALSE(evidence.has_journaled_access_change);
}

}  // namespace
}  // namespace nsrebuild::evidence

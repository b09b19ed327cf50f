// What the audit log says about deleted entries and shared directories.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

class ReportedPathTest : public FindingTest {
 protected:
  // Moves the entry to a stray directory, as rmdir and unlink do.
  void add_removal(cephfs::MetaBlob& metablob, InodeNumber parent, const std::string& name) {
    const InodeNumber inode = fs.read_dentry(parent, name).get_inode_number();
    cephfs::FullBit stray = make_full_bit(parent, name, cephfs::format_stray_dentry_name(inode), 500);
    stray.store.inode.nlink = 0;
    metablob.add_lump({kStray}).full_bits.push_back(stray);
  }

  evidence::Ownership get_hint_for_owners(uint32_t first_uid, uint32_t second_uid) {
    fs.edit_dentry(directory_a, "b", [&](cephfs::Dentry& dentry) { dentry.store.inode.uid = first_uid; });
    fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) { dentry.store.inode.uid = second_uid; });
    fs.remove_dentry(kRoot, "a");
    recover_and_verify();
    return outcome.get_record(directory_a, Finding::kAttributesLost).likely_ownership.value();
  }
};

TEST_F(ReportedPathTest, HintForASharedDirectoryNamesNoMember) {
  EXPECT_EQ(get_hint_for_owners(1001, 1002), (evidence::Ownership{0, 2002, 0700}));
}

TEST_F(ReportedPathTest, HintForOneUsersDirectoryNamesThatUser) {
  EXPECT_EQ(get_hint_for_owners(1002, 1002), (evidence::Ownership{1002, 2002, 0700}));
}

TEST_F(ReportedPathTest, EntryOfDeletedDirectoriesHasItsRealFormerPathAndProject) {
  cephfs::MetaBlob metablob;
  add_removal(metablob, directory_b, "nested");
  add_removal(metablob, directory_a, "b");
  add_removal(metablob, kRoot, "a");
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(nested, Finding::kDeleted).previous_path, "/a/b/nested");
  for (const plan::ProjectSummary& project : outcome.summary.projects) {
    if (project.finding_counts.contains(Finding::kDeleted)) {
      EXPECT_EQ(project.name, "a");
    }
  }
}

}  // namespace
}  // namespace nsrebuild::testing

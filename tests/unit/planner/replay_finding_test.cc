// Which findings count as ordinary replay. Each test has a crash state, and damage that looks like it.
#include "cephfs/inode_table.h"
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

class ReplayFindingTest : public JournalHistoryTest {
 protected:
  // A journal that starts with a reset counts as incomplete.
  void SetUp() override {
    JournalHistoryTest::SetUp();
    journals[0].push_back({cephfs::UpdateEvent{}});
  }

  Codes recover_damage_codes() {
    recover_ranks();
    Codes codes;
    for (const rules::AuditRecord& record : outcome.audit_log) {
      if (!record.is_replay) codes.emplace(audit::get_finding_info(record.finding).code);
    }
    return codes;
  }

  InodeNumber write_nameless_object() {
    const InodeNumber inode = fs.allocate_inode();
    fs.write_object({.object = get_data_object(inode), .replace_data = "data"});
    return inode;
  }
};

TEST_F(ReplayFindingTest, JournaledCreationIsReplay) {
  const InodeNumber inode = journal_creation(directory_c, "new", 500);
  EXPECT_EQ(recover_damage_codes(), Codes{});
  EXPECT_TRUE(outcome.list_codes(inode).contains("dentry-restored"));
}

TEST_F(ReplayFindingTest, DentryThatOnlyABacktraceRestoresIsDamage) {
  fs.remove_dentry(directory_a, "file");
  EXPECT_TRUE(recover_damage_codes().contains("dentry-restored"));
}

TEST_F(ReplayFindingTest, NamelessFileIsReplayIfNoRecordIsLost) {
  const InodeNumber inode = write_nameless_object();
  EXPECT_EQ(recover_damage_codes(), Codes{});
  EXPECT_TRUE(outcome.list_codes(inode).contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, NamelessFileIsDamageIfADirfragIsLost) {
  write_nameless_object();
  fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
  EXPECT_TRUE(recover_damage_codes().contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, CorruptFnodeOfAJournaledDirectoryIsDamage) {
  journal_creation(directory_b, "new", 500);
  fs.write_object({.object = get_dirfrag(directory_b), .omap_header = "garbage"});
  EXPECT_TRUE(recover_damage_codes().contains("fnode-corrupt"));
}

TEST_F(ReplayFindingTest, UnreadableInodeTableIsDamage) {
  fs.write_object({.object = {kMetadataPool, "", cephfs::format_inode_table_object_name(0)}, .remove = true});
  EXPECT_EQ(recover_damage_codes(), Codes{"inode-table"});
}

}  // namespace
}  // namespace nsrebuild::testing

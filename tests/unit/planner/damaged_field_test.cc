// Damaged fields of a stored inode that still decodes.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

constexpr uint32_t kObjectSize = 4 << 20;
constexpr uint64_t kFlippedBit = 1 << 20;

class DamagedFieldTest : public JournalHistoryTest {
 protected:
  cephfs::FileLayout recover_directory_layout(const cephfs::FileLayout& stored) {
    fs.edit_dentry(kRoot, "c", [&](cephfs::Dentry& dentry) { dentry.store.inode.layout = stored; });
    recover_and_verify();
    return get_inode("/c").layout;
  }

  // Journals `chmod 600` and a rename to /a/final at version 500, as the inode's second change.
  void journal_update(const std::string& name) {
    cephfs::FullBit bit = make_full_bit(directory_a, name, "final", 500);
    bit.store.inode.mode = (bit.store.inode.mode & S_IFMT) | 0600;
    bit.store.inode.change_attr = 2;
    cephfs::Dirlump& lump = journal_change(directory_a, 500);
    lump.full_bits = {bit};
    lump.null_bits = {{.name = name, .version = 499}};
    write_journals();
  }

  void store_version(const std::string& name, uint64_t version, uint64_t change_attr) {
    fs.edit_dentry(directory_a, name, [&](cephfs::Dentry& dentry) {
      dentry.store.inode.version = version;
      dentry.store.inode.change_attr = change_attr;
    });
  }
};

TEST_F(DamagedFieldTest, EmptyLayoutWithOneDamagedFieldIsRemoved) {
  for (const cephfs::FileLayout& stored : std::vector<cephfs::FileLayout>{
           {.stripe_unit = 65536}, {.stripe_count = 1}, {.pool = -2}, {.pool = 0}, {.pool = INT64_MAX}}) {
    EXPECT_EQ(recover_directory_layout(stored), cephfs::FileLayout{});
    EXPECT_THAT(outcome.list_codes(directory_c), Contains("layout-inferred"));
  }
}

TEST_F(DamagedFieldTest, PartialLayoutKeepsItsPoolAndNamespace) {
  const cephfs::FileLayout expected{kObjectSize, 1, kObjectSize, kSecondDataPool, "tenant"};
  for (const cephfs::FileLayout& stored : std::vector<cephfs::FileLayout>{
           {kObjectSize, 1, 0, kSecondDataPool, "tenant"},
           {0, 0, 0, kSecondDataPool, "tenant"},
           {kObjectSize, 1, kObjectSize, kSecondDataPool | INT64_MIN, "tenant"}}) {
    EXPECT_EQ(recover_directory_layout(stored), expected);
  }
}

TEST_F(DamagedFieldTest, ValidDirectoryLayoutIsNotReported) {
  const cephfs::FileLayout layout{65536, 4, kObjectSize, kSecondDataPool, "tenant"};
  EXPECT_EQ(recover_directory_layout(layout), layout);
  EXPECT_THAT(outcome.list_codes(directory_c), Not(Contains("layout-inferred")));
}

TEST_F(DamagedFieldTest, DamagedVersionOfAFileLosesToALaterJournaledChange) {
  journal_update("file");
  store_version("file", kInitialVersion | kFlippedBit, 0);
  recover_and_verify();
  ASSERT_EQ(find_inode("/a/final"), file);
  EXPECT_EQ(get_inode("/a/final").mode, S_IFREG | 0600);
}

TEST_F(DamagedFieldTest, DamagedVersionOfADirectoryLosesToALaterJournaledChange) {
  journal_update("b");
  store_version("b", kInitialVersion | kFlippedBit, 0);
  recover_and_verify();
  ASSERT_EQ(find_inode("/a/final/nested"), nested);
  EXPECT_EQ(get_inode("/a/final").mode, S_IFDIR | 0600);
}

TEST_F(DamagedFieldTest, DamagedVersionLosesToALaterStoredDentry) {
  cephfs::FullBit bit = make_full_bit(directory_a, "file", "final", 500);
  bit.store.inode.change_attr = 1;
  fs.write_dentry(directory_c, "final", cephfs::make_dentry(bit));
  set_fnode_version(directory_c, 501);
  store_version("file", kInitialVersion | kFlippedBit, 0);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/final"), file);
}

// Another rank has purged the file, and has trimmed its journal.
TEST_F(DamagedFieldTest, DamagedVersionDoesNotCancelAJournaledRemoval) {
  cephfs::Dirlump& lump = journal_change(directory_a, 500);
  lump.full_bits = {make_full_bit(directory_a, "file", "file", 400)};
  lump.null_bits = {{.name = "file", .version = 500}};
  write_journals();
  fs.write_object({.object = get_data_object(file), .remove = true});
  store_version("file", kInitialVersion | kFlippedBit, 0);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), 0);
}

// The MDS writes a large dirfrag in several operations, and the end of its journal may be lost.
TEST_F(DamagedFieldTest, LaterDentryAboveItsFnodeBeatsTheJournal) {
  journal_update("file");
  store_version("file", 600, 3);
  recover_and_verify();
  ASSERT_EQ(find_inode("/a/file"), file);
  EXPECT_EQ(get_inode("/a/file").mode, S_IFREG | 0640);
}

}  // namespace
}  // namespace nsrebuild::testing

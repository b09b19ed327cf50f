// A count includes an entry that a rename has moved away later, if the directory's record of that is lost.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

// The journal of write_journal starts with a reset, so it is not complete.
class DepartedEntryTest : public FindingTest {
 protected:
  // Journals the creation of /a/b/created, with an fnode that counts `file_count` files.
  cephfs::Dirlump& journal_creation(int64_t file_count) {
    cephfs::Dirlump& lump = metablob.add_lump({directory_b});
    lump.fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_b)).omap_header);
    lump.fnode.version = 510;
    lump.fnode.fragstat.file_count = file_count;
    lump.fnode.fragstat.mtime = {4000, 0};
    lump.full_bits.push_back(make_full_bit(directory_b, "nested", "created", 500));
    lump.full_bits.back().store.inode.number = created;
    return lump;
  }

  Codes recover_after_rename(InodeNumber renamed) {
    fs.write_journal(metablob);
    fs.write_backtrace(kDataPool, renamed, {{directory_c, "renamed", 5000}, {kRoot, "c", 1}});
    recover_and_verify();
    EXPECT_EQ(find_inode("/c/renamed"), renamed);
    Codes codes = outcome.list_codes(directory_b);
    std::erase_if(codes, [](const std::string& code) { return !code.starts_with("entries-"); });
    return codes;
  }

  cephfs::MetaBlob metablob;
  const InodeNumber created = fs.allocate_inode();
};

TEST_F(DepartedEntryTest, JournaledEntryMayExplainADeficit) {
  journal_creation(2);
  EXPECT_EQ(recover_after_rename(created), Codes{"entries-uncertain"});
}

TEST_F(DepartedEntryTest, StoredEntryMayExplainADeficit) {
  journal_creation(2);
  EXPECT_EQ(recover_after_rename(nested), Codes{"entries-uncertain"});
}

TEST_F(DepartedEntryTest, OneEntryDoesNotExplainADeficitOfTwo) {
  journal_creation(3);
  EXPECT_EQ(recover_after_rename(created), Codes{"entries-missing"});
}

TEST_F(DepartedEntryTest, JournaledRemovalExplainsNoDeficit) {
  journal_creation(2).null_bits.push_back({.name = "created", .version = 502});
  EXPECT_EQ(recover_after_rename(created), Codes{"entries-missing"});
}

TEST_F(DepartedEntryTest, RemovalBeforeTheStoredDirfragExplainsNoDeficit) {
  journal_creation(2).full_bits.back().store.inode.version = 1;
  EXPECT_EQ(recover_after_rename(created), Codes{"entries-missing"});
}

TEST_F(DepartedEntryTest, JournaledRemovalOfADirectoryDoesNotCancelADepartedFile) {
  const InodeNumber removed = fs.add_directory(directory_b, "removed");
  fs.recover();
  cephfs::FullBit stray =
      make_full_bit(directory_b, "removed", cephfs::format_stray_dentry_name(removed), 600);
  stray.store.inode.nlink = 0;
  metablob.add_lump({kStray}).full_bits = {stray};
  cephfs::Dirlump& lump = journal_creation(2);
  lump.fnode.fragstat.subdirectory_count = 0;
  lump.null_bits.push_back({.name = "removed", .version = 502});
  EXPECT_EQ(recover_after_rename(created), Codes{"entries-uncertain"});
}

TEST_F(DepartedEntryTest, StoredEntryIsCountedOnce) {
  journal_creation(2).full_bits.clear();
  EXPECT_EQ(recover_after_rename(nested), Codes{"entries-missing"});
}

}  // namespace
}  // namespace nsrebuild::testing

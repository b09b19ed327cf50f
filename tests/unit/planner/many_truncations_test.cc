// The fresh journal holds the whole inode of each file whose truncation the MDS must finish.
#include "cephfs/journal.h"
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ManyTruncationsTest = FindingTest;

TEST_F(ManyTruncationsTest, JournalMayExceedTheMaximumWriteSize) {
  constexpr int kFileCount = 1600;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    const InodeNumber directory = fs.add_directory(directory_c, name);
    fs.add_file(directory, name);
    fs.edit_dentry(directory, name, [](cephfs::Dentry& dentry) {
      dentry.store.xattrs["user.padding"] = std::string(60 << 10, 'x');
      cephfs::Inode& inode = dentry.store.inode;
      inode.truncate_size = inode.size;
      inode.truncate_from = inode.size + 1;
      inode.truncate_seq = 2;
      inode.truncate_pending = 1;
    });
  }
  EXPECT_EQ(fs.recover().summary.finding_counts.at(Finding::kTruncateInterrupted), kFileCount);
  const auto header = cephfs::decode_journal_header(fs.read_object({kMetadataPool, "", "200.00000000"}).data);
  EXPECT_GT(header.write_position - header.expire_position, lab::MemoryStoreOptions{}.max_write_bytes);
}

}  // namespace
}  // namespace nsrebuild::testing

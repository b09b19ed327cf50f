#include "cephfs/journal.h"
#include "scan_fixture.h"

namespace nsrebuild::scan {
namespace {

using cephfs::kJournalObjectSize;
using cephfs::kMaxJournalPayloadLength;

class LargeJournalEntryTest : public testing::Test, protected FilesystemBuilder {};

TEST_F(LargeJournalEntryTest, EntryAboveTheBufferLimitIsRead) {
  cephfs::UpdateEvent event;
  event.metablob.add_lump({kDirectory}).full_bits = {{.name = "file", .store = make_inode_store(kFile)}};
  // The entry's last 8 bytes span two objects.
  const size_t entry_size = kMaxJournalPayloadLength + kJournalObjectSize + 4;
  event.client_map.resize(entry_size - cephfs::encode_journal_event({event}).size() -
                          cephfs::kJournalEntryOverhead);
  for (auto& [name, data] : cephfs::make_journal_objects(cephfs::get_journal_inode(0), kMetadataPool,
                                                         {cephfs::encode_journal_event({event})})) {
    write_metadata(name, std::move(data));
  }
  EXPECT_THAT(scan_store(store_).find_records<evidence::JournalPrimary>(kFile), testing::SizeIs(1));
}

}  // namespace
}  // namespace nsrebuild::scan

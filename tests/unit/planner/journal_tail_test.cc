// Which bytes after the last valid entry show that a journal has lost entries that the MDS acted on.
#include "cephfs/journal.h"
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using cephfs::kJournalObjectSize;

// The header's write_position is the end of the first entry. Only complete journals prove that an absent
// object 0 is a loss: a lost entry may have deleted the file.
class JournalTailTest : public FindingTest {
 protected:
  // Returns an entry of `size` bytes that starts `offset` bytes after the start of object 1.
  static std::string encode_entry(size_t offset, size_t size) {
    const auto encode_padded_entry = [&](size_t padding_size) {
      return cephfs::encode_journal_entry(
          kJournalObjectSize + offset,
          cephfs::encode_journal_event({cephfs::UpdateEvent{.client_map = std::string(padding_size, 'p')}}));
    };
    return encode_padded_entry(size - encode_padded_entry(0).size());
  }

  // Recovers with `stream` in the objects from 1 on, and returns the finding codes of a file without objects.
  Codes recover_with_stream(const std::string& stream, std::optional<uint64_t> absent_index = std::nullopt) {
    const InodeNumber new_file = fs.add_file(directory_c, std::to_string(file_count++));
    fs.recover();
    fs.write_object({.object = get_data_object(new_file), .remove = true});
    const InodeNumber inode = cephfs::get_journal_inode(0);
    cephfs::JournalHeader header = cephfs::make_journal_header(kMetadataPool);
    header.write_position += first_entry.size();
    for (uint64_t index = 0; index < 4; ++index) {
      const store::ObjectId object{kMetadataPool, "", cephfs::format_object_name(inode, index)};
      if (index == 0) {
        fs.write_object({.object = object, .replace_data = cephfs::encode_journal_header(header)});
      } else if (const size_t offset = (index - 1) * kJournalObjectSize;
                 offset < stream.size() && index != absent_index) {
        fs.write_object({.object = object, .replace_data = stream.substr(offset, kJournalObjectSize)});
      } else if (fs.read_object(object).exists) {
        fs.write_object({.object = object, .remove = true});
      }
    }
    outcome = fs.recover();
    Codes codes = outcome.list_codes(new_file);
    codes.merge(outcome.list_codes(0));
    return codes;
  }

  const Codes complete_codes{"backtrace-missing", "data-missing"};
  const Codes incomplete_codes{"backtrace-missing", "deleted", "journal-damaged"};
  const Codes torn_codes{"backtrace-missing", "data-missing", "journal-torn"};
  const std::string first_entry = encode_entry(0, 1000);
  unsigned file_count = 0;
};

TEST_F(JournalTailTest, OverwrittenTailMakesTheJournalIncomplete) {
  for (const char byte : {'x', '\0'}) {
    for (const size_t size : {size_t{5000}, kJournalObjectSize, kJournalObjectSize + 5000,
                              2 * kJournalObjectSize, 2 * kJournalObjectSize + 5000}) {
      std::string stream = first_entry;
      stream.resize(size, byte);
      EXPECT_EQ(recover_with_stream(stream), incomplete_codes) << "byte " << int{byte} << ", size " << size;
    }
  }
}

TEST_F(JournalTailTest, OverwriteThatStartsInsideAnEntryMakesTheJournalIncomplete) {
  for (const char byte : {'x', '\0'}) {
    std::string stream = first_entry + encode_entry(first_entry.size(), 1000).substr(0, 500);
    stream.resize(kJournalObjectSize, byte);
    EXPECT_EQ(recover_with_stream(stream), incomplete_codes) << "byte " << int{byte};
  }
}

TEST_F(JournalTailTest, OverwrittenLastObjectMakesTheJournalIncomplete) {
  for (const char byte : {'x', '\0'}) {
    for (const size_t size : {size_t{500}, size_t{5000}, kJournalObjectSize}) {
      std::string stream = first_entry + encode_entry(first_entry.size(), kJournalObjectSize);
      stream.resize(kJournalObjectSize);
      stream.append(size, byte);
      EXPECT_EQ(recover_with_stream(stream), incomplete_codes) << "byte " << int{byte} << ", size " << size;
    }
  }
}

TEST_F(JournalTailTest, EntriesPastTheWritePositionLeaveTheJournalComplete) {
  for (const size_t size : {size_t{1000}, kJournalObjectSize - first_entry.size(), kJournalObjectSize}) {
    EXPECT_EQ(recover_with_stream(first_entry + encode_entry(first_entry.size(), size)), complete_codes)
        << size;
  }
}

TEST_F(JournalTailTest, EntryThatIsTornAtAnObjectBoundaryLeavesTheJournalComplete) {
  // The boundary is in the sentinel, the length, the payload and the trailing offset of the torn entry.
  for (const size_t written_size : {3, 10, 500, 996}) {
    const size_t offset = kJournalObjectSize - written_size;
    const std::string stream = first_entry + encode_entry(first_entry.size(), offset - first_entry.size()) +
                               encode_entry(offset, 1000);
    EXPECT_EQ(recover_with_stream(stream, 2), torn_codes) << written_size;
  }
  const std::string stream = first_entry + encode_entry(first_entry.size(), 2 * kJournalObjectSize);
  EXPECT_EQ(recover_with_stream(stream, 3), torn_codes);
  EXPECT_THAT(outcome.summary.journals,
              ::testing::Each(::testing::Field(&evidence::JournalReport::lost_ranges, ::testing::IsEmpty())));
  // The MDS acts on no entry before the earlier objects are written, but a later object suggests a loss.
  EXPECT_EQ(recover_with_stream(stream, 2), (Codes{"backtrace-missing", "data-missing", "journal-damaged"}));
}

}  // namespace
}  // namespace nsrebuild::testing

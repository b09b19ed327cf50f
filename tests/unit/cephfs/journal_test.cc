#include "cephfs/journal.h"

#include <gmock/gmock.h>

#include <random>

namespace nsrebuild::cephfs {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kStart = kJournalObjectSize;

struct ParseResult {
  std::vector<std::string> payloads;
  std::vector<ByteRange> lost_ranges;
};

// A stream of the entries "a", "bb", "ccc" and "dddd".
class JournalParserTest : public ::testing::Test {
 protected:
  JournalParserTest() {
    for (const char* payload : {"a", "bb", "ccc", "dddd"}) append_entry(payload);
  }

  void append_entry(std::string_view payload) {
    stream_ += encode_journal_entry(kStart + stream_.size(), payload);
    starts_.push_back(kStart + stream_.size());
  }

  // Feeds the stream, except for `gap`, in chunks of `chunk_length`. The payload "bad" does not decode.
  ParseResult parse(uint64_t write_position, size_t chunk_length = 7, ByteRange gap = {}) const {
    ParseResult result;
    JournalParser parser(kStart, [&](uint64_t /*position*/, std::string_view payload) {
      if (payload == "bad") throw DecodeError("bad payload");
      result.payloads.emplace_back(payload);
    });
    const uint64_t end = kStart + stream_.size();
    for (const ByteRange range : {ByteRange{kStart, gap.begin}, ByteRange{std::max(gap.end, kStart), end}}) {
      for (uint64_t position = range.begin; position < range.end; position += chunk_length) {
        parser.add_chunk(position, std::string_view(stream_).substr(
                                       position - kStart, std::min(chunk_length, range.end - position)));
      }
    }
    result.lost_ranges = parser.finish(write_position);
    EXPECT_EQ(parser.get_entry_count(), result.payloads.size());
    return result;
  }

  std::string stream_;
  std::vector<uint64_t> starts_{kStart};  // Of each entry, and then the end of the last.
};

TEST_F(JournalParserTest, ChunkLengthDoesNotMatter) {
  for (size_t chunk_length = 1; chunk_length <= stream_.size(); ++chunk_length) {
    const ParseResult result = parse(starts_[4], chunk_length);
    EXPECT_THAT(result.payloads, ElementsAre("a", "bb", "ccc", "dddd"));
    EXPECT_THAT(result.lost_ranges, IsEmpty());
  }
}

TEST_F(JournalParserTest, ReadsEntriesPastWritePositionAndReportsTrailingZeros) {
  EXPECT_THAT(parse(starts_[1]).lost_ranges, IsEmpty());
  stream_.append(100, '\0');
  const ParseResult result = parse(starts_[1]);
  EXPECT_EQ(result.payloads.size(), 4);
  EXPECT_THAT(result.lost_ranges, ElementsAre(ByteRange{starts_[4], starts_[4] + 100}));
}

TEST_F(JournalParserTest, CorruptFramingLosesOnlyThatEntry) {
  constexpr uint64_t kPayloadOffset = 12;
  for (uint64_t offset = 0; offset < starts_[2] - starts_[1]; ++offset) {
    if (offset == kPayloadOffset || offset == kPayloadOffset + 1) continue;
    for (int mask = 1; mask < 256; ++mask) {
      char& byte = stream_[starts_[1] - kStart + offset];
      byte ^= mask;
      const ParseResult result = parse(starts_[4]);
      ASSERT_THAT(result.payloads, ElementsAre("a", "ccc", "dddd")) << offset;
      ASSERT_THAT(result.lost_ranges, ElementsAre(ByteRange{starts_[1], starts_[2]}));
      byte ^= mask;
    }
  }
}

TEST_F(JournalParserTest, CorruptLengthAboveTheBufferLimitDelaysNoEntry) {
  stream_[starts_[1] - kStart + 11] = 0x7f;
  JournalParser parser(
      kStart, [](uint64_t /*position*/, std::string_view /*payload*/) {}, kResilientStreamFormat,
      [](uint64_t /*position*/, size_t length) { return std::string(length, 'x'); });
  parser.add_chunk(kStart, stream_);
  EXPECT_EQ(parser.get_entry_count(), 3);
}

TEST_F(JournalParserTest, GapLosesTheEntriesThatItTouches) {
  const ParseResult result = parse(starts_[4], 7, {starts_[2] - 1, starts_[2] + 1});
  EXPECT_THAT(result.payloads, ElementsAre("a", "dddd"));
  EXPECT_THAT(result.lost_ranges, ElementsAre(ByteRange{starts_[1], starts_[3]}));
}

TEST_F(JournalParserTest, ReportsMissingObjectsUpToWritePosition) {
  EXPECT_THAT(parse(starts_[4], 7, {kStart, starts_[4]}).lost_ranges,
              ElementsAre(ByteRange{kStart, starts_[4]}));
}

TEST_F(JournalParserTest, ReportsATornTail) {
  stream_.resize(stream_.size() - 10);
  const ParseResult result = parse(starts_[3]);
  EXPECT_THAT(result.payloads, ElementsAre("a", "bb", "ccc"));
  EXPECT_THAT(result.lost_ranges, ElementsAre(ByteRange{starts_[3], starts_[4] - 10}));
}

TEST_F(JournalParserTest, UndecodablePayloadsMergeIntoOneLostRange) {
  for (const char* payload : {"bad", "bad", "last"}) append_entry(payload);
  const ParseResult result = parse(starts_[7]);
  EXPECT_EQ(result.payloads.back(), "last");
  EXPECT_THAT(result.lost_ranges, ElementsAre(ByteRange{starts_[4], starts_[6]}));
}

TEST_F(JournalParserTest, IgnoresAnEntryAtAnotherOffset) {
  stream_ += stream_.substr(0, starts_[1] - kStart);
  EXPECT_EQ(parse(starts_[4]).payloads.size(), 4);
}

TEST_F(JournalParserTest, SkipsBytesBeforeTheStartPosition) {
  std::vector<uint64_t> positions;
  JournalParser parser(starts_[2],
                       [&](uint64_t position, std::string_view) { positions.push_back(position); });
  parser.add_chunk(kStart, stream_);
  EXPECT_THAT(parser.finish(starts_[4]), IsEmpty());
  EXPECT_THAT(positions, ElementsAre(starts_[2], starts_[3]));
  EXPECT_EQ(parser.get_end_position(), starts_[4]);
}

TEST_F(JournalParserTest, SalvagesEveryEntryThatRandomOverwritesMiss) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 2000; ++index) append_entry(std::string(random() % 3000 + 5, 'p'));
  const std::string original = stream_;
  for (int index = 0; index < 200; ++index) {
    const size_t offset = random() % (stream_.size() - 5000);
    std::generate_n(stream_.begin() + offset, random() % 5000, [&] { return static_cast<char>(random()); });
  }
  size_t intact_count = 0;
  uint64_t lost_length = 0;
  for (size_t index = 0; index + 1 < starts_.size(); ++index) {
    const size_t begin = starts_[index] - kStart;
    const size_t end = starts_[index + 1] - kStart;
    const bool has_intact_framing = stream_.compare(begin, 12, original, begin, 12) == 0 &&
                                    stream_.compare(end - 8, 8, original, end - 8, 8) == 0;
    intact_count += has_intact_framing ? 1 : 0;
    lost_length += has_intact_framing ? 0 : end - begin;
  }
  const ParseResult result = parse(starts_.back(), 4096);
  EXPECT_EQ(result.payloads.size(), intact_count);
  for (const ByteRange& range : result.lost_ranges) lost_length -= range.end - range.begin;
  EXPECT_EQ(lost_length, 0);
}

TEST(JournalObjectsTest, EntriesCrossObjects) {
  const std::vector<std::string> payloads(3, std::string(3 << 20, 'p'));
  const auto objects = make_journal_objects(get_journal_inode(1), 9, payloads, 2 * kJournalObjectSize);
  ASSERT_EQ(objects.size(), 4);
  const JournalHeader header = decode_journal_header(objects.at("201.00000000"));
  EXPECT_EQ(header.layout.pool, 9);
  JournalParser parser(header.expire_position, [](uint64_t, std::string_view) {});
  for (const uint64_t index : {2, 3, 4}) {
    parser.add_chunk(index * kJournalObjectSize, objects.at(format_object_name(get_journal_inode(1), index)));
  }
  EXPECT_THAT(parser.finish(header.write_position), IsEmpty());
  EXPECT_EQ(parser.get_entry_count(), 3);
  EXPECT_EQ(parser.get_end_position(), header.write_position);
}

TEST(JournalHeaderTest, RejectsInconsistentFields) {
  JournalHeader header = make_journal_header(1);
  header.write_position -= 1;
  EXPECT_THROW(decode_journal_header(encode_journal_header(header)), DecodeError);
  header = make_journal_header(1);
  header.layout.object_size = 0;
  EXPECT_THROW(decode_journal_header(encode_journal_header(header)), DecodeError);
}

}  // namespace
}  // namespace nsrebuild::cephfs

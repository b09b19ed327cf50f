#include "store/object_comparison.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>

#include "lab/memory/memory_store.h"
#include "store/balanced_reader.h"

namespace nsrebuild::store {
namespace {

using ::testing::HasSubstr;

const ObjectId kObject{1, "", "10000000000.00000000"};
constexpr size_t kKeyCount = 1500;
constexpr uint64_t kSize = (2 << 20) + 5;

class ObjectComparisonTest : public ::testing::Test {
 protected:
  ObjectComparisonTest() {
    for (size_t index = 0; index < kKeyCount; ++index)
      contents_.set_omap[fmt::format("{:04}", index)] = "value";
  }

  // Compares a primary that has `contents_` with a replica that has them after `change`.
  std::string compare_copies(const std::function<void(WriteRequest&)>& change,
                             uint64_t replica_key_limit = UINT64_MAX) {
    std::array<lab::MemoryStore, 2> osds;
    WriteRequest request = contents_;
    osds[0].write_object(request);
    change(request);
    osds[1].write_object(request);
    ObjectComparison comparison(kObject.pool, {kObject.name}, osds.size());
    for (int32_t osd = 0; !comparison.is_complete(); osd ^= 1) {
      ReadRequest read = comparison.get_page_request();
      EXPECT_FALSE(read.data) << "a replica aborts at a read error in its data";
      if (osd == 1) read.omap_range->max_entries = std::min(read.omap_range->max_entries, replica_key_limit);
      comparison.add_page(osd, summarize_page(osds[osd].read_object(read)));
    }
    return comparison.get_difference();
  }

  WriteRequest contents_{.object = kObject,
                         .replace_data = std::string(kSize, 'x'),
                         .set_xattrs = {{"parent", "backtrace"}},
                         .omap_header = "fnode"};
};

TEST_F(ObjectComparisonTest, EqualCopiesHaveNoDifferenceWhateverThePageLimitOfAnOsd) {
  for (const uint64_t limit : {UINT64_MAX, uint64_t{100}})
    EXPECT_EQ(compare_copies([](WriteRequest& /*request*/) {}, limit), "");
}

TEST_F(ObjectComparisonTest, EachPartOfAnObjectIsCompared) {
  const std::vector<std::function<void(WriteRequest&)>> changes = {
      [](WriteRequest& request) { request.set_omap.erase("0000"); },
      [](WriteRequest& request) { request.set_omap["1499"] = "other"; },
      [](WriteRequest& request) { request.set_omap["1500"] = "value"; },
      [](WriteRequest& request) { request.omap_header = "other"; },
      [](WriteRequest& request) { request.set_xattrs.clear(); },
      [](WriteRequest& request) { request.replace_data->pop_back(); }};
  for (size_t index = 0; index < changes.size(); ++index)
    EXPECT_THAT(compare_copies(changes[index], 100), HasSubstr("osd.1 has version")) << index;
  EXPECT_THAT(compare_copies([](WriteRequest& request) { request = {.object = kObject, .remove = true}; }),
              HasSubstr("osd.1 has no copy"));
}

TEST_F(ObjectComparisonTest, RepeatedRepliesOfOneOsdCompleteNoPage) {
  ObjectComparison comparison(kObject.pool, {kObject.name}, 3);
  for (int count = 0; count < 5; ++count) EXPECT_FALSE(comparison.add_page(0, summarize_page({})));
  EXPECT_FALSE(comparison.add_page(2, summarize_page({.exists = true})));
  comparison.omit_unread_copies();
  comparison.add_page(0, summarize_page({}));
  comparison.add_page(2, summarize_page({.exists = true}));
  EXPECT_TRUE(comparison.is_complete());
  EXPECT_THAT(comparison.get_difference(), HasSubstr("osd.0 has no copy, osd.2 has version"));
}

// Version 0 stands for an absent object.
PageSummary make_page(uint64_t version) {
  return summarize_page({.exists = version != 0, .version = version});
}

// Reads three OSDs in turn until the comparison is complete. `get_version` gets the read's index and its OSD.
std::string compare_versions(const std::function<uint64_t(int, int32_t)>& get_version) {
  ObjectComparison comparison(kObject.pool, {kObject.name}, 3);
  for (int index = 0; index < 1000 && !comparison.is_complete(); ++index)
    comparison.add_page(index % 3, make_page(get_version(index, index % 3)));
  EXPECT_TRUE(comparison.is_complete());
  return comparison.get_difference();
}

TEST_F(ObjectComparisonTest, WriteBetweenTheReadsIsNoDifference) {
  for (const auto& versions : {std::pair(350, 403), std::pair(0, 403), std::pair(350, 0)}) {
    for (const int write_index : {1, 2}) {
      EXPECT_EQ(compare_versions([&](int index, int32_t /*osd*/) {
                  return index < write_index ? versions.first : versions.second;
                }),
                "");
    }
  }
  EXPECT_EQ(compare_versions([](int index, int32_t /*osd*/) { return index + 1; }), "");
}

TEST_F(ObjectComparisonTest, CopyThatStaysOutdatedOrAbsentIsADifference) {
  EXPECT_THAT(compare_versions([](int /*index*/, int32_t osd) { return osd == 0 ? 350 : 403; }),
              HasSubstr("osd.0 has version 350"));
  EXPECT_THAT(compare_versions([](int index, int32_t osd) { return osd == 0    ? 0
                                                                   : index < 3 ? 350
                                                                               : 403; }),
              HasSubstr("osd.0 has no copy"));
}

TEST_F(ObjectComparisonTest, RecoveredOsdDoesNotReplaceOneWhoseCopyHasDiffered) {
  ObjectComparison comparison(kObject.pool, {kObject.name}, 3);
  comparison.add_page(0, make_page(0));
  comparison.add_page(1, make_page(403));
  comparison.omit_unread_copies();
  comparison.add_page(1, make_page(403));
  EXPECT_FALSE(comparison.add_page(2, make_page(403)));
  EXPECT_TRUE(comparison.add_page(0, make_page(0)));
  EXPECT_THAT(comparison.get_difference(), HasSubstr("osd.0 has no copy"));
}

TEST_F(ObjectComparisonTest, OutdatedCopyOfAnOsdThatHasLeftThePgIsNoDifference) {
  ObjectComparison comparison(kObject.pool, {kObject.name}, 3);
  comparison.add_page(0, make_page(350));
  for (int round = 0; round < 2; ++round) {
    comparison.add_page(1, make_page(403));
    comparison.add_page(2, make_page(403));
  }
  comparison.omit_unread_copies();
  EXPECT_TRUE(comparison.is_complete());
  EXPECT_EQ(comparison.get_difference(), "");
}

TEST(LoggedReplyTest, OnlyAReplyOfAnOsdIsParsed) {
  const auto reply = parse_logged_reply(
      "2027-01-09T22:00:00.000+0000 7f0 1 -- 127.0.0.1:0/42 <== osd.384 v2:127.0.0.1:6800/7 9 ==== "
      "osd_op_reply(17 200.00000001 [stat] v0'0 uv0 ondisk = -2 ((2) No such file or directory)) v8 ==== "
      "1+0+0");
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->osd, 384);
  EXPECT_EQ(reply->object_name, "200.00000001");
  EXPECT_FALSE(
      parse_logged_reply("1 -- 127.0.0.1:0/42 <== osd.1 v2:127.0.0.1:6800/7 3 ==== osd_map(9..9) v4"));
  EXPECT_FALSE(
      parse_logged_reply("1 -- 127.0.0.1:0/42 --> v2:127.0.0.1:6800/7 -- osd_op(unknown.0.0:17 1.0)"));
}

}  // namespace
}  // namespace nsrebuild::store

#include "store/object_info.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

namespace nsrebuild::store {
namespace {

// The leading fields of the record that a 16.2.15 OSD wrote for a 5-byte object.
constexpr const char* kRecordHex =
    "1108fa000000040322000000000000000100000078feffffffffffffff33afd9d6000000000002000000000000000603"
    "1c0000000200000000000000ffffffff0000000000000000ffffffffffffffff000000002f1900000000000013000000"
    "00000000000000000000000002021500000008a3110000000000000100000000000000000000000500000000000000f5"
    "703e6bd004bb0c0202150000000000000000000000000000000000000000000000000000000000000000";

TEST(ObjectInfoTest, DecodesARealRecordAndRejectsEveryPrefix) {
  const std::string record = boost::algorithm::unhex(std::string(kRecordHex));
  const ObjectInfo info = decode_object_info(record).value_or(ObjectInfo{});
  EXPECT_EQ(info.size, 5);
  EXPECT_EQ(info.mtime_ns, 0x6b3e70f5 * uint64_t{1'000'000'000} + 0x0cbb04d0);
  for (size_t size = 0; size < record.size(); ++size)
    EXPECT_FALSE(decode_object_info(record.substr(0, size))) << size;
}

TEST(ObjectInfoTest, NamesTheLastWriterOnlyIfItIsAClient) {
  std::string record = boost::algorithm::unhex(std::string(kRecordHex));
  EXPECT_EQ(decode_object_info(record).value().writer_id, 0x11a3);
  constexpr char kMdsEntityType = 2;
  record[record.find("\x08\xa3\x11")] = kMdsEntityType;
  EXPECT_EQ(decode_object_info(record).value().writer_id, 0);
}

TEST(ObjectInfoTest, WriteOfAnOsdGivesThePriorVersion) {
  std::string record = boost::algorithm::unhex(std::string(kRecordHex));
  const std::string prior_version = boost::algorithm::unhex(std::string("070000000000000011000000"));
  record.replace(record.find("\x2f\x19") + prior_version.size(), prior_version.size(), prior_version);
  EXPECT_EQ(decode_object_info(record).value().log_version, 0x192f);
  EXPECT_EQ(decode_object_info(record).value().write_epoch, 0x13);
  constexpr char kOsdEntityType = 4;
  record[record.find("\x08\xa3\x11")] = kOsdEntityType;
  EXPECT_EQ(decode_object_info(record).value().log_version, 7);
  EXPECT_EQ(decode_object_info(record).value().write_epoch, 0x11);
}

TEST(ObjectInfoTest, UserVersionFollowsTheWatchers) {
  const std::string truncate_size_and_lost_flag = "000000000000000000";
  for (const std::string watchers : {"00000000",
                                     "01000000"
                                     "080100000000000000"
                                     "040302000000ffff"}) {
    const std::string record = boost::algorithm::unhex(
        absl::StrCat(kRecordHex, truncate_size_and_lost_flag, watchers, "2f19000000000000"));
    EXPECT_EQ(decode_object_info(record).value_or(ObjectInfo{}).user_version, 0x192f);
  }
}

TEST(ObjectInfoTest, CloneHasASnapshotListInPlaceOfTheLockHolder) {
  std::string record = boost::algorithm::unhex(std::string(kRecordHex));
  record.replace(record.find("\xfe\xff"), 8, boost::algorithm::unhex(std::string("0200000000000000")));
  record.resize(record.rfind("\x02\x02\x15"));
  record += boost::algorithm::unhex(std::string("000000000700000000000000"));
  EXPECT_EQ(decode_object_info(record).value_or(ObjectInfo{}).truncate_sequence, 7);
}

}  // namespace
}  // namespace nsrebuild::store

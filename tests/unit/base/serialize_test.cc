#include "base/serialize.h"

#include <gtest/gtest.h>

namespace nsrebuild {
namespace {

struct ExtendedRecord {
  static constexpr size_t kRequiredFieldCount = 2;
  uint64_t number = 0;
  std::string name;
  uint64_t added_count = 7;
  NSREBUILD_FIELDS(number, name, added_count)
};

TEST(SerializeTest, FieldsAfterTheEndOfAnOlderRecordGetTheirDefaults) {
  auto record = deserialize<ExtendedRecord>(serialize(ExtendedRecord{1, "new", 9}));
  EXPECT_EQ(record.added_count, 9);
  deserialize_into(serialize(std::pair(2U, std::string("old"))), record);
  EXPECT_EQ(record.tie_fields(), std::tuple(2U, "old", 7U));
}

TEST(SerializeTest, MissingRequiredFieldIsAnError) {
  EXPECT_THROW(deserialize<ExtendedRecord>(serialize(2U)), SerializationError);
}

}  // namespace
}  // namespace nsrebuild

#include <gtest/gtest.h>

#include "scan/evidence_extractor.h"

namespace nsrebuild::scan {
namespace {

struct LastRecord : engine::Output {
  void append_payload(uint64_t /*key*/, std::string_view payload) override {
    record = deserialize<evidence::Evidence>(payload);
  }
  evidence::Evidence record;
};

TEST(LaterObjectTest, OnlyAFullLaterObjectLosesItsStat) {
  constexpr uint64_t kFullSize = 4 << 20;
  LastRecord output;
  ChainWriter chains(output, 1 << 20);
  EvidenceExtractor extractor(2, output, chains);
  const auto keeps_stat = [&](uint64_t index, uint64_t size) {
    const evidence::DataObject object{.pool = 2, .index = index, .stat = evidence::ObjectStat{size, 1}};
    extractor.forward_record(cephfs::kFirstRegularInode, serialize(evidence::Evidence{object}));
    return std::get<evidence::DataObject>(output.record).stat.has_value();
  };
  EXPECT_TRUE(keeps_stat(1, kFullSize));
  extractor.omit_full_object_stats();
  EXPECT_FALSE(keeps_stat(1, kFullSize));
  EXPECT_TRUE(keeps_stat(0, kFullSize));
  EXPECT_TRUE(keeps_stat(1, kFullSize - 1));
  EXPECT_TRUE(keeps_stat(1, evidence::kWhiteoutSize));
}

}  // namespace
}  // namespace nsrebuild::scan

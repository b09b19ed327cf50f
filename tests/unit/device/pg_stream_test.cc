#include "device/pg_stream.h"

#include <gmock/gmock.h>

#include "../bluestore/fake_osd.h"

namespace nsrebuild::device {
namespace {

using bluestore::FakeOsd;

// A copy with last_user_version 300, whose log ends with `log_entries`. Returns the failure of its stream.
std::optional<scan::DeviceFailure> stream_copy(const std::vector<std::string>& log_entries,
                                               uint64_t probed_version) {
  constexpr bluestore::PgId kPg{FakeOsd::kPool, 0};
  const bluestore::TestObject pg_object{.onode_id = 1, .omap_key_space = bluestore::kPgMetadataKeySpace};
  FakeOsd osd;
  const auto put_pg_key = [&](const std::string& key, const std::string& value) {
    const bluestore::Onode onode{.id = pg_object.onode_id, .omap_key_space = pg_object.omap_key_space};
    osd.put_value(onode.omap_key_space, encode_omap_object_prefix(kPg.pool, 0, onode) + "." + key, value);
  };
  osd.put_value(bluestore::kCollectionKeySpace, encode_collection_key(kPg), bluestore::encode_collection(0));
  osd.put_value(bluestore::kOnodeKeySpace, bluestore::encode_pg_onode_key(kPg.shard, kPg.pool, 0),
                encode_onode(pg_object));
  bluestore::LogVersion version{7, 500};
  for (const std::string& entry : log_entries) {
    ++version.version;
    put_pg_key(encode_log_entry_key(version), entry);
  }
  put_pg_key("_info", bluestore::encode_pg_info({.last_update = version,
                                                 .last_complete = version,
                                                 .last_user_version = 300,
                                                 .is_backfill_complete = true}));
  osd.publish_files();
  bluestore::ReaderOptions options = osd.get_options();
  options.log_marker_prefix = "probe.";
  std::optional<scan::DeviceFailure> failure = scan::DeviceFailure::kStall;
  stream_pg(*open_osd(options), {{.pool = kPg.pool}, kPg.index, "probe.own", probed_version},
            [&](const scan::DeviceReply& reply) {
              failure = reply.failure;
              return true;
            });
  return failure;
}

TEST(PgStreamTest, BackfillOfEitherCopyKeepsTheProof) {
  EXPECT_EQ(stream_copy({"write", "probe.own"}, 304), std::nullopt);
  EXPECT_EQ(stream_copy({"write", "probe.own"}, 3), std::nullopt);
  EXPECT_EQ(stream_copy({"write", "probe.own", "probe.other"}, 3), std::nullopt);
}

TEST(PgStreamTest, CopyWithoutTheMarkerOrWithALaterWriteIsUnproven) {
  EXPECT_EQ(stream_copy({"probe.other"}, 300), scan::DeviceFailure::kUnprovenCopy);
  EXPECT_EQ(stream_copy({"probe.own", "write"}, 299), scan::DeviceFailure::kUnprovenCopy);
  EXPECT_EQ(stream_copy({"probe.own", "write", "probe.other"}, 299), scan::DeviceFailure::kUnprovenCopy);
}

TEST(PgStreamTest, SuperblockOfCeph20IsTheReasonForTheFallback) {
  bluestore::FakeOsd osd;
  osd.write_device(bluestore::kBlockSize, bluestore::encode_superblock(osd.get_log(), 3));
  std::vector<scan::DeviceReply> replies;
  stream_pg(*bluestore::open_osd(osd.get_options()), {.batch = {.pool = bluestore::FakeOsd::kPool}},
            [&](const scan::DeviceReply& reply) {
              replies.push_back(reply);
              return true;
            });
  ASSERT_EQ(replies.size(), 1);
  EXPECT_EQ(replies[0].failure, scan::DeviceFailure::kUnknownFormat);
  EXPECT_EQ(replies[0].failure_message, "the BlueFS superblock has the unsupported version 3");
}

}  // namespace
}  // namespace nsrebuild::device

#include "device/pg_stream.h"

#include <gmock/gmock.h>

#include "../bluestore/fake_osd.h"

namespace nsrebuild::device {
namespace {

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

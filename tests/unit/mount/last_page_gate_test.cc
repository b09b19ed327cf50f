// A file's new last page is not in the kernel's page cache when the kernel applies a truncation.
#include "mount/last_page_gate.h"

#include <gtest/gtest.h>

#include <future>

namespace nsrebuild::mount {
namespace {

constexpr uint64_t kNodeId = 7;
constexpr uint64_t kSize = 5000;
constexpr pid_t kUnknownCaller = 0;

class LastPageGateTest : public ::testing::Test {
 protected:
  void read_last_page() { gate_.wait_until_readable(kNodeId, 4096, 4096); }

  LastPageGate gate_{std::chrono::hours(1)};
};

TEST_F(LastPageGateTest, AReadDuringTheEvictionRepeatsIt) {
  int eviction_count = 0;
  const auto evict_page = [&] {
    if (++eviction_count == 1) read_last_page();
  };
  gate_.run_truncation(kNodeId, kSize, kUnknownCaller, evict_page, [] {});
  EXPECT_EQ(eviction_count, 2);
}

TEST_F(LastPageGateTest, OnlyAReadOfTheLastPageWaitsForTheTruncation) {
  std::future<void> read;
  const auto truncate_file = [&] {
    gate_.wait_until_readable(kNodeId, 0, 4096);
    gate_.wait_until_readable(kNodeId, 8192, 4096);
    gate_.wait_until_readable(kNodeId + 1, 4096, 4096);
    read = std::async(std::launch::async, [this] { read_last_page(); });
    EXPECT_EQ(read.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  };
  gate_.run_truncation(
      kNodeId, kSize, kUnknownCaller, [] {}, truncate_file);
  read.get();
}

}  // namespace
}  // namespace nsrebuild::mount

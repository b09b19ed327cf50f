#include "scan/reader_pool.h"

#include <gmock/gmock.h>

#include "lab/simulation/simulator.h"

namespace nsrebuild::scan {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::Each;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kMebibyte = 1 << 20;
const std::set<store::PoolId> kPools = {1, 2};

class RecordingDevices : public DeviceAccess {
 public:
  std::set<int32_t> discover_osds() override { return {0, 1, 2, 3, 4, 5, 6, 7}; }

  std::unique_ptr<DeviceReader> start_reader(int32_t /*osd*/, const ReaderLimits& limits) override {
    ++start_count;
    return std::make_unique<Reader>(*this, limits.memory_bytes / kMebibyte);
  }

  int start_count = 0;
  std::multiset<uint64_t> running_mebibytes;

 private:
  class Reader : public DeviceReader {
   public:
    Reader(RecordingDevices& owner, uint64_t mebibytes)
        : owner_(owner), entry_(owner.running_mebibytes.insert(mebibytes)) {}
    ~Reader() override { owner_.running_mebibytes.erase(entry_); }
    std::unique_ptr<BatchStream> start_stream(const DeviceRequest&) override { return nullptr; }

   private:
    RecordingDevices& owner_;
    std::multiset<uint64_t>::iterator entry_;
  };
};

class ReaderPoolTest : public testing::Test {
 protected:
  // Without `spare_mebibytes` the memory limit is explicit.
  void run_with_pool(uint64_t mebibytes, std::optional<uint64_t> spare_mebibytes,
                     const std::function<void(ReaderPool&)>& body) {
    DeviceLimits limits{mebibytes * kMebibyte, 4};
    if (spare_mebibytes) limits.query_spare_memory = [bytes = *spare_mebibytes * kMebibyte] { return bytes; };
    simulator_.run_until_idle([&] {
      ReaderPool pool(devices_, simulator_.create_exact_process(1), limits);
      ASSERT_EQ(pool.find_failure(0), std::nullopt);
      body(pool);
    });
  }

  // Returns the memory of each reader when all OSDs are requested at once.
  std::multiset<uint64_t> acquire_all_readers(uint64_t mebibytes, std::optional<uint64_t> spare_mebibytes) {
    std::multiset<uint64_t> result;
    run_with_pool(mebibytes, spare_mebibytes, [&](ReaderPool& pool) {
      std::vector<std::shared_ptr<DeviceReader>> readers(8);
      for (int32_t osd = 0; osd < 8; ++osd) readers[osd] = pool.try_acquire_reader(osd, kPools);
      result = devices_.running_mebibytes;
      EXPECT_EQ(pool.count_reader_slots(), result.size());
    });
    return result;
  }

  lab::Simulator simulator_{1};
  RecordingDevices devices_;
};

TEST_F(ReaderPoolTest, DefaultLimitAddsWhatTheHostHasAvailable) {
  EXPECT_THAT(acquire_all_readers(256, 100'000), testing::AllOf(SizeIs(8), Each(320)));
  EXPECT_THAT(acquire_all_readers(256, 800), testing::AllOf(SizeIs(8), Each(100)));
  EXPECT_THAT(acquire_all_readers(256, 0), testing::AllOf(SizeIs(4), Each(64)));
}

TEST_F(ReaderPoolTest, ReadersShareTheirPartOfAnExplicitLimit) {
  EXPECT_THAT(acquire_all_readers(1024, {}), testing::AllOf(SizeIs(8), Each(128)));
  EXPECT_THAT(acquire_all_readers(130, {}), testing::AllOf(SizeIs(2), Each(65)));
  EXPECT_THAT(acquire_all_readers(4, {}), testing::ElementsAre(4));
}

TEST_F(ReaderPoolTest, IdleReaderStaysUntilAllAreIdle) {
  run_with_pool(1024, {}, [&](ReaderPool& pool) {
    std::shared_ptr<DeviceReader> reader = pool.try_acquire_reader(0, kPools);
    pool.try_acquire_reader(1, kPools);
    simulator_.sleep_for(seconds(100));
    EXPECT_THAT(devices_.running_mebibytes, SizeIs(2));
    reader.reset();
    simulator_.sleep_for(seconds(2));
    EXPECT_THAT(devices_.running_mebibytes, IsEmpty());
  });
}

TEST_F(ReaderPoolTest, OnlyAnIdleReaderGivesItsSlotToAnotherOsd) {
  run_with_pool(64, {}, [&](ReaderPool& pool) {
    std::shared_ptr<DeviceReader> reader = pool.try_acquire_reader(0, kPools);
    simulator_.sleep_for(milliseconds(100));
    EXPECT_EQ(pool.try_acquire_reader(1, kPools), nullptr);
    reader.reset();
    simulator_.sleep_for(milliseconds(100));
    EXPECT_NE(pool.try_acquire_reader(1, kPools), nullptr);
    EXPECT_THAT(devices_.running_mebibytes, SizeIs(1));
  });
}

TEST_F(ReaderPoolTest, ScanUsesTheReadersThatStartedBeforeIt) {
  run_with_pool(256, 100'000, [&](ReaderPool& pool) {
    pool.start_readers(kPools, 8);
    EXPECT_EQ(devices_.start_count, 8);
    simulator_.sleep_for(seconds(20));
    for (int32_t osd = 0; osd < 8; ++osd) EXPECT_NE(pool.try_acquire_reader(osd, kPools), nullptr);
    EXPECT_EQ(devices_.start_count, 8);
  });
}

TEST_F(ReaderPoolTest, ReadersThatNoScanUsesEnd) {
  run_with_pool(256, 100'000, [&](ReaderPool& pool) {
    pool.start_readers(kPools, 1);
    simulator_.sleep_for(seconds(31));
    EXPECT_EQ(devices_.start_count, 8);
    EXPECT_THAT(devices_.running_mebibytes, IsEmpty());
  });
}

TEST_F(ReaderPoolTest, NoReaderStartsEarlyInTheTasksMemoryOrWithoutEnoughOsds) {
  run_with_pool(4096, {}, [&](ReaderPool& pool) { pool.start_readers(kPools, 1); });
  run_with_pool(256, 100'000, [&](ReaderPool& pool) { pool.start_readers(kPools, 9); });
  EXPECT_EQ(devices_.start_count, 0);
}

}  // namespace
}  // namespace nsrebuild::scan

// A job on 640 hosts in virtual time. This is a program of its own, because it replaces operator new to
// measure the heap of each simulated process.
#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "lab/generator/random.h"
#include "lab/memory/memory_store.h"
#include "lab/simulation/network.h"

namespace nsrebuild::engine {
namespace {

using std::chrono::hours;
using std::chrono::minutes;

struct HeapUsage {
  uint64_t bytes = 0;
  uint64_t peak_bytes = 0;
};

struct alignas(std::max_align_t) AllocationHeader {
  HeapUsage* usage = nullptr;
};

std::array<HeapUsage, 1000> heap_usages;
absl::flat_hash_map<const lab::SimulatedProcess*, HeapUsage*> usages_by_process;
const lab::Simulator* measured_simulator = nullptr;  // Null while allocations belong to no process.

HeapUsage* find_heap_usage() {
  if (measured_simulator == nullptr || measured_simulator->get_current_process() == nullptr) return nullptr;
  return usages_by_process.at(measured_simulator->get_current_process());
}

// Its objects and the notifications in flight count for no process.
class MeasuringStore : public lab::MemoryStore {
 public:
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override {
    for (const store::WriteRequest& request : requests) {
      uint64_t bytes = request.replace_data ? request.replace_data->size() : 0;
      for (const auto& [offset, data] : request.write_data) bytes += data.size();
      for (const auto& [key, value] : request.set_omap) {
        bytes += key.size() + value.size();
        if (key.starts_with("log.")) log_bytes += value.size();
      }
      max_write_bytes = std::max(max_write_bytes, bytes);
    }
    const lab::Simulator* simulator = std::exchange(measured_simulator, nullptr);
    std::vector<store::WriteResult> results = MemoryStore::write_batch(requests);
    measured_simulator = simulator;
    return results;
  }

  void notify_watchers(const store::ObjectId& object, std::string_view payload) override {
    const lab::Simulator* simulator = std::exchange(measured_simulator, nullptr);
    MemoryStore::notify_watchers(object, payload);
    measured_simulator = simulator;
  }

  uint64_t max_write_bytes = 0;
  uint64_t log_bytes = 0;
};

constexpr uint64_t kHostCount = 640;
constexpr uint32_t kThreadsPerHost = 32;
// An item takes a minute, so each thread has 8 hours of work.
constexpr uint64_t kTaskCount = kHostCount * kThreadsPerHost * 12;
constexpr uint64_t kItemsPerTask = 40;
constexpr uint64_t kItemCount = kTaskCount * kItemsPerTask;

// Keys below 2^32 share one sort buffer, which keeps this test's own memory low.
uint64_t compute_key(uint64_t item) { return lab::mix_bits(item) >> 32; }

std::string get_host_name(uint64_t index) { return fmt::format("host{}", index % kHostCount); }

void sum_keys(TaskContext& context) {
  for (auto cursor = context.open_bulk_cursor("evidence"); cursor->is_valid(); cursor->advance())
    context.add_counter("sum", cursor->get_key());
}

std::string drive_job(Coordinator& coordinator, std::string_view /*request*/) {
  StageSpec scan{.name = "scan", .function = "scan"};
  for (uint64_t index = 0; index < kTaskCount; ++index) {
    scan.tasks.push_back({.parameters = serialize(index),
                          .range = {index * kItemsPerTask, (index + 1) * kItemsPerTask - 1},
                          .preferred_host = get_host_name(index),
                          .description = fmt::format("PG 2.{:x}", index)});
  }
  const uint64_t item_count = coordinator.run_stage(std::exchange(scan, {})).counters["items"];
  const StageSpec sum{.name = "sum", .function = "sum", .inputs = {"evidence"}, .has_bulk_input = true};
  return fmt::format("{} items, sum {}", item_count, coordinator.run_stage(sum).counters["sum"]);
}

class LongScanTest : public testing::Test {
 protected:
  ~LongScanTest() override { measured_simulator = nullptr; }

  void scan_items(TaskContext& context) {
    for (uint64_t item = context.get_range().first;
         item <= context.get_range().last && context.checkpoint(item); ++item) {
      simulator_.sleep_for(minutes(1) - simulator_.get_time() % minutes(1) + std::chrono::milliseconds(100));
      for (const char* dataset : {"evidence", "chains", "manifest"})
        context.get_output(dataset).append_payload(compute_key(item), "");
      context.add_counter("items", 1);
    }
  }

  lab::SimulatedNode& start_process(const std::string& host,
                                    const std::function<void(const Job&, const WorkerOptions&)>& body) {
    lab::SimulatedNode& node = network_.add_node();
    usages_by_process.emplace(&node.get_process(), &heap_usages.at(usages_by_process.size()));
    simulator_.start_fiber(&node.get_process(), [this, &node, body, host] {
      try {
        body(*Job::open_existing(node, location_, node.get_process()),
             {.host = host, .thread_count = kThreadsPerHost, .should_stop = [&] {
                return node.should_stop();
              }});
      } catch (const Error& error) {
        EXPECT_FALSE(node.is_live()) << error.what();
      }
    });
    return node;
  }

  lab::SimulatedNode& start_agent(uint64_t index) {
    return start_process(get_host_name(index), [this](const Job& job, const WorkerOptions& options) {
      job.run_agent(program_, options);
    });
  }

  // An agent crashes and restarts every 10 minutes. The command crashes after 6 hours.
  void run_job_with_faults() {
    std::vector<lab::SimulatedNode*> agents(kHostCount);
    for (uint64_t index = 0; index < kHostCount; ++index) agents[index] = &start_agent(index);
    simulator_.sleep_for(minutes(1));
    lab::SimulatedNode& command = start_process(
        "operator",
        [this](const Job& job, const WorkerOptions& options) { job.run_request(program_, "", options); });
    simulator_.sleep_for(std::chrono::seconds(30));
    for (minutes elapsed(1); job_.get_status().state == RequestState::kRunning; ++elapsed) {
      simulator_.sleep_for(minutes(1) + elapsed + std::chrono::seconds(30) - simulator_.get_time());
      ASSERT_LE(get_peak_heap_bytes(), 256 << 20) << "in minute " << elapsed.count();
      ASSERT_LT(elapsed, hours(10));
      if (elapsed == hours(6)) command.crash_node();
      if (elapsed.count() % 10 != 0 || elapsed > hours(8)) continue;
      const uint64_t index = simulator_.draw_below(kHostCount);
      agents[index]->crash_node();
      // The lease is renewed once per timer period. An agent that began in mid-period would see it expire.
      simulator_.sleep_for(std::chrono::seconds(30));
      agents[index] = &start_agent(index);
    }
  }

  static uint64_t get_peak_heap_bytes() {
    return std::ranges::max(heap_usages, {}, &HeapUsage::peak_bytes).peak_bytes;
  }

  lab::Simulator simulator_{1};
  MeasuringStore store_;
  lab::Network network_{simulator_, store_, {}};
  const JobLocation location_{9, "job"};
  const Job job_ = Job::create_or_join(store_, location_, "");
  const Program program_{{{"scan", [this](TaskContext& context) { scan_items(context); }}, {"sum", sum_keys}},
                         drive_job};
};

TEST_F(LongScanTest, FinishesWithBoundedWritesLogAndMemory) {
  spdlog::set_level(spdlog::level::err);
  measured_simulator = &simulator_;
  simulator_.set_timer_period(minutes(1));
  simulator_.run_until_idle([this] {
    run_job_with_faults();
    network_.crash_all_nodes();
    start_process("reader", [](const Job& job, const WorkerOptions& /*options*/) { job.open_datasets(); });
  });
  uint64_t expected_sum = 0;
  for (uint64_t item = 0; item < kItemCount; ++item) expected_sum += compute_key(item);
  const JobStatus status = job_.get_status();
  EXPECT_EQ(status.outcome, fmt::format("{} items, sum {}", kItemCount, expected_sum));
  EXPECT_NE(status.progress.coordinator_host, "operator");
  EXPECT_LE(store_.max_write_bytes, 90 << 20);
  EXPECT_LE(store_.log_bytes, 1 << 30);  // osd_deep_scrub_large_omap_object_value_sum_threshold
  EXPECT_LE(get_peak_heap_bytes(), 256 << 20);
  fmt::print("{} virtual minutes; in MiB: largest write {}, log {}, peak heap {}, peak heap of a reader {}\n",
             simulator_.get_time() / minutes(1), store_.max_write_bytes >> 20, store_.log_bytes >> 20,
             get_peak_heap_bytes() >> 20, heap_usages.at(usages_by_process.size() - 1).peak_bytes >> 20);
}

}  // namespace
}  // namespace nsrebuild::engine

[[gnu::noinline]] void* operator new(size_t size) {
  using nsrebuild::engine::AllocationHeader;
  void* block = std::malloc(sizeof(AllocationHeader) + size);
  if (block == nullptr) throw std::bad_alloc();
  auto* header = new (block) AllocationHeader{nsrebuild::engine::find_heap_usage()};
  if (header->usage != nullptr) {
    header->usage->bytes += malloc_usable_size(block);
    header->usage->peak_bytes = std::max(header->usage->peak_bytes, header->usage->bytes);
  }
  return header + 1;
}

[[gnu::noinline]] void operator delete(void* pointer) noexcept {
  if (pointer == nullptr) return;
  auto* header = static_cast<nsrebuild::engine::AllocationHeader*>(pointer) - 1;
  if (header->usage != nullptr) header->usage->bytes -= malloc_usable_size(header);
  std::free(header);
}

void operator delete(void* pointer, size_t /*size*/) noexcept { operator delete(pointer); }

#include "engine/worker/operation_meter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "store/osd_placement.h"

namespace nsrebuild::engine {
namespace {

using HostWaits = absl::flat_hash_map<std::string_view, OsdHostWait>;

// Each power of two has 2^kMantissaBits buckets, so a bucket's limit exceeds its values by at most 25%.
constexpr int kMantissaBits = 2;

uint32_t compute_bucket(uint64_t latency_us) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(latency_us)) - kMantissaBits - 1);
  return (shift << kMantissaBits) + (latency_us >> shift);
}

uint64_t compute_bucket_limit(uint32_t bucket) {
  const uint32_t shift = std::max(1U, bucket >> kMantissaBits) - 1;
  return ((uint64_t{bucket} - (shift << kMantissaBits) + 1) << shift) - 1;
}

uint64_t convert_to_microseconds(std::chrono::nanoseconds duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

uint32_t choose_lower_window(uint32_t left, uint32_t right) {
  return left == 0 || right == 0 ? std::max(left, right) : std::min(left, right);
}

void add_host_wait(HostWaits& waits, std::string_view host, uint64_t operation_count, uint64_t wait_us) {
  OsdHostWait& wait = waits[host];
  wait.operation_count += operation_count;
  wait.wait_us += wait_us;
}

// Keeps the kMaxListedCount hosts with the highest `duration_us`, in descending order.
template <class Host>
void keep_slowest_hosts(std::vector<Host>& hosts, uint64_t Host::*duration_us) {
  const auto end = hosts.begin() + std::min(hosts.size(), kMaxListedCount);
  std::partial_sort(hosts.begin(), end, hosts.end(), [&](const Host& left, const Host& right) {
    return std::tie(right.*duration_us, left.host) < std::tie(left.*duration_us, right.host);
  });
  hosts = std::vector<Host>(hosts.begin(), end);
}

std::vector<OsdHostWait> list_slowest_hosts(const HostWaits& waits) {
  std::vector<OsdHostWait> hosts;
  hosts.reserve(waits.size());
  for (const auto& [host, wait] : waits)
    hosts.push_back({std::string(host), wait.operation_count, wait.wait_us});
  keep_slowest_hosts(hosts, &OsdHostWait::wait_us);
  return hosts;
}

FinishTimes find_finish_times(std::span<const WorkerActivity> workers) {
  if (workers.empty()) return {};
  std::vector<uint64_t> times(workers.size());
  std::ranges::transform(workers, times.begin(), &WorkerActivity::finish_us);
  std::ranges::sort(times);
  const auto find_percentile = [&](size_t percent) { return times[(times.size() * percent - 1) / 100]; };
  return {find_percentile(50), find_percentile(90), times.back()};
}

void add_counts(OperationCounts& total, const OperationCounts& counts) {
  total.local_count += counts.local_count;
  total.remote_count += counts.remote_count;
  total.write_count += counts.write_count;
  total.round_count += counts.round_count;
  total.monitor_command_count += counts.monitor_command_count;
  total.wait_us += counts.wait_us;
}

}  // namespace

OperationMeter::AttemptObserver::AttemptObserver(OperationMeter& meter,
                                                 std::shared_ptr<const store::OsdPlacement> placement)
    : meter_(meter), placement_(std::move(placement)) {
  store::get_thread_observer() = this;
  if (!placement_) return;
  const std::lock_guard lock(meter_.mutex_);
  meter_.placement_ = placement_;
  meter_.osds_.resize(placement_->osd_hosts.size());
}

OperationMeter::AttemptObserver::~AttemptObserver() { store::get_thread_observer() = nullptr; }

void OperationMeter::AttemptObserver::record_round(std::span<const store::OperationSample> samples,
                                                   uint32_t window_size) {
  const std::lock_guard lock(meter_.mutex_);
  WorkerOperations& totals = meter_.totals_;
  ++totals.counts.round_count;
  totals.max_attempt_round_count = std::max(totals.max_attempt_round_count, ++round_count_);
  totals.min_window_size = choose_lower_window(totals.min_window_size, window_size);
  for (const store::OperationSample& sample : samples) {
    const int32_t osd = placement_ ? placement_->find_primary_osd(sample.pool, sample.position) : -1;
    const bool is_local = osd >= 0 && placement_->osd_hosts[osd] == meter_.host_;
    ++(is_local ? totals.counts.local_count : totals.counts.remote_count);
    totals.counts.write_count += sample.is_write ? 1 : 0;
    meter_.wait_time_ += sample.wait_time;
    if (osd >= 0) {
      ++meter_.osds_[osd].operation_count;
      meter_.osds_[osd].wait_time += sample.wait_time;
    }
    const uint64_t latency_us = convert_to_microseconds(sample.latency);
    totals.max_latency_us = std::max(totals.max_latency_us, latency_us);
    const uint32_t bucket = compute_bucket(latency_us);
    if (bucket >= meter_.latency_buckets_.size()) meter_.latency_buckets_.resize(bucket + 1);
    ++meter_.latency_buckets_[bucket];
  }
}

void OperationMeter::AttemptObserver::record_monitor_command() {
  const std::lock_guard lock(meter_.mutex_);
  ++meter_.totals_.counts.monitor_command_count;
}

WorkerOperations OperationMeter::get_operations() const {
  const std::lock_guard lock(mutex_);
  WorkerOperations operations = totals_;
  operations.counts.wait_us = convert_to_microseconds(wait_time_);
  for (uint32_t bucket = 0; bucket < latency_buckets_.size(); ++bucket) {
    if (latency_buckets_[bucket] > 0) operations.latency_histogram[bucket] = latency_buckets_[bucket];
  }
  HostWaits waits;
  for (size_t osd = 0; osd < osds_.size(); ++osd) {
    if (osds_[osd].operation_count == 0) continue;
    ++operations.peer_count;
    add_host_wait(waits, placement_->osd_hosts[osd], osds_[osd].operation_count,
                  convert_to_microseconds(osds_[osd].wait_time));
  }
  operations.slowest_osd_hosts = list_slowest_hosts(waits);
  return operations;
}

StageOperations summarize_operations(std::span<const WorkerActivity> workers) {
  StageOperations stage{.worker_count = workers.size()};
  std::map<uint32_t, uint64_t> histogram;
  HostWaits waits;
  double task_count = 0;
  for (const WorkerActivity& worker : workers) task_count += worker.committed_task_count;
  const double percent_per_task = task_count > 0 ? 100 * static_cast<double>(workers.size()) / task_count : 0;
  for (const WorkerActivity& worker : workers) {
    const WorkerOperations& operations = *worker.operations;
    const OperationCounts& counts = operations.counts;
    add_counts(stage.counts, counts);
    stage.total_peer_count += operations.peer_count;
    stage.max_operation_count = std::max(stage.max_operation_count, counts.count_operations());
    stage.max_peer_count = std::max(stage.max_peer_count, operations.peer_count);
    stage.max_round_count = std::max(stage.max_round_count, counts.round_count);
    stage.max_attempt_round_count =
        std::max(stage.max_attempt_round_count, operations.max_attempt_round_count);
    stage.min_window_size = choose_lower_window(stage.min_window_size, operations.min_window_size);
    stage.latency.max_us = std::max(stage.latency.max_us, operations.max_latency_us);
    for (const auto& [bucket, count] : operations.latency_histogram) histogram[bucket] += count;
    for (const OsdHostWait& wait : operations.slowest_osd_hosts)
      add_host_wait(waits, wait.host, wait.operation_count, wait.wait_us);
    stage.busy_us += worker.busy_us;
    stage.last_workers.push_back(
        {std::string(worker.host), worker.finish_us, worker.busy_us, counts.wait_us,
         counts.count_operations(),
         static_cast<uint64_t>(std::lround(worker.committed_task_count * percent_per_task))});
  }
  const auto find_percentile = [&](uint64_t percent) {
    uint64_t cumulative_count = 0;
    for (const auto& [bucket, count] : histogram) {
      cumulative_count += count;
      if (100 * cumulative_count >= percent * stage.counts.count_operations())
        return std::min(compute_bucket_limit(bucket), stage.latency.max_us);
    }
    return uint64_t{0};
  };
  stage.latency = {find_percentile(50), find_percentile(90), find_percentile(99), stage.latency.max_us};
  stage.finish_times = find_finish_times(workers);
  keep_slowest_hosts(stage.last_workers, &LateWorker::finish_us);
  stage.slowest_osd_hosts = list_slowest_hosts(waits);
  return stage;
}

}  // namespace nsrebuild::engine

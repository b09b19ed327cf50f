#include "engine/lease.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace nsrebuild::engine {
namespace {

constexpr size_t kMaxBatchBytes = 512 << 10;  // A batch's last entry may exceed this.

}  // namespace

void Lease::append_entry(const LogEntry& entry) {
  const std::lock_guard lock(entries_mutex_);
  if (batches_.empty() || batches_.back().entries.size() >= kMaxBatchBytes) batches_.emplace_back();
  append_serialized(batches_.back().entries, entry);
  ++batches_.back().entry_count;
}

Lease::Batch Lease::write_leading_batches() {
  std::unique_lock lock(entries_mutex_);
  std::deque<Batch> batches = std::exchange(batches_, {});
  lock.unlock();
  for (; batches.size() > 1; batches.pop_front()) write_control(control_, {}, batches.front());
  return batches.empty() ? Batch() : std::move(batches.front());
}

void Lease::write_values(OmapValues values, const std::optional<LogEntry>& last_entry) {
  const std::lock_guard lock(*write_mutex_);
  if (last_entry) append_entry(*last_entry);
  const Batch batch = write_leading_batches();
  write_control(control_, std::move(values), batch);
}

void Lease::write_outcome(const Outcome& outcome, OmapValues values) {
  const std::lock_guard lock(*write_mutex_);
  const Batch batch = write_leading_batches();
  Control desired = control_;
  desired.state = outcome.state;
  ++desired.epoch;
  values[get_outcome_key(desired.request_number)] = encode_record(outcome);
  write_control(desired, std::move(values), batch);
  is_lost_ = true;
}

void Lease::write_control(Control desired, OmapValues values, const Batch& batch) {
  if (is_lost_) throw Interrupted();
  ++desired.write_count;
  desired.worker_count = worker_count_;
  if (batch.entry_count > 0)
    values[get_log_key(desired.log_length++)] = wrap_envelope(serialize(batch.entry_count) + batch.entries);
  is_lost_ = true;
  while (true) {
    try {
      // The guard also fails if an earlier try was applied and only its reply was lost.
      if (!swap_control(context_, control_, desired, values) && read_control(context_) != desired) break;
      control_ = std::move(desired);
      log_length_ = control_.log_length;
      is_lost_ = false;
      return;
    } catch (const std::exception& exception) {
      if (!is_transient(exception)) throw;
      spdlog::warn("cannot write the job's state, retrying: {}", exception.what());
    }
    if (is_stopped_) break;
    context_.runtime.sleep_for(kRetryDelay);
  }
  is_stopped_ = true;
  throw Interrupted();
}

}  // namespace nsrebuild::engine

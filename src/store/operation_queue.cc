#include "store/operation_queue.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <boost/container_hash/hash.hpp>
#include <cerrno>
#include <deque>
#include <list>
#include <map>
#include <queue>
#include <utility>

#include "base/text.h"
#include "store/flow_control.h"
#include "store/operation_channel.h"
#include "store/operation_observer.h"
#include "store/placement.h"

namespace nsrebuild::store {
namespace {

using std::chrono::nanoseconds;
using OperationId = OperationQueue::OperationId;

constexpr uint64_t kMaxDataBytesInFlight = 64 << 20;
// The latency of a larger transfer shows its size rather than the OSD's load.
constexpr uint64_t kMaxDataBytesForLatencySample = 256 << 10;
// A batch sleeps until half of its operations in flight have ended, but refills after at most this time.
constexpr std::chrono::milliseconds kMaxRefillDelay{25};
// A batch passes its replies to the thread's observer at least this often.
constexpr std::chrono::milliseconds kMaxObserverDelay{400};
// An OSD becomes suspect if its operation is cancelled, or times out, after this time without a reply.
constexpr std::chrono::milliseconds kMinSuspectDuration{100};
constexpr std::chrono::hours kMaxWait{1};
// Below the default timeout of an operation, which may end just before the monitors mark a dead OSD down.
constexpr std::chrono::seconds kResubmissionDelay{20};
// In a long batch, an OSD gets writes for this many acting sets at once, besides the stalled ones. More would
// add TCP acknowledgements: see journal/publication-time.md.
constexpr uint32_t kActiveSetCount = 3;
constexpr uint32_t kMinActingSetWindowSize = 16;

struct Entry {
  const ObjectId& get_object() const { return read != nullptr ? read->object : write->object; }

  const ReadRequest* read = nullptr;
  ReadResult* read_result = nullptr;
  const WriteRequest* write = nullptr;
  WriteResult* write_result = nullptr;
  // Empty in a batch, whose errors are thrown. Otherwise it owns the request and the result.
  std::function<void(std::optional<StoreError>)> on_end;
  OperationOptions options;

  uint32_t position = 0;
  int32_t osd = -1;
  size_t acting_set_hash = 0;  // Only in a long batch.
  uint64_t data_size = 0;
  TimePoint submit_time;
  bool is_latency_sample = false;
  bool is_stalled = false;
  bool has_ended = false;
  std::unique_ptr<OperationChannel::Operation> operation;  // Set while it is in flight. Destroyed first.
};

// Fails with the exception that is being handled at its construction.
class RejectedOperation : public OperationChannel::Operation {
 public:
  void deliver_result() override { std::rethrow_exception(error_); }

 private:
  const std::exception_ptr error_ = std::current_exception();
};

// The reads of one primary OSD, or its writes. A long batch has one for each acting set.
struct OsdQueue {
  uint32_t window_size = 0;
  uint32_t pending_count = 0;
  uint32_t in_flight_count = 0;
  std::list<OperationId> waiting_ids;
  bool is_refill_due = false;
  bool is_active_set = false;
};
using OsdQueueKey = std::tuple<int32_t, bool, size_t>;

// The queues of one primary OSD in a long batch.
struct ActingSets {
  std::deque<OsdQueueKey> waiting_keys;  // Their window is 0.
  uint32_t started_count = 0;            // Of the others that have pending writes.
  uint32_t active_count = 0;             // Of those that have not stalled.
};

struct Timer {
  TimePoint time;
  OperationId id = 0;
  bool is_timeout = false;  // Otherwise it calls OperationOptions::on_slow.
  bool operator>(const Timer& other) const { return std::tie(time, id) > std::tie(other.time, other.id); }
};

}  // namespace

class OperationQueue::State {
 public:
  State(std::unique_ptr<OperationChannel> channel, std::shared_ptr<FlowControl> flow_control)
      : channel_(std::move(channel)), flow_control_(std::move(flow_control)) {}

  ~State() { cancel_all_operations(); }

  void cancel_all_operations() {
    for (OperationId id = first_id_; pending_count_ > 0; ++id) cancel_operation(id);
  }

  void end_write_batch() {
    may_continue = nullptr;
    cancel_all_operations();
    acting_sets_.clear();
    refill_keys_.clear();
    osd_queues_.clear();
    next_new_id_ = get_end_id();
  }

  OperationId add_entry(Entry entry) {
    const ObjectId& object = entry.get_object();
    for (const auto& check : start_checks) check(object, entry.write != nullptr);
    if (pending_count_ == 0) placement_ = flow_control_->get_placement();
    entry.position = compute_position(object.rados_namespace, object.name);
    if (const auto osds = placement_->find_acting_osds(object.pool, entry.position); !osds.empty()) {
      entry.osd = osds.front();
      if (may_continue) entry.acting_set_hash = boost::hash_range(osds.begin(), osds.end());
    }
    if (osd_queues_[get_queue_key(entry)].pending_count++ == 0 && may_continue)
      acting_sets_[entry.osd].waiting_keys.push_back(get_queue_key(entry));
    entry.data_size =
        entry.read != nullptr ? estimate_data_size(*entry.read) : estimate_data_size(*entry.write);
    const OperationId id = get_end_id();
    if (entry.options.timeout) timers_.push({channel_->get_time() + *entry.options.timeout, id, true});
    if (may_continue) {
      entry.options = {.on_slow = [this, id] { submit_to_channel(id, *find_pending_entry(id)); },
                       .slow_duration = kResubmissionDelay};
    }
    entries_.push_back(std::move(entry));
    ++pending_count_;
    return id;
  }

  template <class Request, class Result>
  OperationId start_operation(Request request, Callback<Result> callback, OperationOptions options,
                              const Request* Entry::*request_field, Result* Entry::*result_field) {
    const auto owned = std::make_shared<std::pair<Request, Result>>(std::move(request), Result());
    Entry entry{.options = std::move(options)};
    entry.*request_field = &owned->first;
    entry.*result_field = &owned->second;
    entry.on_end = [owned, callback = std::move(callback)](std::optional<StoreError> error) {
      callback({std::move(owned->second), std::move(error)});
    };
    const OperationId id = add_entry(std::move(entry));
    submit_operations();
    return id;
  }

  void cancel_operation(OperationId id) {
    Entry* const entry = find_pending_entry(id);
    if (entry == nullptr) return;
    abandon_operation(*entry);
    end_operation(*entry, channel_->get_time());
  }

  size_t count_pending_operations() const { return pending_count_; }

  nanoseconds run_callbacks(nanoseconds max_wait) {
    const TimePoint end_time = channel_->get_time() + std::min<nanoseconds>(max_wait, kMaxWait);
    bool has_run_callback = false;
    do {
      submit_operations();
      if (pending_count_ > 0) has_run_callback = process_events(1, end_time);
    } while (!has_run_callback && pending_count_ > 0 && channel_->get_time() < end_time);
    submit_operations();
    if (!completions_.empty()) return {};
    const TimePoint now = channel_->get_time();
    return std::max(nanoseconds(), std::min(find_next_event_time(), now + kMaxWait) - now);
  }

  // Wakes the thread about once for each half of the operations in flight, because a wake-up costs as much as
  // an operation.
  void run_batch() {
    for (const auto& [osd, sets] : acting_sets_) start_acting_sets(osd);
    TimePoint check_time = channel_->get_time();
    for (bool is_progressing = true; pending_count_ > 0;) {
      if (may_continue && pending_count_ > in_flight_count_ &&
          channel_->get_time() - check_time >= kContinuationInterval) {
        if (!may_continue()) cancel_unsubmitted_operations();
        check_time = channel_->get_time();
        continue;
      }
      submit_operations();
      const TimePoint now = channel_->get_time();
      if (pending_count_ == in_flight_count_) {
        process_events(in_flight_count_, now + kMaxObserverDelay);
      } else if (is_progressing) {
        is_progressing = process_events((in_flight_count_ - stalled_count_) / 2 + 1, now + kMaxRefillDelay);
      } else {
        is_progressing = process_events(1, now + kMaxWait);
      }
    }
  }

  // A class call is a batch by itself, and so has no window to shrink.
  void run_class_call() {
    const TimePoint start_time = channel_->get_time();
    run_batch();
    const TimePoint now = channel_->get_time();
    sleep_until(now + compute_call_pause(now - start_time, flow_control_->get_target_latency()));
  }

  void charge_operations(uint64_t count) {
    RateLimiter& rate_limiter = flow_control_->get_rate_limiter();
    for (; count > 0 && rate_limiter.is_enabled(); --count)
      sleep_until(rate_limiter.reserve_slot(channel_->get_time()));
  }

  std::vector<std::function<void(const ObjectId&, bool)>> start_checks;
  std::vector<std::function<void(const WriteRequest&)>> write_observers;
  std::function<bool()> may_continue;  // Set during a long batch.

 private:
  OperationId get_end_id() const { return first_id_ + entries_.size(); }

  Entry* find_pending_entry(OperationId id) {
    if (id < first_id_ || id >= get_end_id()) return nullptr;
    Entry& entry = entries_[id - first_id_];
    return entry.has_ended ? nullptr : &entry;
  }

  static OsdQueueKey get_queue_key(const Entry& entry) {
    return {entry.osd, entry.write != nullptr, entry.acting_set_hash};
  }

  // The started acting sets of an OSD get equal shares of its window.
  void set_window_size(const OsdQueueKey& key, uint32_t osd_window_size) {
    osd_queues_.at(key).window_size =
        may_continue ? std::max(kMinActingSetWindowSize,
                                osd_window_size / acting_sets_.at(std::get<int32_t>(key)).started_count)
                     : osd_window_size;
  }

  void schedule_refill(const OsdQueueKey& key) {
    OsdQueue& queue = osd_queues_.at(key);
    if (!queue.waiting_ids.empty() && !std::exchange(queue.is_refill_due, true)) refill_keys_.push_back(key);
  }

  void start_acting_sets(int32_t osd) {
    ActingSets& sets = acting_sets_.at(osd);
    const size_t count = std::min<size_t>(kActiveSetCount - sets.active_count, sets.waiting_keys.size());
    sets.started_count += count;
    sets.active_count += count;
    for (size_t index = 0; index < count; ++index, sets.waiting_keys.pop_front()) {
      osd_queues_.at(sets.waiting_keys.front()).is_active_set = true;
      set_window_size(sets.waiting_keys.front(), flow_control_->get_window_size(osd, true));
      schedule_refill(sets.waiting_keys.front());
    }
  }

  // The acting set of `entry` has stalled, or has no pending write.
  void replace_acting_set(const Entry& entry) {
    OsdQueue& queue = osd_queues_.at(get_queue_key(entry));
    ActingSets& sets = acting_sets_.at(entry.osd);
    if (queue.window_size == 0) {
      std::erase(sets.waiting_keys, get_queue_key(entry));
    } else if (queue.pending_count == 0) {
      --sets.started_count;
    }
    if (std::exchange(queue.is_active_set, false)) --sets.active_count;
    start_acting_sets(entry.osd);
  }

  void cancel_unsubmitted_operations() {
    for (OperationId id = first_id_; id < get_end_id(); ++id) {
      if (!entries_[id - first_id_].operation) cancel_operation(id);
    }
  }

  // No operation is pending.
  void sleep_until(TimePoint time) {
    if (time > channel_->get_time()) channel_->wait_for_completions(1, time);
  }

  bool has_capacity() const {
    return in_flight_count_ - stalled_count_ < kMaxInFlightCount &&
           data_bytes_in_flight_ < kMaxDataBytesInFlight;
  }

  bool take_rate_slot() {
    RateLimiter& rate_limiter = flow_control_->get_rate_limiter();
    if (!rate_limiter.is_enabled()) return true;
    const TimePoint now = channel_->get_time();
    if (!rate_slot_time_) rate_slot_time_ = rate_limiter.reserve_slot(now);
    is_rate_limited_ = *rate_slot_time_ > now;
    if (is_rate_limited_) return false;
    rate_slot_time_.reset();
    return true;
  }

  // Submits the operations that have waited for their OSD's window, and then new ones.
  void submit_operations() {
    is_rate_limited_ = false;
    for (; first_id_ < next_new_id_ && entries_.front().has_ended; ++first_id_) entries_.pop_front();
    for (; !refill_keys_.empty(); refill_keys_.pop_front()) {
      OsdQueue& queue = osd_queues_.at(refill_keys_.front());
      for (; !queue.waiting_ids.empty() && queue.in_flight_count < queue.window_size;
           queue.waiting_ids.pop_front()) {
        if (!try_submit(queue.waiting_ids.front(), queue)) return;
      }
      queue.is_refill_due = false;
    }
    for (; next_new_id_ < get_end_id(); ++next_new_id_) {
      const Entry& entry = entries_[next_new_id_ - first_id_];
      OsdQueue& queue = osd_queues_.at(get_queue_key(entry));
      if (queue.window_size == 0 && !may_continue)
        queue.window_size = flow_control_->get_window_size(entry.osd, entry.write != nullptr);
      if (queue.window_size > 0) min_window_size_ = std::min(min_window_size_, queue.window_size);
      if (queue.in_flight_count >= queue.window_size) {
        queue.waiting_ids.push_back(next_new_id_);
      } else if (!try_submit(next_new_id_, queue)) {
        return;
      }
    }
  }

  // Returns false if a limit of the whole queue or process delays the operation.
  bool try_submit(OperationId id, OsdQueue& queue) {
    Entry* const entry = find_pending_entry(id);
    if (entry == nullptr) return true;
    if (!has_capacity() || !take_rate_slot()) return false;
    min_window_size_ = std::min(min_window_size_, queue.window_size);
    entry->submit_time = channel_->get_time();
    submit_to_channel(id, *entry);
    ++queue.in_flight_count;
    ++in_flight_count_;
    data_bytes_in_flight_ += entry->data_size;
    entry->is_latency_sample = data_bytes_in_flight_ <= kMaxDataBytesForLatencySample &&
                               (entry->read == nullptr || !entry->read->class_call);
    submitted_ids_.push_back(id);
    if (entry->options.on_slow) timers_.push({entry->submit_time + entry->options.slow_duration, id});
    return true;
  }

  // Cancels an earlier submission of `entry`.
  void submit_to_channel(OperationId id, Entry& entry) {
    entry.operation.reset();
    try {
      entry.operation = entry.read != nullptr
                            ? channel_->submit_read(id, entry.osd, *entry.read, *entry.read_result)
                            : channel_->submit_write(id, *entry.write, *entry.write_result);
    } catch (const StoreError&) {
      entry.operation = std::make_unique<RejectedOperation>();
      completions_.push_back({id, channel_->get_time()});
    }
  }

  // Returns the operation that has been in flight longest and is not yet stalled, or null.
  Entry* find_oldest_operation() {
    for (; !submitted_ids_.empty(); submitted_ids_.pop_front()) {
      Entry* const entry = find_pending_entry(submitted_ids_.front());
      if (entry != nullptr && !entry->is_stalled) return entry;
    }
    return nullptr;
  }

  TimePoint find_next_event_time() {
    while (!timers_.empty() && find_pending_entry(timers_.top().id) == nullptr) timers_.pop();
    TimePoint time = timers_.empty() ? TimePoint::max() : timers_.top().time;
    if (const Entry* const oldest = find_oldest_operation())
      time = std::min(time, oldest->submit_time + kStallDuration);
    if (is_rate_limited_) time = std::min(time, *rate_slot_time_);
    return time;
  }

  // Waits for `count` completions, a timer or `end_time`. Returns whether an operation has ended or a
  // callback has run.
  bool process_events(size_t count, TimePoint end_time) {
    if (completions_.empty()) {
      const TimePoint start_time = channel_->get_time();
      const std::vector<OperationChannel::Completion> completions =
          channel_->wait_for_completions(count, std::min(end_time, find_next_event_time()));
      completions_.assign(completions.begin(), completions.end());
      unattributed_wait_time_ += channel_->get_time() - start_time;
    }
    const TimePoint now = channel_->get_time();
    bool has_event = false;
    while (!completions_.empty()) {
      const auto [id, time] = completions_.front();
      completions_.pop_front();
      if (Entry* const entry = find_pending_entry(id)) {
        has_event = true;
        complete_operation(*entry, time);
      }
    }
    for (Entry* entry = nullptr;
         (entry = find_oldest_operation()) != nullptr && now - entry->submit_time >= kStallDuration;) {
      entry->is_stalled = true;
      ++stalled_count_;
      data_bytes_in_flight_ -= std::exchange(entry->data_size, 0);
      flow_control_->record_stall(entry->osd, now);
      if (may_continue) replace_acting_set(*entry);
    }
    while (!timers_.empty() && timers_.top().time <= now) {
      const Timer timer = timers_.top();
      timers_.pop();
      if (Entry* const entry = find_pending_entry(timer.id)) {
        has_event = true;
        timer.is_timeout ? expire_operation(*entry, now) : std::exchange(entry->options.on_slow, nullptr)();
      }
    }
    return has_event;
  }

  void complete_operation(Entry& entry, TimePoint time) {
    std::optional<StoreError> error;
    try {
      entry.operation->deliver_result();
      if (OperationObserver* const observer = get_thread_observer()) observer->record_reply();
    } catch (const StoreError& store_error) {
      error = store_error;
    }
    if (error && error->get_error_number() == ETIMEDOUT) {
      flow_control_->record_stall(entry.osd, time);
    } else {
      set_window_size(get_queue_key(entry),
                      flow_control_->record_reply(entry.osd, entry.write != nullptr, entry.submit_time, time,
                                                  entry.is_latency_sample));
    }
    if (const auto on_end = end_operation(entry, time)) {
      on_end(std::move(error));
    } else if (error) {
      throw StoreError(*error);
    }
  }

  void expire_operation(Entry& entry, TimePoint now) {
    const StoreError error(
        fmt::format("object {} in pool {} was not {} within {} ms", escape_name(entry.get_object().name),
                    entry.get_object().pool, entry.read != nullptr ? "read" : "written",
                    std::chrono::duration_cast<std::chrono::milliseconds>(*entry.options.timeout).count()),
        ETIMEDOUT);
    abandon_operation(entry);
    end_operation(entry, now)(error);
  }

  void abandon_operation(const Entry& entry) {
    const TimePoint now = channel_->get_time();
    if (entry.operation && now - entry.submit_time >= kMinSuspectDuration)
      flow_control_->record_stall(entry.osd, now);
  }

  // Returns the entry's callback.
  std::function<void(std::optional<StoreError>)> end_operation(Entry& entry, TimePoint time) {
    OperationObserver* const observer = get_thread_observer();
    const OsdQueueKey key = get_queue_key(entry);
    OsdQueue& queue = osd_queues_.at(key);
    if (--queue.pending_count == 0 && may_continue) replace_acting_set(entry);
    if (entry.operation) {
      entry.operation.reset();
      if (entry.write != nullptr) {
        for (const auto& observe : write_observers) observe(*entry.write);
      }
      --queue.in_flight_count;
      schedule_refill(key);
      --in_flight_count_;
      stalled_count_ -= entry.is_stalled ? 1 : 0;
      data_bytes_in_flight_ -= entry.data_size;
      if (observer != nullptr) {
        // The last completion has ended the wait.
        samples_.push_back(
            {entry.get_object().pool, entry.position, entry.write != nullptr, time - entry.submit_time,
             completions_.empty() ? std::exchange(unattributed_wait_time_, {}) : nanoseconds()});
      }
    }
    entry.has_ended = true;
    entry.options.on_slow = nullptr;
    if (--pending_count_ == 0) {
      if (observer != nullptr && !samples_.empty()) observer->record_round(samples_, min_window_size_);
      samples_.clear();
      min_window_size_ = AdaptiveWindow::kMaxSize;
    }
    return std::exchange(entry.on_end, nullptr);
  }

  const std::unique_ptr<OperationChannel> channel_;
  const std::shared_ptr<FlowControl> flow_control_;
  std::shared_ptr<const OsdPlacement> placement_;

  std::deque<Entry> entries_;  // By id, from `first_id_`.
  OperationId first_id_ = 0;
  OperationId next_new_id_ = 0;  // The first that is neither submitted nor in OsdQueue::waiting_ids.
  size_t pending_count_ = 0;

  absl::flat_hash_map<OsdQueueKey, OsdQueue> osd_queues_;
  std::map<int32_t, ActingSets> acting_sets_;  // By primary OSD.
  std::deque<OsdQueueKey> refill_keys_;
  std::deque<OperationId> submitted_ids_;  // In order of submission.
  size_t in_flight_count_ = 0;
  size_t stalled_count_ = 0;                 // Of those in flight.
  uint64_t data_bytes_in_flight_ = 0;        // Without the stalled operations.
  std::optional<TimePoint> rate_slot_time_;  // Reserved and not yet used.
  bool is_rate_limited_ = false;             // Whether the next operation waits for that time.

  std::deque<OperationChannel::Completion> completions_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;

  std::vector<OperationSample> samples_;  // Of the current round. Empty without an observer.
  nanoseconds unattributed_wait_time_{};
  uint32_t min_window_size_ = AdaptiveWindow::kMaxSize;
};

OperationQueue::OperationQueue(std::unique_ptr<OperationChannel> channel,
                               std::shared_ptr<FlowControl> flow_control)
    : state_(std::make_unique<State>(std::move(channel), std::move(flow_control))) {}

OperationQueue::~OperationQueue() = default;

OperationId OperationQueue::start_read(ReadRequest request, Callback<ReadResult> callback,
                                       OperationOptions options) {
  return state_->start_operation(std::move(request), std::move(callback), std::move(options), &Entry::read,
                                 &Entry::read_result);
}

OperationId OperationQueue::start_write(WriteRequest request, Callback<WriteResult> callback,
                                        OperationOptions options) {
  return state_->start_operation(std::move(request), std::move(callback), std::move(options), &Entry::write,
                                 &Entry::write_result);
}

void OperationQueue::cancel_operation(OperationId id) { state_->cancel_operation(id); }

size_t OperationQueue::count_pending_operations() const { return state_->count_pending_operations(); }

nanoseconds OperationQueue::run_callbacks(nanoseconds max_wait) { return state_->run_callbacks(max_wait); }

void OperationQueue::finish_operations() {
  while (count_pending_operations() > 0) run_callbacks();
}

std::vector<ReadResult> OperationQueue::read_batch(std::span<const ReadRequest> requests) {
  std::vector<ReadResult> results(requests.size());
  const absl::Cleanup cancel_rest = [this] { state_->cancel_all_operations(); };
  for (size_t index = 0; index < requests.size(); ++index)
    state_->add_entry({.read = &requests[index], .read_result = &results[index]});
  requests.size() == 1 && requests.front().class_call ? state_->run_class_call() : state_->run_batch();
  return results;
}

std::vector<WriteResult> OperationQueue::write_batch(std::span<const WriteRequest> requests,
                                                     const std::function<bool()>& may_continue) {
  std::vector<WriteResult> results(requests.size());
  const absl::Cleanup cancel_rest = [this] { state_->end_write_batch(); };
  state_->may_continue = may_continue;
  for (size_t index = 0; index < requests.size(); ++index)
    state_->add_entry({.write = &requests[index], .write_result = &results[index]});
  state_->run_batch();
  return results;
}

void OperationQueue::charge_operations(uint64_t count) { state_->charge_operations(count); }

void OperationQueue::add_start_check(std::function<void(const ObjectId&, bool is_write)> check) {
  state_->start_checks.push_back(std::move(check));
}

void OperationQueue::add_write_observer(std::function<void(const WriteRequest&)> observe) {
  state_->write_observers.push_back(std::move(observe));
}

}  // namespace nsrebuild::store

#include "engine/worker/attempt.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "engine/driver/interruptible_store.h"
#include "engine/envelope.h"
#include "engine/range_set.h"
#include "engine/runs/output_set.h"
#include "engine/runs/run_objects.h"
#include "engine/state/job_object.h"
#include "engine/worker/attempt_inputs.h"

namespace nsrebuild::engine {
namespace {

// An attempt with less remaining time finishes sooner than its rest could be redistributed.
constexpr Duration kMinYieldedWork = std::chrono::milliseconds(200);
// A task without progress for this long may be waiting for a dead OSD, and reach no checkpoint for a while.
constexpr Duration kBlockedTaskTimeout = std::chrono::milliseconds(1500);

// Below this peak, and half of the tasks' memory, the freed heap is too small to be worth the page faults
// that follow its release.
constexpr uint64_t kMinPeakBytesForTrim = 256 << 20;

// Second copies let a job pass a dead OSD before the monitors notice it. A stage that writes more than this
// for each host of the state pool would lose more by the bandwidth and space: see journal/engine-shuffle.md.
constexpr uint64_t kCopyBytesPerOsdHost = 32 << 20;

// Shares of a thread's memory. An input lowers the outputs' share when it is opened.
constexpr double kFunctionShare = 0.25;
constexpr double kOutputShare = 0.6;
constexpr double kOutputShareBesideReaders = 0.45;
constexpr double kInputCacheShare = 0.08;

struct InputShares {
  double input = 0;
  double outputs = 0;
};
constexpr InputShares kCursorShares{0.04, 0.5};
constexpr InputShares kBulkCursorShares{0.25, 0.25};  // Decoded blocks and indexes take up to 0.2 more.
constexpr InputShares kTableShares{0.25, 0.3};

template <class Map>
uint64_t& find_or_insert(Map& values, std::string_view name) {
  const auto found = values.find(name);
  return found != values.end() ? found->second : values[std::string(name)];
}

}  // namespace

void SharedPlacement::offer_placement(std::string encoded) {
  const std::lock_guard lock(offer_mutex_);
  offered_ = std::move(encoded);
}

std::shared_ptr<const store::OsdPlacement> SharedPlacement::load_placement(const JobContext& context) {
  const std::lock_guard lock(*mutex_);
  if (!placement_) {
    std::unique_lock offer_lock(offer_mutex_);
    auto placement = decode_record<store::OsdPlacement>(std::exchange(offered_, {}));
    offer_lock.unlock();
    if (!placement) placement = read_optional_job_key<store::OsdPlacement>(context, kPlacementKey);
    placement_ = std::make_shared<store::OsdPlacement>(std::move(placement).value_or(store::OsdPlacement()));
    context.store.set_placement(placement_);
  }
  return placement_;
}

RunWriterOptions SharedPlacement::make_writer_options(const JobContext& context, const WorkerInfo& worker,
                                                      const StageDescriptor& descriptor,
                                                      store::PoolId scratch_pool) {
  const std::lock_guard lock(*mutex_);
  const store::PoolId pool = context.replace_pool(scratch_pool).location.pool;
  auto& [primary_hosts, local_placement] = pools_[pool];
  if (placement_ && primary_hosts.empty()) {
    primary_hosts = list_primary_hosts(*placement_, pool);
    local_placement = RunPlacement(worker.host, placement_, primary_hosts);
  }
  // Workers on a minority of the pool's hosts would fill those hosts' OSDs alone.
  const bool is_local = placement_ && 2 * descriptor.host_count > primary_hosts.size();
  const uint64_t worker_copy_bytes = kCopyBytesPerOsdHost *
                                     std::min<uint64_t>(primary_hosts.size(), descriptor.host_count) /
                                     descriptor.host_count;
  return {.placement = is_local ? local_placement : RunPlacement(worker.host),
          .column_count = descriptor.column_count,
          .inline_index_budget = descriptor.inline_index_budget,
          .copy_budget_bytes = worker_copy_bytes / worker.thread_count / context.runtime.get_data_scale(),
          .scratch_pool = scratch_pool};
}

void SharedPlacement::refresh_peer_contacts(const JobContext& context, const std::string& host) {
  const std::lock_guard lock(*mutex_);
  peer_contacts_.refresh_contacts(context, host, pools_[context.location.pool].primary_hosts);
}

std::shared_ptr<BlockCache> SharedStage::get_table_cache(uint64_t thread_bytes) {
  const std::lock_guard lock(*mutex_);
  if (!table_cache_) table_cache_ = std::make_shared<BlockCache>(thread_bytes * worker.thread_count);
  return table_cache_;
}

std::shared_ptr<const StageDescriptor> SharedStage::load_descriptor(const JobContext& context) {
  const std::lock_guard lock(*mutex_);
  if (descriptor_) return descriptor_;
  // glibc keeps the previous stage's freed chunks resident, but cannot reuse them for large allocations.
  if (context.runtime.get_peak_memory_bytes() >=
      std::min(kMinPeakBytesForTrim, worker.thread_memory_bytes * worker.thread_count / 2))
    malloc_trim(0);
  const store::ObjectId object = get_descriptor_object(context, descriptor_id_);
  if (encoded_.empty())
    encoded_ = context.store.read_object({.object = object, .data = store::ByteRange{}}).data;
  auto descriptor = decode_record<StageDescriptor>(std::exchange(encoded_, {}));
  // The coordinator finds no such run, and only restarts the stage with a new descriptor.
  if (!descriptor)
    throw CorruptRunError(fmt::format("object {} in the state pool is missing or corrupt", object.name), 0);
  descriptor_ = std::make_shared<StageDescriptor>(std::move(*descriptor));
  return descriptor_;
}

class Attempt::Execution : public TaskContext {
 public:
  Execution(Attempt& attempt, const JobContext& context, uint64_t memory_bytes)
      : attempt_(attempt),
        worker_context_(context),
        store_(context.store, attempt.is_cancelled_),
        context_(context.replace_store(store_)),
        memory_bytes_(memory_bytes),
        descriptor_(attempt.stage_->load_descriptor(context_)),
        placement_(descriptor_->has_placement ? attempt.stage_->placement.load_placement(context_)
                                              : std::make_shared<store::OsdPlacement>()),
        observer_(attempt, descriptor_->has_placement ? placement_ : nullptr),
        inputs_(context_, descriptor_, attempt.order_, get_memory_share(kInputCacheShare) * get_data_scale()),
        outputs_(
            context_, get_memory_share(kOutputShare),
            attempt.stage_->placement.make_writer_options(context_, attempt.stage_->worker, *descriptor_),
            make_scratch_outputs()) {}

  void run_task_ranges(const TaskRegistry& functions) {
    const TaskFunction function = find_function(functions);
    const std::vector<TaskRange>& task_ranges = attempt_.order_.task_ranges;
    for (const TaskRange& task_range : task_ranges) outputs_.add_task_range(task_range.range);
    for (task_range_index_ = 0; attempt_.enter_task_range(task_range_index_); ++task_range_index_) {
      uncommitted_ = task_ranges[task_range_index_];
      if (task_range_index_ > 0 && !reach_checkpoint()) return;
      if (descriptor_->contacts_peers)
        attempt_.stage_->placement.refresh_peer_contacts(worker_context_, attempt_.stage_->worker.host);
      inputs_.start_task_range(task_range_index_);
      function(*this);
      if (is_stopped_) return;
      commit_.task_ranges.push_back(uncommitted_);
    }
    propose_commit(true);
  }

  std::string_view get_stage_parameters() const override { return descriptor_->parameters; }
  std::string_view get_task_parameters() const override { return inputs_.get_task_parameters(); }
  KeyRange get_range() const override { return attempt_.order_.task_ranges[task_range_index_].range; }
  uint64_t get_memory_budget() const override { return get_memory_share(kFunctionShare); }
  void reserve_reader_memory() override {
    outputs_.limit_memory(get_memory_share(kOutputShareBesideReaders));
  }
  store::ObjectStore& get_store() override { return store_; }
  const store::OsdPlacement& get_placement() const override { return *placement_; }
  std::shared_ptr<void>& get_attempt_state() override { return attempt_state_; }

  Output& get_output(std::string_view dataset) override {
    const std::vector<std::string>& declared = descriptor_->outputs;
    // A stage that declares no outputs is not checked, until every stage declares them.
    if (!declared.empty() && std::find(declared.begin(), declared.end(), dataset) == declared.end()) {
      throw Error(
          fmt::format("dataset '{}' is not an output of task function '{}'", dataset, descriptor_->function));
    }
    return outputs_.get_output(dataset);
  }

  void add_counter(std::string_view name, uint64_t amount) override {
    find_or_insert(commit_.counters, name) += amount;
  }

  void raise_maximum(std::string_view name, uint64_t value) override {
    uint64_t& maximum = find_or_insert(commit_.maxima, name);
    maximum = std::max(maximum, value);
  }

  std::unique_ptr<Cursor> open_cursor(std::string_view dataset, KeyRange range) override {
    return inputs_.open_cursor(dataset, range, reserve_input_memory(kCursorShares), false);
  }

  std::unique_ptr<Cursor> open_bulk_cursor(std::string_view dataset) override {
    return inputs_.open_cursor(dataset, get_range(), reserve_input_memory(kBulkCursorShares), true);
  }

  std::unique_ptr<Table> open_table(std::string_view dataset) override {
    const uint64_t memory_bytes = reserve_input_memory(kTableShares);
    return inputs_.open_table(dataset, memory_bytes, attempt_.stage_->get_table_cache(memory_bytes / 8 * 7));
  }

  bool checkpoint(uint64_t next_key) override {
    if (is_stopped_) return false;
    if (next_key <= uncommitted_.range.first || next_key > uncommitted_.range.last) return true;
    attempt_.next_key_.store(next_key, std::memory_order_relaxed);
    if (attempt_.action_ == CheckpointAction::kContinue && !attempt_.is_cancelled_) return true;
    commit_.task_ranges.push_back({uncommitted_.task_index, {uncommitted_.range.first, next_key - 1}});
    uncommitted_.range.first = next_key;
    return reach_checkpoint();
  }

 private:
  // A task of one key has no checkpoint, so each reply raises its next key. The coordinator takes that as
  // progress and starts no copy. It clamps the key to the range for all other uses.
  class ProgressObserver : public OperationMeter::AttemptObserver {
   public:
    ProgressObserver(Attempt& attempt, std::shared_ptr<const store::OsdPlacement> placement)
        : AttemptObserver(attempt.stage_->meter, std::move(placement)), attempt_(attempt) {}

    void record_reply() override {
      const KeyRange range = attempt_.order_.task_ranges[attempt_.task_range_index_].range;
      if (range.first == range.last) ++attempt_.next_key_;
    }

   private:
    Attempt& attempt_;
  };

  uint64_t get_data_scale() const override { return context_.runtime.get_data_scale(); }

  ScratchOutputs make_scratch_outputs() const {
    const auto& [pool, datasets] = descriptor_->scratch;
    if (pool == kNoPool) return {};
    SharedStage& stage = *attempt_.stage_;
    return {datasets, stage.placement.make_writer_options(context_, stage.worker, *descriptor_, pool)};
  }

  uint64_t get_memory_share(double share) const {
    return static_cast<uint64_t>(share * static_cast<double>(memory_bytes_)) / get_data_scale();
  }

  uint64_t reserve_input_memory(InputShares shares) {
    outputs_.limit_memory(get_memory_share(shares.outputs));
    // An index has as many entries at any data scale, so a table's cache keeps its size.
    return get_memory_share(shares.input) * get_data_scale();
  }

  TaskFunction find_function(const TaskRegistry& functions) {
    if (descriptor_->function == kMergeFunction)
      return [this](TaskContext&) { merge_runs(get_task_parameters(), true); };
    if (descriptor_->function == kCompactFunction) {
      return [this](TaskContext&) {
        for (const std::string& dataset : deserialize<std::vector<std::string>>(get_task_parameters()))
          merge_runs(dataset, false);
      };
    }
    if (descriptor_->function == kDeleteFunction) {
      return [this](TaskContext&) {
        delete_run_objects(context_, deserialize<std::vector<RunObjectId>>(get_task_parameters()));
      };
    }
    const auto found = functions.find(descriptor_->function);
    if (found == functions.end()) {
      throw Error(fmt::format("task function '{}' is unknown: every host must run the same build",
                              descriptor_->function));
    }
    return found->second;
  }

  void merge_runs(std::string_view dataset, bool has_checkpoints) {
    const auto cursor = open_bulk_cursor(dataset);
    RunWriter& writer = outputs_.get_sorted_output(dataset);
    while (cursor->is_valid() && (!has_checkpoints || checkpoint(cursor->get_key()))) {
      for (const uint64_t key = cursor->get_key(); cursor->is_valid() && cursor->get_key() == key;
           cursor->advance()) {
        writer.append_record(key, cursor->get_payload());
      }
    }
  }

  // Called when commit_.task_ranges describes all output so far. Returns whether the attempt continues.
  bool reach_checkpoint() {
    const CheckpointAction action = attempt_.action_.exchange(CheckpointAction::kContinue);
    const bool is_cancelled = attempt_.is_cancelled_;
    is_stopped_ = is_cancelled || action == CheckpointAction::kYield;
    if (!is_cancelled && action != CheckpointAction::kContinue) propose_commit(is_stopped_);
    return !is_stopped_;
  }

  void propose_commit(bool is_last) {
    commit_.runs = outputs_.flush_outputs();
    commit_.spilled_bytes = outputs_.take_spilled_bytes();
    attempt_.add_commit(std::exchange(commit_, {}), is_last);
  }

  Attempt& attempt_;
  const JobContext& worker_context_;
  InterruptibleStore store_;
  const JobContext context_;
  const uint64_t memory_bytes_;
  const std::shared_ptr<const StageDescriptor> descriptor_;
  const std::shared_ptr<const store::OsdPlacement> placement_;
  ProgressObserver observer_;
  AttemptInputs inputs_;
  OutputSet outputs_;
  std::shared_ptr<void> attempt_state_;
  size_t task_range_index_ = 0;
  TaskRange uncommitted_;  // The rest of the current task range.
  Commit commit_;
  bool is_stopped_ = false;
};

void Attempt::run_task_ranges(const JobContext& context, const TaskRegistry& functions,
                              uint64_t memory_bytes) {
  {
    const std::function<Duration()> clock = context.runtime.make_cpu_clock();
    const std::lock_guard lock(mutex_);
    get_cpu_time_ = [clock, start_time = clock()] { return clock() - start_time; };
  }
  try {
    if (!is_cancelled_) Execution(*this, context, memory_bytes).run_task_ranges(functions);
  } catch (const Interrupted&) {
    // The attempt was cancelled, and nobody reads its result.
  } catch (const std::exception& exception) {
    const std::lock_guard lock(mutex_);
    failure_ = classify_exception(exception);
  }
  add_commit(std::nullopt, true);
}

void Attempt::add_commit(std::optional<Commit> commit, bool is_last) {
  const std::lock_guard lock(mutex_);
  if (is_finished_) return;
  if (commit) commits_.push_back(std::move(*commit));
  is_finished_ = is_last;
  has_unreported_change_ = true;
  // Each report has all attempts of the worker, so the commits at checkpoints share that of the next tick.
  if (is_last) on_change_.notify();
}

void Attempt::apply_order(const AttemptOrder& order) {
  is_yield_requested_ = order.should_yield;
  checkpoint_interval_ = std::max(kMinCheckpointInterval, Duration(order.checkpoint_interval_us));
  const std::lock_guard lock(mutex_);
  for (; accepted_commit_count_ < order.accepted_commit_count; ++accepted_commit_count_) {
    last_accepted_ = commits_.front().task_ranges.back();
    commits_.pop_front();
  }
}

AttemptOrigin Attempt::describe_origin() const {
  const std::lock_guard lock(mutex_);
  return {
      order_.stage_digest,
      {order_.task_ranges.begin(), order_.task_ranges.begin() + static_cast<ptrdiff_t>(task_range_count_)},
      last_accepted_};
}

bool Attempt::enter_task_range(size_t index) {
  const std::lock_guard lock(mutex_);
  if (index >= task_range_count_) return false;
  next_key_ = order_.task_ranges[index].range.first;
  task_range_index_ = index;
  return true;
}

void Attempt::release_later_task_ranges() {
  const std::lock_guard lock(mutex_);
  if (is_finished_ || task_range_index_ + 1 >= task_range_count_) return;
  task_range_count_ = task_range_index_ + 1;
  has_unreported_change_ = true;
}

double Attempt::get_progress_fraction() const {
  const size_t task_range_index = task_range_index_;
  const KeyRange range = order_.task_ranges[task_range_index].range;
  const uint64_t next_key = std::clamp<uint64_t>(next_key_, range.first, range.last);
  return (static_cast<double>(task_range_index) +
          static_cast<double>(next_key - range.first) / count_keys(range)) /
         static_cast<double>(order_.task_ranges.size());
}

// Uses the higher of two rates: since the start, and since the first progress, which excludes the set-up
// time.
bool Attempt::is_yield_worthwhile(Duration now) const {
  if (!first_progress_ || now == first_progress_->time) return false;
  const double fraction = get_progress_fraction();
  const auto compute_rate = [&](ProgressSample since) {
    return (fraction - since.fraction) / static_cast<double>((now - since.time).count());
  };
  const double rate = std::max(compute_rate({*start_time_, 0}), compute_rate(*first_progress_));
  return 1 - fraction > rate * static_cast<double>(kMinYieldedWork.count());
}

void Attempt::update_requests(Duration now) {
  if (!start_time_) start_time_ = checkpoint_time_ = latest_progress_.time = now;
  if (const double fraction = get_progress_fraction(); fraction > latest_progress_.fraction) {
    latest_progress_ = {now, fraction};
    if (!first_progress_) first_progress_ = latest_progress_;
  }
  if (is_yield_requested_ && now - latest_progress_.time >= kBlockedTaskTimeout) release_later_task_ranges();
  if (is_yield_requested_ && is_yield_worthwhile(now)) {
    action_ = CheckpointAction::kYield;
  } else if (now - checkpoint_time_ >= checkpoint_interval_) {
    checkpoint_time_ = now;
    action_ = CheckpointAction::kCommit;
  }
}

bool Attempt::is_finished() const {
  const std::lock_guard lock(mutex_);
  return is_finished_;
}

bool Attempt::has_unreported_change() const {
  const std::lock_guard lock(mutex_);
  return has_unreported_change_;
}

AttemptReport Attempt::build_report() {
  const std::lock_guard lock(mutex_);
  has_unreported_change_ = false;
  return {.id = order_.id,
          .task_range_count = task_range_count_,
          .task_range_index = task_range_index_,
          .next_key = next_key_,
          .progress_ppm = static_cast<uint64_t>(1e6 * get_progress_fraction()),
          .cpu_us = get_cpu_time_ && !is_finished_ ? static_cast<uint64_t>(get_cpu_time_().count()) : 0,
          .first_commit_index = accepted_commit_count_,
          .commits = {commits_.begin(), commits_.end()},
          .is_finished = is_finished_,
          .failure = is_finished_ ? failure_ : std::nullopt};
}

}  // namespace nsrebuild::engine

#include "engine/driver/driver_run.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "engine/runs/data_writes.h"
#include "engine/runs/scratch.h"

namespace nsrebuild::engine {
namespace {

// A descriptor is sent with the assignments if that adds at most this many bytes to them in total. A group's
// assignments share one copy.
constexpr uint64_t kMaxInlineDescriptorBytes = 4 << 20;
constexpr uint64_t kWorkersPerDescriptorCopy = 64;
constexpr size_t kMaxDescriptorBatchBytes = 16 << 20;
// Index entries in RunInfo save their readers a round, but take 40 bytes each in the log and in the catalog.
constexpr uint64_t kStageInlineIndexBudget = 128 << 10;
constexpr uint64_t kMaxInlineIndexBudget = 256;  // Of one attempt.

}  // namespace

std::string Coordinator::memoize_value(std::string_view name, const std::function<std::string()>& compute) {
  if (std::optional<std::string> stored = get_value(name)) return std::move(*stored);
  std::string value = compute();
  set_value(name, value);
  return value;
}

uint64_t Coordinator::increment_value(std::string_view name) {
  const std::optional<std::string> stored = get_value(name);
  const uint64_t count = stored ? deserialize<uint64_t>(*stored) + 1 : 1;
  set_value(name, serialize(count));
  return count;
}

void StageRunner::run_branches(const std::vector<std::function<void(Coordinator&)>>& bodies) {
  std::vector<std::unique_ptr<Branch>> branches;
  branches.reserve(bodies.size());
  for (const auto& body : bodies) branches.push_back(start_branch(body));
  for (const auto& branch : branches) branch->join();
}

// Its members are guarded by the executor's lock.
class DriverRun::RunningBranch : public Branch {
 public:
  RunningBranch(DriverRun& parent, std::function<void(Coordinator&)> body)
      : parent_(parent), run_(parent.term_, parent.executor_) {
    run_.visible_stages_ = parent.visible_stages_;
    run_.shuffle_ = parent.shuffle_;
    run_.progress_label_ = parent.progress_label_;
    thread_ = parent.context_.runtime.start_thread([this, body = std::move(body)] { run_body(body); });
    parent_.branches_.push_back(this);
  }

  ~RunningBranch() override {
    const auto lock = run_.executor_.lock_state();
    std::erase(parent_.branches_, this);
    run_.is_cancelled_ = true;
    run_.executor_.notify_waiters();
  }

  void join() override {
    const auto lock = run_.executor_.lock_state();
    parent_.wait_until([this] { return has_ended_; });
    parent_.visible_stages_.insert(run_.visible_stages_.begin(), run_.visible_stages_.end());
  }

  std::exception_ptr get_error() const { return error_; }

 private:
  void run_body(const std::function<void(Coordinator&)>& body) {
    std::exception_ptr error;
    try {
      body(run_);
    } catch (...) {
      error = std::current_exception();
    }
    const auto lock = run_.executor_.lock_state();
    error_ = error;
    has_ended_ = true;
    run_.executor_.notify_waiters();
  }

  DriverRun& parent_;
  DriverRun run_;
  bool has_ended_ = false;
  std::exception_ptr error_;
  std::unique_ptr<Thread> thread_;
};

std::unique_ptr<Branch> DriverRun::start_branch(std::function<void(Coordinator&)> body) {
  return std::make_unique<RunningBranch>(*this, std::move(body));
}

void DriverRun::load_catalog() {
  load_placement();
  const auto lock = executor_.lock_state();
  if (!get_placement().pools.empty()) term_.scheduler.set_placement(encode_record(get_placement()));
  executor_.load_catalog();
  visible_stages_.clear();  // Another coordinator may have rewritten the log since an earlier call.
  for (const Stage& stage : catalog_.get_stages()) {
    if (stage.is_sealed) visible_stages_.insert(stage.index);
  }
}

void DriverRun::load_scratch() {
  const auto lock = executor_.lock_state();
  if (term_.query_scratch && !catalog_.has_seal() && !catalog_.get_revoked_runs().contains(kAllScratchRuns))
    executor_.run_unlocked([this] { shuffle_->scratch = term_.query_scratch(); });
}

void DriverRun::check_interruption() const {
  if (term_.is_stopped || is_cancelled_) throw Interrupted();
  for (const RunningBranch* branch : branches_) {
    if (branch->get_error()) std::rethrow_exception(branch->get_error());
  }
}

void DriverRun::wait_until(const std::function<bool()>& is_done) {
  executor_.wait_until(is_done, [this] { check_interruption(); });
}

void DriverRun::write_values(OmapValues values, const std::optional<LogEntry>& last_entry) {
  if (term_.is_stopped) throw Interrupted();
  term_.lease.write_values(std::move(values), last_entry);
}

const Stage& DriverRun::start_stage(StageStarted definition) {
  const bool joins_phase = progress_label_.empty() && !catalog_.get_stages().empty();
  definition.progress_label =
      joins_phase ? catalog_.get_stages().back().definition.progress_label : progress_label_;
  if (definition.uses_grid)
    definition.tasks = shuffle_->grid->relieve_hosts(std::move(definition.tasks), executor_.get_slow_hosts());
  return executor_.start_stage(std::move(definition));
}

std::optional<std::string> DriverRun::get_value(std::string_view name) {
  return read_job_key<std::string>(context_, get_value_key(name));
}

void DriverRun::set_value(std::string_view name, std::string_view value) {
  write_values({{get_value_key(name), encode_record(value)}});
}

void DriverRun::wait_with_reason(std::string_view reason, Duration duration) {
  const auto lock = executor_.lock_state();
  executor_.wait_with_reason(reason, duration, [this] { check_interruption(); });
}

void DriverRun::wait_for_stage_start(std::string_view name) {
  const auto lock = executor_.lock_state();
  wait_until([&] {
    const Stage* stage = catalog_.find_stage(name);
    return stage != nullptr && (stage->is_complete() || executor_.is_running(*stage));
  });
}

bool DriverRun::has_device_worker() {
  const auto lock = executor_.lock_state();
  wait_until([this] { return term_.channel.is_discovery_complete(); });
  return std::ranges::any_of(term_.channel.list_live_workers(),
                             [](const WorkerInfo& worker) { return worker.device_reader_count > 0; });
}

StageResult DriverRun::run_stage(StageSpec spec) {
  const auto lock = executor_.lock_state();
  check_interruption();
  progress_label_ = spec.progress_label;
  const Stage* stage = catalog_.find_stage(spec.name);
  if (spec.divides_inputs_by_host) {
    if (stage != nullptr) throw Error(fmt::format("internal error: stage {} cannot be resumed", spec.name));
    stage = &complete_filter_stage(spec);
  }
  if (stage == nullptr || !stage->is_complete()) stage = &complete_stage(std::move(spec), stage);
  visible_stages_.insert(stage->index);
  return stage->result;
}

void DriverRun::load_placement() {
  auto placement = read_optional_job_key<store::OsdPlacement>(context_, kPlacementKey);
  if (!placement && term_.query_placement) {
    try {
      placement = term_.query_placement();
    } catch (const store::StoreError& error) {
      spdlog::debug("operations count as remote, because the PG placement is unknown: {}", error.what());
    }
    if (placement) write_values({{kPlacementKey, encode_record(*placement)}});
  }
  store_.set_placement(
      std::make_shared<store::OsdPlacement>(std::move(placement).value_or(store::OsdPlacement())));
}

void DriverRun::store_descriptor(StageDescriptor descriptor, uint64_t task_count, StageLaunch& launch) {
  descriptor.has_placement = !get_placement().pools.empty();
  const std::string encoded = encode_record(descriptor);
  const uint64_t worker_count = std::min<uint64_t>(term_.channel.list_live_workers().size(), task_count);
  if (encoded.size() * std::min(worker_count, kGroupCount) <= kMaxInlineDescriptorBytes) {
    launch.inline_descriptor = std::make_shared<std::string>(encoded);
    launch.descriptor_ids = {context_.runtime.generate_random()};
    return;
  }
  // Each copy has a second name, in case the OSD of the first does not answer.
  std::vector<std::array<uint64_t, 2>> ids(1 + worker_count / kWorkersPerDescriptorCopy);
  for (auto& alternative_ids : ids) {
    for (uint64_t& id : alternative_ids) id = context_.runtime.generate_random();
  }
  const size_t batch_size = std::max<size_t>(1, kMaxDescriptorBatchBytes / encoded.size());
  while (launch.descriptor_ids.size() < ids.size()) {
    const size_t begin = launch.descriptor_ids.size();
    std::vector<HedgedData> copies;
    for (const auto& [id, other_id] :
         std::span(ids).subspan(begin, std::min(batch_size, ids.size() - begin))) {
      copies.push_back(
          {{get_descriptor_object(context_, id), get_descriptor_object(context_, other_id)}, encoded});
    }
    for (const size_t index : write_hedged_data(store_, std::move(copies)))
      launch.descriptor_ids.push_back(ids[launch.descriptor_ids.size()][index]);
  }
}

void DriverRun::execute_stage(const Stage& stage, StageDescriptor descriptor, StageLaunch launch) {
  if (stage.is_complete()) return;
  const Capacity capacity = wait_for_workers();
  descriptor.host_count = capacity.grid->count_hosts();
  descriptor.column_count = capacity.has_many_hosts() ? capacity.grid->count_columns() : 1;
  descriptor.inline_index_budget = std::min<uint64_t>(
      kMaxInlineIndexBudget, kStageInlineIndexBudget / std::min(stage.task_count, capacity.thread_count));
  const ScratchSpec scratch = catalog_.has_seal() ? ScratchSpec() : shuffle_->scratch;
  descriptor.scratch = scratch;
  // An attempt that still writes to a lost scratch pool must not be adopted.
  const std::string identity = serialize(stage.definition) + serialize(descriptor.function) +
                               serialize(descriptor.parameters) + serialize(scratch.pool);
  launch.stage_digest = XXH3_64bits_withSeed(identity.data(), identity.size(), stage.index);
  executor_.run_unlocked([&] { store_descriptor(std::move(descriptor), stage.task_count, launch); });
  const auto prepare_compaction = [&] {
    CompactionSetup setup{.max_fan_in = wait_for_workers().max_fan_in};
    executor_.run_unlocked([&] {
      store_descriptor({.function = std::string(kCompactFunction),
                        .host_count = capacity.grid->count_hosts(),
                        .scratch = scratch},
                       1, setup.launch);
    });
    // Another coordinator's compaction has other groups, so its attempts must not be adopted.
    setup.launch.stage_digest = setup.launch.descriptor_ids.front();
    return setup;
  };
  executor_.execute_stage(
      stage, std::move(launch), [this] { check_interruption(); }, prepare_compaction);
  // Before the first seal, a lost commit is only computed again. After it, tasks change the filesystem.
  if (catalog_.has_seal()) return executor_.run_unlocked([this] { confirm_lease(); });
  term_.request_renewal();
}

}  // namespace nsrebuild::engine

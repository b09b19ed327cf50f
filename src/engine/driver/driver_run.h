// One run of the driver from its start, or one branch of it: the implementation of the Coordinator interface.
#pragma once

#include "engine/driver/broadcast.h"
#include "engine/driver/interruptible_store.h"
#include "engine/driver/merge_plan.h"
#include "engine/driver/stage_executor.h"
#include "engine/runs/run_reader.h"

namespace nsrebuild::engine {

// The public methods take the executor's lock, and the private ones that use the catalog require it.
class DriverRun : public Coordinator {
 public:
  DriverRun(const TermResources& term, StageExecutor& executor)
      : term_(term),
        executor_(executor),
        catalog_(executor.get_catalog()),
        store_(term.context.store, term.is_stopped),
        context_(term.context.replace_store(store_)) {}

  // Must precede the methods of Coordinator.
  void load_catalog();
  // Follows load_catalog. It asks the monitors, so it must not precede a cut-off coordinator's resignation.
  void load_scratch();
  // Waits after a transient failure. After a corrupt run, revokes its commit, so that its stage runs again.
  void recover_from_failure(const Failure& failure);
  size_t count_visible_stages() const { return visible_stages_.size(); }

  std::unique_ptr<Cursor> open_cursor(std::string_view dataset, KeyRange range) override;
  std::unique_ptr<Table> open_table(std::string_view dataset) override;
  StageResult run_stage(StageSpec spec) override;
  void merge_inputs(const StageSpec& spec) override;
  std::unique_ptr<Branch> start_branch(std::function<void(Coordinator&)> body) override;
  store::ObjectStore& get_store() override { return store_; }
  std::optional<std::string> get_value(std::string_view name) override;
  void set_value(std::string_view name, std::string_view value) override;
  void seal_datasets(const std::vector<std::string>& datasets, std::string_view name,
                     std::string_view value) override;
  bool is_run_sealed(RunId run_id) override;
  void delete_unsealed_datasets() override;
  void confirm_lease() override { write_values({}); }
  void wait_with_reason(std::string_view reason, Duration duration) override;
  void wait_for_stage_start(std::string_view name) override;
  bool has_device_worker() override;

 private:
  class RunningBranch;

  // Shared by all branches.
  struct ShuffleState {
    ScratchSpec scratch;
    std::shared_ptr<const HostGrid> grid;
    std::set<uint64_t> running_merges;                                // Stage indexes.
    std::map<uint64_t, std::shared_ptr<const Broadcast>> broadcasts;  // By the digest of their input runs.
  };

  struct StageWork {
    std::vector<RunInfo> runs;  // Of StageSpec::inputs.
    uint64_t record_count = 0;
    double record_cost_us = 0;  // Includes the joined inputs.
    uint64_t task_count = 0;
  };

  uint64_t get_data_scale() const override { return context_.runtime.get_data_scale(); }
  // Throws Interrupted, or the exception of a branch that this one has started.
  void check_interruption() const;
  void wait_until(const std::function<bool()>& is_done);
  void write_values(OmapValues values, const std::optional<LogEntry>& last_entry = std::nullopt);
  const Stage& start_stage(StageStarted definition);
  Capacity wait_for_workers();
  std::vector<const Stage*> resolve_sources(std::string_view dataset) const;
  std::vector<RunInfo> resolve_runs(std::span<const std::string> datasets) const;
  StageWork estimate_work(const StageSpec& spec, const Capacity& capacity) const;
  // Runs merge stages until every request is met.
  void merge_datasets(const std::vector<MergeRequest>& requests);
  void merge_stage_inputs(const StageSpec& spec);
  void merge_for_one_reader(std::span<const std::string> datasets);
  // Adds the other small outputs of the stages whose outputs `merge` reads.
  void add_early_merges(const Capacity& capacity, StageStarted& merge) const;
  // Resumes an unfinished merge of `dataset`, or waits for the branch that runs it. Returns whether there is
  // one.
  bool finish_earlier_merge(std::string_view dataset);
  void run_merge(const Stage& merge, const MergeInputs& inputs);
  // Returns null if a run is corrupt.
  std::shared_ptr<const Broadcast> broadcast_runs(const std::vector<RunInfo>& runs, const Capacity& capacity);
  // Takes the lock itself.
  SharedRuns load_runs(std::string_view dataset);
  // `stage` is null if it has not started.
  const Stage& complete_stage(StageSpec spec, const Stage* stage);
  // For StageSpec::divides_inputs_by_host.
  const Stage& complete_filter_stage(const StageSpec& spec);
  void execute_stage(const Stage& stage, StageDescriptor descriptor, StageLaunch launch);
  // Sets the fields of `launch` that give the descriptor to the workers.
  void store_descriptor(StageDescriptor descriptor, uint64_t task_count, StageLaunch& launch);
  // Gives the job's placement to the store, after querying and storing it if the job has none.
  void load_placement();
  void revoke_runs(const Stage& stage, RunId corrupt_run_id);

  const TermResources& term_;
  StageExecutor& executor_;
  const Catalog& catalog_;
  InterruptibleStore store_;
  const JobContext context_;
  std::set<uint64_t> visible_stages_;  // The sealed stages, and those that this run of the driver has passed.
  std::vector<const RunningBranch*> branches_;  // Those that have not been joined.
  std::shared_ptr<ShuffleState> shuffle_ = std::make_shared<ShuffleState>();
  bool is_cancelled_ = false;
  std::string progress_label_;  // Of the latest stage.
};

}  // namespace nsrebuild::engine

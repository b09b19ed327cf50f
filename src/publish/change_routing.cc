#include "publish/change_routing.h"

#include "plan/host_order.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;

// Key: plan::HostOrder::get_key. The changes of ObjectScope::kDirectories and of kStatistics.
constexpr Dataset<ObjectChange> kDirectoryChangesDataset{"routed_directory_changes"};
constexpr Dataset<ObjectChange> kStatisticsChangesDataset{"routed_statistics_changes"};
constexpr char kRouteStage[] = "route_object_changes";
constexpr std::string_view kHostsValue = "write_hosts";
constexpr uint64_t kMaxBatchBytes = 1 << 20;
// One task keeps an OSD busy, and leaves its agent's other threads to the stages beside it.
constexpr uint64_t kChangesPerTask = 8192;

// A dirfrag's key is that of its directory, so nearly all lookups stay in the task's range.
void route_range(engine::TaskContext& context) {
  const auto hosts = deserialize<plan::PrimaryHosts>(context.get_stage_parameters());
  const plan::HostOrder order(hosts);
  const auto planned_directories = context.open_table(plan::kPlannedDirectoriesDataset);
  const auto cursor = context.open_cursor(plan::kObjectChangesDataset, context.get_range());
  while (cursor->is_valid()) {
    std::vector<ObjectChange> batch;
    uint64_t last_key = 0;
    for (uint64_t bytes = 0; cursor->is_valid() && bytes < kMaxBatchBytes; cursor->advance()) {
      last_key = cursor->get_key();
      bytes += cursor->get_payload().size();
      batch.push_back(cursor->get_record());
    }
    const std::vector<bool> is_selected =
        select_directory_changes(*planned_directories, batch, hosts.metadata_pool, std::nullopt);
    for (size_t index = 0; index < batch.size(); ++index) {
      context.get_output(is_selected[index] ? kDirectoryChangesDataset : kStatisticsChangesDataset)
          .append_record(order.get_key(batch[index].object), batch[index]);
    }
    if (cursor->is_valid() && cursor->get_key() != last_key && !context.checkpoint(cursor->get_key())) return;
  }
}

struct RoutedChanges {
  plan::PrimaryHosts hosts;
  engine::StageResult result;
};

// Returns nullopt if the plan is not routed. Otherwise it runs the routing stage, which also makes its
// datasets visible to a driver that has not run it before.
std::optional<RoutedChanges> run_routing_stage(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                               const std::string& progress_label) {
  const plan::PrimaryHosts hosts =
      plan::choose_primary_hosts(coordinator, kHostsValue, job.get_parameters().settings,
                                 job.read_plan_summary().value().object_change_count);
  if (hosts.is_empty()) return std::nullopt;
  engine::StageResult result =
      coordinator.run_stage({.name = kRouteStage,
                             .progress_label = progress_label,
                             .parameters = serialize(hosts),
                             .inputs = {plan::kObjectChangesDataset},
                             .side_inputs = {plan::kPlannedDirectoriesDataset},
                             .joined_inputs = {plan::kPlannedDirectoriesDataset},
                             .outputs = {kDirectoryChangesDataset, kStatisticsChangesDataset},
                             .record_cost_us = 10});
  return RoutedChanges{hosts, std::move(result)};
}

// Returns nullopt if `stage` is to read the plan itself.
std::optional<engine::StageSpec> make_routed_stage(engine::Coordinator& coordinator,
                                                   const job::RecoveryJob& job, const std::string& name,
                                                   const std::string& progress_label, ObjectStage stage) {
  if (stage.scope != ObjectScope::kDirectories && stage.scope != ObjectScope::kStatistics)
    return std::nullopt;
  std::optional<RoutedChanges> routed = run_routing_stage(coordinator, job, progress_label);
  if (!routed) return std::nullopt;
  stage.dataset =
      stage.scope == ObjectScope::kDirectories ? kDirectoryChangesDataset : kStatisticsChangesDataset;
  stage.is_routed = true;
  engine::StageSpec spec = make_object_stage_spec(name, progress_label, stage);
  plan::HostOrder(routed->hosts)
      .assign_tasks(coordinator, routed->result.record_counts[stage.dataset], spec, kChangesPerTask);
  // A batch has serial round trips to other hosts, and ends with its slowest replica. If a host has few
  // tasks, no others fill those gaps, so each is one batch.
  if (spec.tasks.size() <= 2 * routed->hosts.names.size()) {
    stage.max_batch_size = 2 * kChangesPerTask;
    spec.parameters = serialize(stage);
  }
  return spec;
}

}  // namespace

void register_routing_task(engine::TaskRegistry& registry) { registry[kRouteStage] = route_range; }

void route_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           const std::string& progress_label, ObjectScope scope) {
  // No stage has this name, so the merge is not skipped.
  if (const auto spec = make_routed_stage(coordinator, job, "", progress_label, {.scope = scope}))
    coordinator.merge_inputs(*spec);
}

bool write_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           const std::string& name, const std::string& progress_label, ObjectStage stage) {
  stage.dataset = plan::kObjectChangesDataset;
  std::optional<engine::StageSpec> spec = make_routed_stage(coordinator, job, name, progress_label, stage);
  return run_object_passes(coordinator,
                           spec ? std::move(*spec) : make_object_stage_spec(name, progress_label, stage));
}

}  // namespace nsrebuild::publish

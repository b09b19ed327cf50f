#include "scan/client_scan.h"

#include <absl/algorithm/container.h>

#include "scan/pool_walker.h"

namespace nsrebuild::scan {
namespace {

constexpr char kProgressLabel[] = "fence";
constexpr char kListStage[] = "list_log_objects";
constexpr char kLogObjectsDataset[] = "log_objects";  // Like kSystemObjectsDataset.
constexpr char kLogsValue[] = "logs";

void list_log_objects(engine::TaskContext& context) {
  const store::HashRange range{static_cast<uint32_t>(context.get_range().first),
                               static_cast<uint32_t>(context.get_range().last)};
  const store::PoolId pool = deserialize<PoolTask>(context.get_task_parameters()).pool;
  context.get_store().list_objects(pool, range, [&](const store::ListPage& page) {
    for (const store::ObjectId& id : page.objects) {
      const ClassifiedObject object = classify_object(true, id.rados_namespace, id.name);
      if (object.kind == ObjectKind::kLog)
        context.get_output(kLogObjectsDataset)
            .append_payload(evidence::get_inode_key(object.id.inode), id.name);
    }
    return page.next_position <= range.last && context.checkpoint(page.next_position);
  });
}

std::vector<Log> list_logs(engine::Coordinator& coordinator, store::Cluster& cluster,
                           const evidence::Settings& settings) {
  coordinator.run_stage({.name = kListStage,
                         .progress_label = kProgressLabel,
                         .outputs = {kLogObjectsDataset},
                         .tasks = make_pool_tasks(cluster, {.metadata_pool = settings.metadata_pool})});
  return find_listed_logs(coordinator.get_store(), settings,
                          *coordinator.open_cursor(kLogObjectsDataset, {}));
}

bool are_journals_locatable(const std::vector<Log>& logs, const evidence::Settings& settings) {
  return absl::c_all_of(settings.ranks, [&](cephfs::Rank rank) {
    return absl::c_any_of(logs, [&](const Log& log) {
      return log.rank == rank && !log.is_purge_queue() && log.is_locatable();
    });
  });
}

}  // namespace

void register_client_scan_tasks(engine::TaskRegistry& registry) {
  registry[kListStage] = list_log_objects;
  register_log_index_task(registry);
}

std::vector<Log> locate_logs(engine::Coordinator& coordinator, store::Cluster& cluster,
                             const evidence::Settings& settings) {
  return deserialize<std::vector<Log>>(coordinator.memoize_value(kLogsValue, [&] {
    const std::vector<Log> logs = probe_logs(coordinator.get_store(), settings);
    return serialize(are_journals_locatable(logs, settings) ? logs
                                                            : list_logs(coordinator, cluster, settings));
  }));
}

ClientScan scan_recorded_clients(engine::Coordinator& coordinator, store::Cluster& cluster,
                                 const evidence::Settings& settings) {
  std::map<cephfs::Rank, StoredSessions> session_maps;
  const auto session_branch = coordinator.start_branch([&](engine::Coordinator& branch) {
    for (const cephfs::Rank rank : settings.ranks)
      session_maps[rank] = read_session_map(branch.get_store(), settings.metadata_pool, rank);
  });
  const std::vector<Log> logs = locate_logs(coordinator, cluster, settings);
  LogIndex index = index_logs(coordinator, logs, "", kProgressLabel);
  session_branch->join();

  ClientScan scan{.has_lost_records = !are_journals_locatable(logs, settings)};
  const bool is_listed = scan.has_lost_records;
  bool is_restarted = false;
  for (auto& [rank, sessions] : session_maps) {
    const JournaledClients& journaled = index.ranks[rank];
    merge_clients(journaled.clients, sessions.clients);
    // A reset session map has version 0, like one that has never been saved.
    const bool is_reset = sessions.version == 0 && absl::c_any_of(sessions.clients, [](const auto& client) {
                            return client.second.empty();
                          });
    scan.has_lost_records |= sessions.is_damaged || journaled.has_loss || is_reset;
    is_restarted |= journaled.is_restarted;
    merge_clients(sessions.clients, scan.clients);
  }
  if (is_restarted && !is_listed) {
    const std::vector<Log> listed = list_logs(coordinator, cluster, settings);
    if (listed != logs) index = index_logs(coordinator, listed, ".listed", kProgressLabel);
    for (const auto& [rank, journaled] : index.ranks) merge_clients(journaled.clients, scan.clients);
  }
  return scan;
}

}  // namespace nsrebuild::scan

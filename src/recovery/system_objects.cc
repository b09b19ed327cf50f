#include "recovery/system_objects.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "cephfs/read_only_header.h"
#include "cephfs/session_map.h"
#include "evidence/system_object_key.h"
#include "plan/whole_object.h"
#include "planner/plan_overlay.h"
#include "planner/snapshots/snapshot_history.h"
#include "publish/object_stage.h"
#include "publish/replay_block.h"
#include "recovery/truncations.h"
#include "scan/scan.h"

namespace nsrebuild::recovery {
namespace {

// By object name. An object without contents is removed.
using Replacements = std::map<std::string, std::optional<plan::ObjectContents>>;

constexpr char kStageName[] = "plan_system_objects";
constexpr size_t kObjectsPerTask = 8;
// A version from damaged bytes must not overflow when the MDS increments it.
constexpr uint64_t kMaxTableVersion = uint64_t{1} << 62;

// Returns the table in `object`, or `fallback` if it is missing or corrupt.
template <class Table>
Table read_table(store::ObjectReader& reader, const store::ObjectId& object,
                 Table (*decode)(std::string_view), const Table& fallback) {
  try {
    Table table = decode(reader.read_object({.object = object, .data = store::ByteRange{}}).data);
    return table.version > 0 && table.version < kMaxTableVersion ? table : fallback;
  } catch (const cephfs::DecodeError&) {
    return fallback;
  }
}

// Whether `name` is a log object or an open file table of one of `ranks`.
bool is_object_of_ranks(std::string_view name, const std::vector<uint32_t>& ranks) {
  const std::optional<cephfs::ObjectId> log_object = cephfs::parse_object_name(name);
  return std::any_of(ranks.begin(), ranks.end(), [&](cephfs::Rank rank) {
    return log_object ? cephfs::get_inode_rank(log_object->inode) == rank
                      : name.starts_with(fmt::format("mds{}_", rank));
  });
}

void reset_rank_logs(Replacements& replacements, store::PoolId pool, cephfs::Rank rank) {
  const auto add_log = [&](cephfs::InodeNumber inode, const std::vector<std::string>& payloads) {
    for (auto& [name, data] : cephfs::make_journal_objects(inode, pool, payloads)) {
      replacements[name] = {.data = std::move(data)};
    }
  };
  add_log(cephfs::get_journal_inode(rank), {cephfs::encode_journal_event(cephfs::make_initial_event(rank))});
  add_log(cephfs::get_purge_queue_inode(rank), {});
  replacements[cephfs::format_journal_pointer_object_name(rank)] = {
      .data = cephfs::encode_journal_pointer({.front = cephfs::get_journal_inode(rank)})};
  replacements[cephfs::format_session_map_object_name(rank)] = {.omap_header =
                                                                    cephfs::encode_session_map_header({})};
}

void repair_tables(Replacements& replacements, engine::Coordinator& coordinator,
                   const evidence::Settings& settings, const plan::PlanSummary& summary) {
  const store::PoolId pool = settings.metadata_pool;
  for (const auto& [rank, free_ranges] : summary.free_inodes) {
    const store::ObjectId object{pool, "", cephfs::format_inode_table_object_name(rank)};
    auto table = read_table(coordinator.get_store(), object, cephfs::decode_inode_table, {});
    table.free_ranges.clear();
    for (const auto& range : free_ranges) table.free_ranges.push_back({range.start, range.length});
    replacements[object.name] = {.data = cephfs::encode_inode_table(table)};
  }

  std::map<cephfs::SnapId, cephfs::SnapInfo> snapshots;
  for (auto cursor = coordinator.open_cursor(plan::kSnapshotsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    snapshots[cursor->get_key()] = cursor->get_record();
  }
  const store::ObjectId object{pool, "", cephfs::kSnapTableObjectName};
  auto table = read_table(coordinator.get_store(), object, cephfs::decode_snap_table, {});
  // The old journal outlives this write, and its events must not be applied to the repaired table again.
  table.version = std::max(table.version, planner::read_table_report(coordinator).replayed_version);
  for (const store::PoolId data_pool : settings.data_pools) {
    table.need_to_purge[static_cast<int32_t>(data_pool)].insert(summary.released_snap_ids.begin(),
                                                                summary.released_snap_ids.end());
  }
  replacements[object.name] = {.data = cephfs::encode_snap_table(
                                   repair_snap_table(table, std::move(snapshots), summary.last_snap_id))};
}

void plan_replacements(engine::TaskContext& context) {
  const auto pool = deserialize<store::PoolId>(context.get_stage_parameters());
  for (const auto& [name, contents] : deserialize<Replacements>(context.get_task_parameters())) {
    const store::ObjectId object{pool, "", name};
    store::ReadResult stored = plan::read_object_start(context.get_store(), object);
    publish::remove_replay_block(object, stored.data);
    const uint64_t key = evidence::get_system_object_key(name);
    plan::make_replacement(
        context.get_store(), object, std::move(stored), contents, [&](plan::ObjectChange&& part) {
          // A journal object has 4 MiB. append_record would keep two more copies of it during a spill.
          const std::string payload = serialize(std::exchange(part, {}));
          context.get_output(std::string_view(publish::kSystemChangesDataset)).append_payload(key, payload);
        });
  }
}

}  // namespace

cephfs::SnapTable repair_snap_table(const cephfs::SnapTable& table,
                                    std::map<cephfs::SnapId, cephfs::SnapInfo> snapshots,
                                    cephfs::SnapId last_snap_id) {
  cephfs::SnapTable repaired = table;
  repaired.snapshots = std::move(snapshots);
  repaired.last_snap = last_snap_id;
  // The journals that would have committed or rolled back these transactions are reset.
  repaired.pending_update.clear();
  repaired.pending_destroy.clear();
  repaired.pending_noop.clear();
  repaired.pending_transactions.clear();
  for (auto& [pool, ids] : repaired.need_to_purge) {
    std::erase_if(ids, [&](cephfs::SnapId id) { return repaired.snapshots.contains(id); });
  }
  std::erase_if(repaired.need_to_purge, [](const auto& entry) { return entry.second.empty(); });
  // The MDS takes the larger of these two as the newest id, and rejects a dentry whose `first` is beyond it.
  if (repaired == table && std::max(table.last_created, table.last_destroyed) == last_snap_id)
    return repaired;
  repaired.last_created = last_snap_id;
  repaired.last_destroyed = last_snap_id;
  ++repaired.version;
  return repaired;
}

void register_system_object_task(engine::TaskRegistry& registry) { registry[kStageName] = plan_replacements; }

void plan_system_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                         const plan::PlanSummary& summary) {
  const evidence::Settings& settings = job.get_parameters().settings;
  Replacements replacements;
  for (auto cursor = coordinator.open_cursor(scan::kSystemObjectsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    if (is_object_of_ranks(cursor->get_payload(), settings.ranks)) {
      replacements.emplace(cursor->get_payload(), std::nullopt);
    }
  }
  for (const cephfs::Rank rank : settings.ranks) reset_rank_logs(replacements, settings.metadata_pool, rank);
  const auto filesystem = job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  if (summary.free_inodes.contains(filesystem.count_registered_ranks())) {  // See recovery/read_only_rank.h.
    replacements[cephfs::format_object_name(cephfs::get_purge_queue_inode(0), 0)] = {
        .data = std::string(cephfs::kReadOnlyPurgeQueueHeader)};
  }
  if (const auto inodes = list_truncated_inodes(coordinator, summary, "plan"); !inodes.empty()) {
    planner::PlanOverlay repaired(coordinator, coordinator.get_store(), &plan::ValueChange::planned);
    for (const cephfs::Rank rank : settings.ranks) {
      for (auto& [name, data] : make_rank_journal(repaired, rank, filesystem, inodes))
        replacements[name] = {.data = std::move(data)};
    }
  }
  repair_tables(replacements, coordinator, settings, summary);

  engine::StageSpec stage{.name = kStageName,
                          .function = kStageName,
                          .progress_label = "plan",
                          .parameters = serialize(settings.metadata_pool)};
  while (!replacements.empty()) {
    Replacements batch;
    while (!replacements.empty() && batch.size() < kObjectsPerTask) {
      batch.insert(replacements.extract(replacements.begin()));
    }
    stage.tasks.push_back(
        {.parameters = serialize(batch), .range = {0, 0}, .description = "object " + batch.begin()->first});
  }
  coordinator.run_stage(stage);
}

void update_root_journal(engine::Coordinator& coordinator, const job::FilesystemWriter& writer) {
  const job::RecoveryJob& job = writer.get_job();
  store::ObjectStore& store = coordinator.get_store();
  const job::ControlObject control(store, job.get_location());
  if (!control.read_control().has_client_writes) return;
  std::vector<TruncatedFile> inodes = list_files_truncated_by_mounts(job);
  std::ranges::move(list_truncated_inodes(coordinator, job.read_plan_summary().value(), "reopen"),
                    std::back_inserter(inodes));
  if (inodes.empty()) return;

  const auto filesystem = job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  const auto replace_object = [&](const store::ObjectId& object,
                                  const std::optional<plan::ObjectContents>& contents) {
    plan::make_replacement(store, object, plan::read_whole_object(store, object), contents,
                           [&](plan::ObjectChange&& part) {
                             publish::write_changes(writer, {&part, 1}, publish::WriteMode::kApply);
                           });
  };
  const auto get_object = [&](uint64_t index) {
    return store::ObjectId{filesystem.metadata_pool, "",
                           cephfs::format_object_name(cephfs::get_journal_inode(0), index)};
  };
  const std::map<std::string, std::string> objects = make_rank_journal(store, 0, filesystem, inodes);
  for (const auto& [name, data] : objects) {
    replace_object({filesystem.metadata_pool, "", name}, plan::ObjectContents{.data = data});
  }
  // Surplus objects are removed from the last one down, so that a repeated call finds the remaining ones.
  uint64_t end_index = objects.size();
  while (store.read_object({get_object(end_index)}).exists) ++end_index;
  while (end_index > objects.size()) replace_object(get_object(--end_index), std::nullopt);
}

}  // namespace nsrebuild::recovery

#include "recovery/replica_selection.h"

#include <set>

#include "cephfs/journal.h"
#include "engine/groups.h"
#include "plan/plan.h"
#include "scan/manifest.h"
#include "scan/scan.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kStageName[] = "select_replicas";
// A log that lacks its last objects can look complete, so this many absent ones next to each are compared.
constexpr uint64_t kAdjacentObjectCount = 8;
// A corrupt header can give a lost range any length. This is 256 GiB.
constexpr uint64_t kMaxLostObjectCount = uint64_t{1} << 16;

struct SelectionParameters {
  store::PoolId metadata_pool = -1;
  std::vector<uint32_t> ranks;
  engine::RangeSet selected_keys;
  NSREBUILD_FIELDS(metadata_pool, ranks, selected_keys)
};

// The journals, purge queues and tables, with the objects that the primary OSDs lack.
class SystemObjects {
 public:
  SystemObjects(engine::DatasetReader& datasets, const std::vector<uint32_t>& ranks) {
    engine::GroupReader(datasets, evidence::kSystemEvidenceDataset, {0, 0})
        .read_group(0, [&](evidence::SystemEvidence&& record) {
          if (const auto* report = std::get_if<evidence::JournalReport>(&record)) add_log(*report);
        });
    for (auto cursor = datasets.open_cursor(scan::kSystemObjectsDataset, {}); cursor->is_valid();
         cursor->advance()) {
      add_listed_object(std::string(cursor->get_payload()));
    }
    for (const cephfs::Rank rank : ranks) {
      names_.insert(cephfs::format_journal_pointer_object_name(rank));
      names_.insert(cephfs::format_inode_table_object_name(rank));
      names_.insert(cephfs::format_session_map_object_name(rank));
    }
    names_.insert(cephfs::kSnapTableObjectName);
  }

  const std::set<std::string>& get_names() const { return names_; }

 private:
  void add_log(const evidence::JournalReport& report) {
    const std::vector<cephfs::InodeNumber> inodes =
        report.is_purge_queue ? std::vector{cephfs::get_purge_queue_inode(report.rank)}
                              : std::vector{cephfs::get_journal_inode(report.rank),
                                            cephfs::get_backup_journal_inode(report.rank)};
    for (const cephfs::InodeNumber inode : inodes) {
      add_log_objects(inode, 0, 0);
      for (const auto& [begin, end] : report.lost_ranges) {
        const uint64_t first = begin / cephfs::kJournalObjectSize;
        add_log_objects(inode, first,
                        std::min(end / cephfs::kJournalObjectSize, first + kMaxLostObjectCount));
      }
    }
  }

  void add_listed_object(const std::string& name) {
    const std::optional<cephfs::ObjectId> id = cephfs::parse_object_name(name);
    if (id) add_log_objects(id->inode, id->index, id->index);
    names_.insert(name);
  }

  void add_log_objects(cephfs::InodeNumber inode, uint64_t first, uint64_t last) {
    for (uint64_t index = first - std::min(first, kAdjacentObjectCount); index <= last + kAdjacentObjectCount;
         ++index) {
      names_.insert(cephfs::format_object_name(inode, index));
    }
  }

  std::set<std::string> names_;
};

void select_objects(engine::TaskContext& context) {
  const auto parameters = deserialize<SelectionParameters>(context.get_stage_parameters());
  const auto add_request = [&](store::PoolId pool, const store::ReplicaRequest& request) {
    const uint64_t key = scan::get_manifest_key(pool, store::compute_position("", request.name));
    if (parameters.selected_keys.contains_range({key, key}))
      context.get_output(kReplicaRequestsDataset).append_record(key, request);
  };
  engine::GroupReader changes(context, plan::kObjectChangesDataset);
  const auto add_change = [&](const plan::ObjectChange& change) {
    const bool is_metadata = change.object.pool == parameters.metadata_pool;
    // A backtrace replaces nothing of value, unless its object seems absent and a replica has the file's
    // data.
    if (change.part_index == 0 && change.object.rados_namespace.empty() &&
        (is_metadata || !change.prior_version))
      add_request(change.object.pool, {change.object.name});
  };
  const auto select_keys = [&](std::span<const uint64_t> keys) {
    if (keys.front() == 0) {
      const SystemObjects system_objects(context, parameters.ranks);
      for (const std::string& name : system_objects.get_names())
        add_request(parameters.metadata_pool, {name});
    }
    for (const uint64_t key : keys) changes.read_group(key, add_change);
  };
  engine::for_each_key_batch(context, {plan::kObjectChangesDataset, evidence::kSystemEvidenceDataset},
                             select_keys);
}

}  // namespace

void register_replica_selection_task(engine::TaskRegistry& registry) {
  registry[kStageName] = select_objects;
}

void select_replica_requests(engine::StageRunner& runner, const evidence::Settings& settings,
                             const engine::RangeSet& selected_keys) {
  if (selected_keys.is_empty()) return;
  runner.run_stage(
      {.name = kStageName,
       .function = kStageName,
       .progress_label = "plan",
       .parameters = serialize(SelectionParameters{settings.metadata_pool, settings.ranks, selected_keys}),
       .inputs = {std::string(plan::kObjectChangesDataset), std::string(evidence::kSystemEvidenceDataset)},
       .side_inputs = {scan::kSystemObjectsDataset},
       .record_cost_us = 2});
}

}  // namespace nsrebuild::recovery

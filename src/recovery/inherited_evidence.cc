#include "recovery/inherited_evidence.h"

#include <fmt/format.h>

#include <set>

#include "job/own_writes.h"
#include "mount/node.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"
#include "publish/commit_table.h"
#include "publish/move_log.h"
#include "scan/evidence_writer.h"
#include "scan/plausibility.h"
#include "scan/pool_state.h"
#include "store/omap_paging.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using merge::InheritedDentry;

// The parameter of each stage is the metadata pool.
constexpr char kMovesStage[] = "scan_unfinished_moves";
constexpr char kOrphansStage[] = "scan_mount_orphans";
constexpr char kNamesStage[] = "scan_mount_names";
// Its parameters are ModificationSearch. It is followed by the job's number, and also names its output.
constexpr char kSearchStage[] = "find_mount_directories";
constexpr size_t kDirectoriesPerTask = 1024;
constexpr size_t kNamesPerRead = 1024;

void write_inherited_dentry(engine::TaskContext& context, InodeNumber inode, const InheritedDentry& record) {
  scan::EvidenceWriter writer(context.get_output(merge::kEvidenceDataset));
  writer.write_record(inode, record);
  if (!cephfs::is_stray_directory(record.parent))
    writer.write_record(record.parent, merge::ParentReference{});
}

// A remote dentry that only a journal has must be newer than its dirfrag.
uint64_t read_next_fnode_version(store::ObjectReader& reader, store::PoolId pool, const publish::Move& move) {
  uint64_t version = 0;
  for (const publish::DentryPosition& position : {move.source.value(), move.target}) {
    const store::ReadResult stored =
        reader.read_object({.object = planner::get_dirfrag_object(pool, {position.directory, position.frag}),
                            .omap_header = true});
    if (const auto fnode = scan::try_decode_fnode(stored.omap_header))
      version = std::max(version, fnode->version);
  }
  return version + 1;
}

struct MoveLogTask {
  uint64_t job_number = 0;
  store::ObjectId shard;
  // Empty unless an MDS may have served clients since the job. Those have then seen each move to a committed
  // directory, so its dentry is outdated, and its absence is a later deletion or loss.
  std::vector<job::CommitBand> served_bands;
  NSREBUILD_FIELDS(job_number, shard, served_bands)
};

void scan_unfinished_moves(engine::TaskContext& context) {
  const auto task = deserialize<MoveLogTask>(context.get_task_parameters());
  const auto pool = deserialize<store::PoolId>(context.get_stage_parameters());
  const auto inherit_move = [&](const publish::Move& move) {
    const cephfs::DentryKey key = cephfs::parse_dentry_key(move.target.omap_key).value();
    const cephfs::Dentry dentry = cephfs::decode_dentry(move.planned_dentry);
    const InodeNumber inode = dentry.get_inode_number();
    if (!key.is_head()) {
      scan::EvidenceWriter writer(context.get_output(merge::kEvidenceDataset));
      writer.write_record(move.target.directory, merge::JournalSnapshotDentry{std::string(key.name), key.last,
                                                                              0, move.planned_dentry});
      if (dentry.is_primary()) writer.write_record(inode, merge::SnapshotReference{});
    } else if (inode != 0) {
      const bool is_lost = publish::is_lost_without_backtrace(move);
      // A tied source that remains is no newer copy.
      const uint64_t outdating_version = move.source_version + (move.tied_sources.empty() ? 0 : 1);
      write_inherited_dentry(
          context, inode,
          {.kind = InheritedDentry::kMoved,
           .parent = move.target.directory,
           .name = std::string(key.name),
           .version = dentry.is_primary() ? dentry.store.inode.version
                                          : read_next_fnode_version(context.get_store(), pool, move),
           .source_version = is_lost ? dentry.store.inode.version : outdating_version,
           .proves_existence = is_lost || (move.source && move.lacks_backtrace),
           .encoded_dentry = move.planned_dentry,
           .job_number = task.job_number});
    }
  };
  const publish::CommitTable commits(context.get_store(), {task.shard.pool, task.shard.rados_namespace});
  publish::for_each_unfinished_move(context.get_store(), pool, task.shard, [&](const publish::Move& move) {
    if (!commits.is_committed(task.served_bands, move.target.directory)) inherit_move(move);
  });
}

// The task's parameters are orphan directories. Each orphan gets the location that reopening gives it.
void scan_mount_orphans(engine::TaskContext& context) {
  for (const auto& object : deserialize<std::vector<store::ObjectId>>(context.get_task_parameters())) {
    store::for_each_omap_entry(context.get_store(), object, "", [&](const std::string&, std::string& value) {
      cephfs::Dentry dentry;
      if (!scan::try_decode_dentry(value, cephfs::kHeadSnapId, dentry) || !dentry.is_primary()) return;
      const cephfs::Inode& inode = dentry.store.inode;
      write_inherited_dentry(context, inode.number,
                             {.kind = InheritedDentry::kUnlinkedByMount,
                              .parent = mount::get_orphan_stray_directory(inode.number),
                              .name = cephfs::format_stray_dentry_name(inode.number),
                              .version = inode.version,
                              .source_version = inode.version,
                              .encoded_dentry = std::move(value)});
    });
  }
}

// A mount continues from a dirfrag's stored version, which may be lower than that of an earlier unlink in a
// journal. The mount wrote only to repaired directories, so such an unlink does not apply to their dentries.
class MountNameScanner {
 public:
  explicit MountNameScanner(engine::TaskContext& context)
      : context_(context), pool_(deserialize<store::PoolId>(context.get_stage_parameters())) {}

  // The task's parameters are the keys of directories that a mount has modified.
  void scan_directories() {
    static_assert(merge::get_evidence_tag<merge::FragmentSummary>() <
                  merge::get_evidence_tag<merge::JournalNull>());
    const auto keys = deserialize<std::vector<uint64_t>>(context_.get_task_parameters());
    context_.open_table(merge::kEvidenceDataset)
        ->lookup_keys(keys, [&](uint64_t key, std::string_view payload) {
          if (merge::get_key_inode(key) != directory_) {
            flush_names();
            frags_.clear();
            directory_ = merge::get_key_inode(key);
          }
          const auto tag = static_cast<uint8_t>(payload.front());
          if (tag == merge::get_evidence_tag<merge::FragmentSummary>()) {
            frags_.push_back(deserialize<merge::FragmentSummary>(payload.substr(1)).frag);
          } else if (tag == merge::get_evidence_tag<merge::JournalNull>()) {
            const auto null_dentry = deserialize<merge::JournalNull>(payload.substr(1));
            uint64_t& version = null_versions_[cephfs::format_dentry_key(null_dentry.name)];
            version = std::max(version, null_dentry.version);
            if (null_versions_.size() == kNamesPerRead) flush_names();
          }
        });
    flush_names();
  }

 private:
  void flush_names() {
    if (null_versions_.empty()) return;
    store::ReadRequest request;
    for (const auto& [omap_key, version] : null_versions_) request.omap_keys.push_back(omap_key);
    for (const cephfs::Frag frag : frags_) {
      request.object = planner::get_dirfrag_object(pool_, {directory_, frag});
      for (const auto& [omap_key, value] : context_.get_store().read_object(request).omap) {
        const uint64_t null_version = null_versions_.at(omap_key);
        cephfs::Dentry dentry;
        if (!scan::try_decode_dentry(value, cephfs::kHeadSnapId, dentry) || dentry.get_inode_number() == 0)
          continue;
        if (dentry.is_primary() && dentry.store.inode.version >= null_version) continue;
        write_inherited_dentry(context_, dentry.get_inode_number(),
                               {.kind = InheritedDentry::kLinkedByMount,
                                .parent = directory_,
                                .name = std::string(cephfs::parse_dentry_key(omap_key).value().name),
                                .version = null_version,
                                .encoded_dentry = value});
      }
    }
    null_versions_.clear();
  }

  engine::TaskContext& context_;
  store::PoolId pool_;
  InodeNumber directory_ = 0;
  std::vector<cephfs::Frag> frags_;
  std::map<std::string, uint64_t> null_versions_;  // By omap key.
};

struct ModificationSearch {
  std::string output_dataset;
  store::PoolId metadata_pool = -1;
  scan::PoolBaseline baseline;
  NSREBUILD_FIELDS(output_dataset, metadata_pool, baseline)
};

// Outputs the key of each directory with a journaled unlink whose dirfrag a mount has written since the
// baseline.
void find_mount_directories(engine::TaskContext& context) {
  const auto search = deserialize<ModificationSearch>(context.get_stage_parameters());
  for (auto cursor = context.open_cursor(merge::kEvidenceDataset, context.get_range()); cursor->is_valid();) {
    const uint64_t key = cursor->get_key();
    std::vector<cephfs::Frag> frags;
    bool has_unlink = false;
    for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
      const auto tag = static_cast<uint8_t>(cursor->get_payload().front());
      has_unlink |= tag == merge::get_evidence_tag<merge::JournalNull>();
      if (tag == merge::get_evidence_tag<merge::FragmentSummary>())
        frags.push_back(deserialize<merge::FragmentSummary>(cursor->get_payload().substr(1)).frag);
    }
    const auto is_modified = [&](cephfs::Frag frag) {
      const store::ObjectId object =
          planner::get_dirfrag_object(search.metadata_pool, {merge::get_key_inode(key), frag});
      const store::ReadResult result =
          context.get_store().read_object({.object = object, .truncate_sequence = true});
      return result.exists && job::has_own_mtime(result.mtime_ns) &&
             scan::is_written_since(search.baseline, object, result);
    };
    if (has_unlink && std::ranges::any_of(frags, is_modified))
      context.get_output(search.output_dataset).append_payload(key, "");
  }
}

// Replaces the list that was lost with the control object of `job`. No mount writes before the baseline is
// stored.
void search_modified_directories(engine::StageRunner& runner, const job::RecoveryJob& job,
                                 std::set<uint64_t>& directory_keys) {
  const std::optional<std::string> baseline = job.get_engine_job().get_value(job::kScanBaselineValue);
  if (!baseline) return;
  const std::string name = fmt::format("{}.{}", kSearchStage, job.get_number());
  runner.run_stage(
      {.name = name,
       .function = kSearchStage,
       .phase = "scan",
       .parameters = serialize(ModificationSearch{name, job.get_parameters().settings.metadata_pool,
                                                  deserialize<scan::PoolBaseline>(*baseline)}),
       .inputs = {std::string(merge::kEvidenceDataset)}});
  for (auto cursor = runner.open_cursor(name, {}); cursor->is_valid(); cursor->advance())
    directory_keys.insert(cursor->get_key());
}

void add_orphan_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  constexpr uint32_t kObjectsPerTask = 16;
  static_assert(mount::kOrphanDirectoryCount % kObjectsPerTask == 0);
  std::vector<store::ObjectId> objects;
  for (uint32_t index = 0; index < mount::kOrphanDirectoryCount; ++index) {
    objects.push_back(
        mount::get_orphan_directory_object(job.get_location(), mount::kFirstOrphanDirectory + index));
    if (objects.size() < kObjectsPerTask) continue;
    tasks.push_back(
        {serialize(std::exchange(objects, {})), {0, 0}, "", fmt::format("job {}", job.get_number())});
  }
}

std::vector<engine::TaskSpec> make_name_tasks(const std::set<uint64_t>& directory_keys) {
  std::vector<engine::TaskSpec> tasks;
  std::vector<uint64_t> batch;
  for (const uint64_t key : directory_keys) {
    batch.push_back(key);
    if (batch.size() == kDirectoriesPerTask || key == *directory_keys.rbegin())
      tasks.push_back({serialize(std::exchange(batch, {})), {0, 0}, "", "directories that a mount modified"});
  }
  return tasks;
}

}  // namespace

std::vector<job::RecoveryJob> list_required_predecessors(const job::RecoveryJob& job) {
  std::vector<job::RecoveryJob> predecessors;
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    const std::optional<job::RecoveryJob> predecessor =
        job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
    if (!predecessor) continue;
    const job::Control control = predecessor->get_control_object().read_control();
    if (control.has_ended_incident()) break;
    if (control.may_hold_evidence()) predecessors.push_back(*predecessor);
  }
  return predecessors;
}

bool ignores_predecessors(const job::RecoveryJob& job) {
  return job.get_parameters().format_version == 1 && !list_required_predecessors(job).empty();
}

void register_inherited_evidence_tasks(engine::TaskRegistry& registry) {
  registry[kMovesStage] = scan_unfinished_moves;
  registry[kSearchStage] = find_mount_directories;
  registry[kOrphansStage] = scan_mount_orphans;
  registry[kNamesStage] = [](engine::TaskContext& context) { MountNameScanner(context).scan_directories(); };
}

void scan_predecessors(engine::StageRunner& runner, const job::RecoveryJob& job) {
  engine::StageSpec moves{.name = kMovesStage};
  engine::StageSpec orphans{.name = kOrphansStage};
  std::set<uint64_t> directory_keys;
  for (const job::RecoveryJob& predecessor : list_required_predecessors(job)) {
    std::vector<job::CommitBand> served_bands;
    if (predecessor.has_mds_run(
            job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name)))
      served_bands = predecessor.get_control_object().read_control().commit_bands;
    for (const store::ObjectId& shard : publish::list_move_log_shards(predecessor)) {
      const MoveLogTask task{predecessor.get_number(), shard, served_bands};
      moves.tasks.push_back({serialize(task), {0, 0}, "", fmt::format("job {}", task.job_number)});
    }
    bool has_orphans = false;
    for (const InodeNumber directory : mount::read_modified_directories(
             job.get_backend().store, predecessor.get_control_object().get_object_id(), has_orphans)) {
      directory_keys.insert(merge::get_inode_key(directory));
    }
    const bool is_list_lost = predecessor.get_control_object().read_control().is_recreated;
    if (is_list_lost) search_modified_directories(runner, predecessor, directory_keys);
    if (has_orphans || is_list_lost) add_orphan_tasks(predecessor, orphans.tasks);
  }
  engine::StageSpec names{.name = kNamesStage,
                          .side_inputs = {std::string(merge::kEvidenceDataset)},
                          .tasks = make_name_tasks(directory_keys)};
  for (engine::StageSpec* stage : {&names, &moves, &orphans}) {
    stage->function = stage->name;
    stage->phase = "scan";
    stage->parameters = serialize(job.get_parameters().settings.metadata_pool);
    if (!stage->tasks.empty()) runner.run_stage(*stage);
  }
}

}  // namespace nsrebuild::recovery

#include "recovery/inherited/mount_changes.h"

#include <fmt/format.h>

#include <map>

#include "evidence/plausibility.h"
#include "job/own_writes.h"
#include "mount/node.h"
#include "mount/orphan_copy.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "scan/pool_state.h"
#include "store/omap_paging.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

// Its parameters are ModificationSearch. It is followed by the job's number, and also names its output.
constexpr char kSearchStage[] = "find_mount_directories";
constexpr size_t kDirectoriesPerTask = 1024;
constexpr size_t kNamesPerRead = 1024;

// The orphan gets the location that reopening gives it. If `value` is corrupt, `key` still names the inode.
void inherit_orphan(engine::TaskContext& context, const std::string& key, const std::string& value) {
  const std::optional<cephfs::Dentry> dentry = mount::try_decode_orphan(value);
  const InodeNumber inode = dentry ? dentry->store.inode.number : std::strtoull(key.c_str(), nullptr, 16);
  InheritedDentry record{.kind = InheritedDentry::kUnlinkedByMount,
                         .parent = mount::get_orphan_stray_directory(inode),
                         .name = cephfs::format_stray_dentry_name(inode)};
  if (dentry) {
    record.version = record.source_version = dentry->store.inode.version;
    record.encoded_dentry = cephfs::encode_dentry(*dentry);
  } else if (key != cephfs::format_dentry_key(record.name)) {
    return;
  }
  write_inherited_dentry(context, inode, record);
}

// A mount continues from a dirfrag's stored version, which may be lower than that of an earlier unlink in a
// journal. The mount wrote only to repaired directories, so such an unlink does not apply to their dentries.
class MountNameScanner {
 public:
  explicit MountNameScanner(engine::TaskContext& context)
      : context_(context), pool_(deserialize<store::PoolId>(context.get_stage_parameters())) {}

  // The task's parameters are the keys of directories that a mount has modified.
  void scan_directories() {
    static_assert(evidence::get_evidence_tag<evidence::FragmentSummary>() <
                  evidence::get_evidence_tag<evidence::JournalNull>());
    const auto keys = deserialize<std::vector<uint64_t>>(context_.get_task_parameters());
    context_.open_table(evidence::kEvidenceDataset)
        ->lookup_keys(keys, [&](uint64_t key, std::string_view payload) {
          if (evidence::get_key_inode(key) != directory_) {
            flush_names();
            frags_.clear();
            directory_ = evidence::get_key_inode(key);
          }
          const auto tag = static_cast<uint8_t>(payload.front());
          if (tag == evidence::get_evidence_tag<evidence::FragmentSummary>()) {
            frags_.push_back(deserialize<evidence::FragmentSummary>(payload.substr(1)).frag);
          } else if (tag == evidence::get_evidence_tag<evidence::JournalNull>()) {
            const auto null_dentry = deserialize<evidence::JournalNull>(payload.substr(1));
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
        if (!evidence::try_decode_dentry(value, cephfs::kHeadSnapId, dentry) ||
            dentry.get_inode_number() == 0)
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
  scan::PoolBaseline baseline;  // It has no states if it is lost.
  NSREBUILD_FIELDS(output_dataset, metadata_pool, baseline)
};

// Outputs the key of each directory with a journaled unlink whose dirfrag a mount has written since the
// baseline.
void find_mount_directories(engine::TaskContext& context) {
  const auto search = deserialize<ModificationSearch>(context.get_stage_parameters());
  for (auto cursor = context.open_cursor(evidence::kEvidenceDataset, context.get_range());
       cursor->is_valid();) {
    const uint64_t key = cursor->get_key();
    std::vector<cephfs::Frag> frags;
    bool has_unlink = false;
    for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
      const auto tag = static_cast<uint8_t>(cursor->get_payload().front());
      has_unlink |= tag == evidence::get_evidence_tag<evidence::JournalNull>();
      if (tag == evidence::get_evidence_tag<evidence::FragmentSummary>())
        frags.push_back(deserialize<evidence::FragmentSummary>(cursor->get_payload().substr(1)).frag);
    }
    const auto is_modified = [&](cephfs::Frag frag) {
      const store::ObjectId object =
          planner::get_dirfrag_object(search.metadata_pool, {evidence::get_key_inode(key), frag});
      const store::ReadResult result =
          context.get_store().read_object({.object = object, .truncate_sequence = true, .omap_header = true});
      if (!result.exists || !job::has_own_mtime(result.mtime_ns)) return false;
      if (!search.baseline.states.empty()) return scan::is_written_since(search.baseline, object, result);
      // Reopening has accounted for the writes of an earlier incident's mount.
      const std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(result.omap_header);
      return fnode && fnode->fragstat != fnode->accounted_fragstat;
    };
    if (has_unlink && std::ranges::any_of(frags, is_modified))
      context.get_output(search.output_dataset).append_payload(key, "");
  }
}

// Replaces the list that was lost with the control object of `job`. The baseline is lost with its job object.
void search_modified_directories(engine::StageRunner& runner, const job::RecoveryJob& job,
                                 std::set<uint64_t>& directory_keys) {
  const std::optional<std::string> baseline = job.get_engine_job().get_value(job::kScanBaselineValue);
  const std::string name = fmt::format("{}.{}", kSearchStage, job.get_number());
  runner.run_stage({.name = name,
                    .function = kSearchStage,
                    .progress_label = "scan",
                    .parameters = serialize(ModificationSearch{
                        name, job.get_parameters().settings.metadata_pool,
                        baseline ? deserialize<scan::PoolBaseline>(*baseline) : scan::PoolBaseline{}}),
                    .inputs = {std::string(evidence::kEvidenceDataset)}});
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
    tasks.push_back(make_predecessor_task(job.get_number(), serialize(std::exchange(objects, {}))));
  }
}

}  // namespace

void register_mount_search_task(engine::TaskRegistry& registry) {
  registry[kSearchStage] = find_mount_directories;
}

void collect_mount_changes(engine::StageRunner& runner, const job::RecoveryJob& job,
                           std::set<uint64_t>& directory_keys, std::vector<engine::TaskSpec>& orphan_tasks) {
  bool has_orphans = false;
  for (const InodeNumber directory : mount::read_modified_directories(
           job.get_backend().store, job.get_control_object().get_object_id(), has_orphans)) {
    directory_keys.insert(evidence::get_inode_key(directory));
  }
  const bool is_list_lost = job.get_control_object().read_control().is_recreated;
  if (is_list_lost) search_modified_directories(runner, job, directory_keys);
  if (has_orphans || is_list_lost) add_orphan_tasks(job, orphan_tasks);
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

// The task's parameters are orphan directories.
void scan_mount_orphans(engine::TaskContext& context) {
  for (const auto& object : deserialize<std::vector<store::ObjectId>>(context.get_task_parameters())) {
    store::for_each_omap_entry(
        context.get_store(), object, "",
        [&](const std::string& key, const std::string& value) { inherit_orphan(context, key, value); });
  }
}

void scan_mount_names(engine::TaskContext& context) { MountNameScanner(context).scan_directories(); }

}  // namespace nsrebuild::recovery

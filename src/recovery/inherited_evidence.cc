#include "recovery/inherited_evidence.h"

#include <dirent.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "cephfs/backtrace.h"
#include "evidence/plain_file.h"
#include "evidence/plausibility.h"
#include "job/own_writes.h"
#include "mount/node.h"
#include "mount/orphan_copy.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"
#include "planner/object_writers.h"
#include "publish/commit_table.h"
#include "publish/move_log.h"
#include "publish/object_lock.h"
#include "publish/write_intent.h"
#include "rules/attributes.h"
#include "rules/dentry_builder.h"
#include "rules/location/inherited_dentries.h"
#include "scan/diverged_journal.h"
#include "scan/evidence_writer.h"
#include "scan/pool_state.h"
#include "store/omap_paging.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

// The parameter of each stage is the metadata pool.
constexpr char kMovesStage[] = "scan_unfinished_moves";
constexpr char kOrphansStage[] = "scan_mount_orphans";
constexpr char kNamesStage[] = "scan_mount_names";
constexpr char kOwnersStage[] = "scan_inferred_owners";
constexpr char kPurgesStage[] = "scan_purged_files";
// Its parameters are ModificationSearch. It is followed by the job's number, and also names its output.
constexpr char kSearchStage[] = "find_mount_directories";
// The parameter of its task is the number of the earlier job, or 0.
constexpr char kWritersStage[] = "copy_writer_datasets";
constexpr size_t kDirectoriesPerTask = 1024;
constexpr size_t kNamesPerRead = 1024;
constexpr uint64_t kKeysPerTask = uint64_t{1} << 58;

void write_inherited_dentry(engine::TaskContext& context, InodeNumber inode, const InheritedDentry& record) {
  scan::EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
  writer.write_record(inode, record);
  if (!cephfs::is_stray_directory(record.parent))
    writer.write_record(record.parent, evidence::ParentReference{});
}

class EarlierPlan {
 public:
  EarlierPlan(const job::RecoveryJob& job, uint64_t job_number) : job_(job), job_number_(job_number) {}

  engine::JobLocation get_location() const { return job_.get_counter().get_job_location(job_number_); }

  const std::vector<publish::Subtree>& get_write_intents() {
    if (!write_intents_) write_intents_ = publish::read_write_intents(job_.get_store(), get_location());
    return *write_intents_;
  }

  // Calls `consume` for each readable record in `range`. Damage to its plan is a reason for replacing a job.
  template <class Record>
  void read_records(std::string_view dataset, engine::KeyRange range,
                    const std::function<void(const Record&)>& consume) {
    read_payloads(dataset, range, [&](std::string_view payload) { consume(deserialize<Record>(payload)); });
  }

  // Returns whether all of `range` was readable.
  bool read_payloads(std::string_view dataset, engine::KeyRange range,
                     const std::function<void(std::string_view)>& consume) {
    return read_entries(dataset, range, [&](uint64_t, std::string_view payload) { consume(payload); });
  }

  // Like read_payloads, but `consume` also receives the key.
  bool read_entries(std::string_view dataset, engine::KeyRange range,
                    const std::function<void(uint64_t, std::string_view)>& consume) {
    try {
      if (!datasets_) {
        const auto earlier =
            job::RecoveryJob::find_by_number(job_.get_backend(), job_.get_counter(), job_number_);
        if (!earlier) return false;
        datasets_ = earlier->get_engine_job().open_datasets();
      }
      for (auto cursor = datasets_->open_cursor(dataset, range); cursor->is_valid(); cursor->advance())
        consume(cursor->get_key(), cursor->get_payload());
      return true;
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      if (!std::exchange(has_warned_, true))
        spdlog::warn("part of the plan of job {} is unreadable: {}", job_number_, error.what());
      return false;
    }
  }

 private:
  const job::RecoveryJob& job_;
  uint64_t job_number_;
  std::unique_ptr<engine::DatasetReader> datasets_;
  std::optional<std::vector<publish::Subtree>> write_intents_;
  bool has_warned_ = false;
};

// A remote dentry that only a journal has must be newer than its dirfrag.
uint64_t read_next_fnode_version(store::ObjectReader& reader, store::PoolId pool, const publish::Move& move) {
  uint64_t version = 0;
  for (const publish::DentryPosition& position : {move.source.value(), move.target}) {
    const store::ReadResult stored =
        reader.read_object({.object = planner::get_dirfrag_object(pool, {position.directory, position.frag}),
                            .omap_header = true});
    if (const auto fnode = evidence::try_decode_fnode(stored.omap_header))
      version = std::max(version, fnode->version);
  }
  return version + 1;
}

// A later job whose writes an MDS may have served. It has no move of its own for a dentry that it inherited.
struct ServedSuccessor {
  uint64_t job_number = 0;
  std::vector<job::CommitBand> commit_bands;
  NSREBUILD_FIELDS(job_number, commit_bands)
};

struct MoveLogTask {
  uint64_t job_number = 0;
  store::ObjectId shard;
  // Empty unless an MDS may have served clients since the job. Those have then seen each move to a committed
  // directory, so its dentry is outdated, and its absence is a later deletion or loss.
  std::vector<job::CommitBand> served_bands;
  bool has_mds_run = false;
  std::vector<uint64_t> current_successors;  // The numbers of the later jobs since which no MDS has run.
  std::vector<ServedSuccessor> served_successors;
  NSREBUILD_FIELDS(job_number, shard, served_bands, has_mds_run, current_successors, served_successors)
};

// Whether `plan` has a readable evidence record of `inode` for which `is_match` holds.
template <class Record>
bool has_evidence(EarlierPlan& plan, InodeNumber inode, const std::function<bool(const Record&)>& is_match) {
  const uint64_t key = evidence::get_inode_key(inode);
  bool is_found = false;
  plan.read_payloads(evidence::kEvidenceDataset, {key, key}, [&](std::string_view payload) {
    evidence::expand_payload(inode, payload, [&](evidence::Evidence&& evidence) {
      const auto* record = std::get_if<Record>(&evidence);
      is_found |= record != nullptr && is_match(*record);
    });
  });
  return is_found;
}

// Whether the job of `plan` has inherited `record` with the same attributes.
bool has_inherited_dentry(EarlierPlan& plan, InodeNumber inode, const InheritedDentry& record) {
  return has_evidence<InheritedDentry>(plan, inode, [&](const InheritedDentry& inherited) {
    return inherited.job_number == record.job_number && inherited.encoded_dentry == record.encoded_dentry &&
           !inherited.has_lost_ownership;
  });
}

// Whether a publisher or a mount may have applied the planned change to the dirfrag of `position`.
bool may_be_written(store::ObjectReader& reader, store::PoolId pool, EarlierPlan& plan,
                    const publish::DentryPosition& position) {
  std::string path = "/";
  const uint64_t key = evidence::get_inode_key(position.directory);
  plan.read_records<plan::PlannedDirectory>(plan::kPlannedDirectoriesDataset, {key, key},
                                            [&](const auto& directory) { path = directory.path; });
  if (publish::has_write_intent(plan.get_write_intents(), path)) return true;
  const plan::ObjectChange change{.object =
                                      planner::get_dirfrag_object(pool, {position.directory, position.frag})};
  return publish::read_object_claims(reader, plan.get_location(), std::array{&change}).front();
}

// Whether no MDS has written the dirfrag of `position` since `plan` was made. An MDS sets the mtime and
// raises the fnode's version. A publisher keeps the mtime.
bool is_dirfrag_as_planned(store::ObjectReader& reader, store::PoolId pool, EarlierPlan& plan,
                           const publish::DentryPosition& position) {
  const store::ObjectId object = planner::get_dirfrag_object(pool, {position.directory, position.frag});
  const store::ReadResult stored = reader.read_object({.object = object, .omap_header = true});
  const uint64_t key = evidence::get_object_key(position.directory, position.frag.value);
  bool is_as_planned = false;
  plan.read_records<plan::ObjectChange>(plan::kObjectChangesDataset, {key, key}, [&](const auto& change) {
    if (change.object != object) return;
    const std::optional<plan::ValueChange>& header = change.omap_header;
    const bool has_known_header =
        header && (header->prior == stored.omap_header || header->planned == stored.omap_header);
    is_as_planned |= stored.exists ? has_known_header || stored.mtime_ns == change.prior_mtime_ns
                                   : !change.prior_version || change.removes_object;
  });
  const std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(stored.omap_header);
  if (is_as_planned || !fnode) return is_as_planned;
  // The plan has the header only if it changes it.
  const uint64_t directory_key = evidence::get_inode_key(position.directory);
  plan.read_records<evidence::Evidence>(
      evidence::kEvidenceDataset, {directory_key, directory_key}, [&](const auto& record) {
        const auto* scanned = std::get_if<evidence::FragmentSummary>(&record);
        is_as_planned |= scanned != nullptr && scanned->frag == position.frag && scanned->fnode &&
                         scanned->fnode->version == fnode->version;
      });
  return is_as_planned;
}

// Returns where a successor's `plan` has the dentry of `move`, or nullopt if that is unreadable. A primary
// dentry that lost its name is where its planned backtrace says.
std::optional<publish::DentryPosition> find_planned_position(EarlierPlan& plan, const publish::Move& move) {
  const cephfs::Dentry dentry = cephfs::decode_dentry(move.planned_dentry);
  if (!dentry.is_primary()) return move.target;
  const InodeNumber inode = dentry.store.inode.number;
  const uint64_t key = evidence::get_object_key(inode, 0);
  std::vector<cephfs::Backpointer> links;
  const bool is_readable = plan.read_payloads(plan::kObjectChangesDataset, {key, key}, [&](auto payload) {
    const auto change = deserialize<plan::ObjectChange>(payload);
    const auto backtrace = change.xattrs.find(cephfs::kBacktraceXattr);
    if (change.inode == inode && backtrace != change.xattrs.end() && backtrace->second.planned)
      links = cephfs::decode_backtrace(*backtrace->second.planned).ancestors;
  });
  if (!is_readable) return std::nullopt;
  if (links.empty() || links.front().parent == move.target.directory) return move.target;
  const cephfs::Backpointer& link = links.front();
  publish::DentryPosition position{link.parent, {}, cephfs::format_dentry_key(link.name)};
  const uint64_t parent_key = evidence::get_inode_key(link.parent);
  plan.read_records<plan::PlannedDirectory>(
      plan::kPlannedDirectoriesDataset, {parent_key, parent_key}, [&](const auto& directory) {
        position.frag =
            directory.frag_tree.find_leaf(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, link.name));
      });
  return position;
}

void scan_unfinished_moves(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<MoveLogTask>(context.get_task_parameters());
  const auto pool = deserialize<store::PoolId>(context.get_stage_parameters());
  const publish::CommitTable commits(context.get_store(), {task.shard.pool, task.shard.rados_namespace});
  EarlierPlan plan(job, task.job_number);
  std::map<std::pair<InodeNumber, cephfs::Frag>, bool> planned_dirfrags;
  const auto is_as_planned = [&](const publish::DentryPosition& position) {
    const auto [entry, is_new] = planned_dirfrags.try_emplace({position.directory, position.frag});
    if (is_new) entry->second = is_dirfrag_as_planned(context.get_store(), pool, plan, position);
    return entry->second;
  };
  std::map<uint64_t, EarlierPlan> later_plans;
  const auto get_later_plan = [&](uint64_t number) -> EarlierPlan& {
    return later_plans.try_emplace(number, job, number).first->second;
  };
  const auto may_be_served = [&](const publish::Move& move) {
    return may_be_written(context.get_store(), pool, plan, move.target) ||
           std::ranges::any_of(task.served_successors, [&](const ServedSuccessor& successor) {
             EarlierPlan& later_plan = get_later_plan(successor.job_number);
             return may_be_written(context.get_store(), pool, later_plan,
                                   find_planned_position(later_plan, move).value_or(move.target));
           });
  };
  // A client's chmod is lost with the dentry through which an MDS has served the inode. Replay restores a
  // journaled dentry, whatever the job has written.
  const auto may_be_outdated = [&](InodeNumber inode, const publish::Move& move) {
    if (!task.has_mds_run || !move.source) return false;
    if (!commits.is_committed(task.served_bands, move.source->directory) ||
        has_evidence<evidence::JournalPrimary>(plan, inode, [](const auto& /*record*/) { return true; }))
      return !is_as_planned(*move.source) || !is_as_planned(move.target);
    return !is_as_planned(move.target) && may_be_served(move);
  };
  // A successor may have compared the dirfrags with `plan` before that was lost.
  const auto is_confirmed = [&](InodeNumber inode, const InheritedDentry& record) {
    return std::ranges::any_of(task.current_successors, [&](uint64_t number) {
      return has_inherited_dentry(get_later_plan(number), inode, record);
    });
  };
  const auto is_committed_by_successor = [&](InodeNumber inode, const publish::Move& move) {
    return std::ranges::any_of(task.served_successors, [&](const ServedSuccessor& successor) {
      EarlierPlan& later_plan = get_later_plan(successor.job_number);
      const auto position = find_planned_position(later_plan, move);
      return position &&
             publish::CommitTable(context.get_store(), later_plan.get_location())
                 .is_committed(successor.commit_bands, position->directory) &&
             has_evidence<InheritedDentry>(later_plan, inode, [&](const InheritedDentry& inherited) {
               return inherited.job_number == task.job_number && inherited.parent == move.target.directory;
             });
    });
  };
  const auto inherit_move = [&](const publish::Move& move) {
    const cephfs::DentryKey key = cephfs::parse_dentry_key(move.target.omap_key).value();
    const cephfs::Dentry dentry = cephfs::decode_dentry(move.planned_dentry);
    const InodeNumber inode = dentry.get_inode_number();
    if (!key.is_head()) {
      scan::EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
      writer.write_record(
          move.target.directory,
          evidence::JournalSnapshotDentry{std::string(key.name), key.last, 0, move.planned_dentry});
      if (dentry.is_primary()) writer.write_record(inode, evidence::SnapshotReference{});
    } else if (inode != 0 && !is_committed_by_successor(inode, move)) {
      const bool is_lost = publish::is_lost_without_backtrace(move);
      // A tied source that remains is no newer copy.
      const uint64_t outdating_version = move.source_version + (move.tied_sources.empty() ? 0 : 1);
      InheritedDentry record{.kind = InheritedDentry::kMoved,
                             .parent = move.target.directory,
                             .name = std::string(key.name),
                             .version = dentry.is_primary()
                                            ? dentry.store.inode.version
                                            : read_next_fnode_version(context.get_store(), pool, move),
                             .source_version = is_lost ? dentry.store.inode.version : outdating_version,
                             .proves_existence = is_lost || (move.source && move.lacks_backtrace),
                             .encoded_dentry = move.planned_dentry,
                             .job_number = task.job_number};
      if (dentry.is_primary() && may_be_outdated(inode, move) && !is_confirmed(inode, record)) {
        rules::restrict_to_root(record.encoded_dentry);
        record.has_lost_ownership = true;
      }
      write_inherited_dentry(context, inode, record);
    }
  };
  publish::for_each_unfinished_move(context.get_store(), pool, task.shard, [&](const publish::Move& move) {
    if (!commits.is_committed(task.served_bands, move.target.directory)) inherit_move(move);
  });
}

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

// The task's parameters are orphan directories.
void scan_mount_orphans(engine::TaskContext& context) {
  for (const auto& object : deserialize<std::vector<store::ObjectId>>(context.get_task_parameters())) {
    store::for_each_omap_entry(
        context.get_store(), object, "",
        [&](const std::string& key, const std::string& value) { inherit_orphan(context, key, value); });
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

void add_payload(std::string_view payload, evidence::InodeEvidence& evidence) {
  evidence::expand_payload(evidence.inode, payload,
                           [&](evidence::Evidence&& record) { evidence.add_record(std::move(record)); });
}

evidence::InodeEvidence read_inode_evidence(engine::Table& table, InodeNumber inode) {
  evidence::InodeEvidence evidence;
  evidence.reset(inode);
  const uint64_t key = evidence::get_inode_key(inode);
  table.lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) { add_payload(payload, evidence); });
  return evidence;
}

struct PurgeTask {
  uint64_t job_number = 0;
  uint64_t first_key = 0;
  bool has_mds_run = false;
  NSREBUILD_FIELDS(job_number, first_key, has_mds_run)
};

// The old journals and purge queues still delete the inodes that the job has linked in lost+found/deleted. An
// MDS purges those, which is a loss only if one was changed there. Without an MDS, the mount's changes to
// them stay.
void scan_purged_files(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<PurgeTask>(context.get_task_parameters());
  std::map<InodeNumber, uint64_t> planned_versions;
  EarlierPlan(job, task.job_number)
      .read_records<rules::AuditRecord>(rules::kAuditDataset,
                                        {task.first_key, task.first_key + (kKeysPerTask - 1)},
                                        [&](const rules::AuditRecord& record) {
                                          if (record.finding != audit::Finding::kDeleted ||
                                              (record.file_type != DT_REG && task.has_mds_run))
                                            return;
                                          uint64_t max_version = 0;
                                          for (const evidence::Claim& claim : record.claims)
                                            max_version = std::max(max_version, claim.version);
                                          planned_versions[record.inode] = max_version + 1;
                                        });
  const std::unique_ptr<engine::Table> table = context.open_table(evidence::kEvidenceDataset);
  const auto write_record = [&](InodeNumber inode, const auto& record) {
    scan::EvidenceWriter(context.get_output(evidence::kEvidenceDataset)).write_record(inode, record);
  };
  for (const auto& [inode, version] : planned_versions) {
    evidence::InodeEvidence evidence = read_inode_evidence(*table, inode);
    rules::adopt_inherited_dentries(evidence);
    const rules::AttributeChoice newest = rules::choose_attributes(evidence);
    const uint64_t stored_version = newest.stored != nullptr ? newest.summary->version : 0;
    if (task.has_mds_run) {
      if (stored_version == version && evidence.backtraces.empty() && evidence.data_objects.empty())
        write_record(inode, evidence::Deletion{});
    } else if (evidence.is_deleted && (stored_version >= version || evidence.is_unlinked_by_mount)) {
      write_record(inode, InheritedDentry{.kind = InheritedDentry::kCancelledPurge});
    }
  }
}

void add_purge_tasks(const job::RecoveryJob& job, bool has_mds_run, std::vector<engine::TaskSpec>& tasks) {
  if (!has_mds_run && !job.get_control_object().read_control().has_client_writes) return;
  const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  if (!summary || !summary->finding_counts.contains(audit::Finding::kDeleted)) return;
  for (uint64_t index = 0; index <= UINT64_MAX / kKeysPerTask; ++index) {
    const PurgeTask task{job.get_number(), index * kKeysPerTask, has_mds_run};
    tasks.push_back({serialize(task), {0, 0}, "", fmt::format("job {}", job.get_number())});
  }
}

struct OwnerTask {
  uint64_t job_number = 0;
  audit::Finding finding = audit::Finding::kOwnerInferred;
  uint64_t first_key = 0;
  uint64_t last_key = 0;
  // By number, the commit bands of the later jobs whose writes have stayed.
  std::map<uint64_t, std::vector<job::CommitBand>> successors;
  static constexpr size_t kRequiredFieldCount = 4;
  NSREBUILD_FIELDS(job_number, finding, first_key, last_key, successors)
};

// Revokes the owners that an earlier release has inferred and published, unless a client has set another one.
class InferredOwnerScanner {
 public:
  InferredOwnerScanner(engine::TaskContext& context, const job::RecoveryJob& job)
      : context_(context),
        job_(job),
        pool_(deserialize<store::PoolId>(context.get_stage_parameters())),
        evidence_(context.open_table(evidence::kEvidenceDataset)) {}

  void scan_range() {
    const auto task = deserialize<OwnerTask>(context_.get_task_parameters());
    std::vector<std::pair<InodeNumber, evidence::Ownership>> owners;
    EarlierPlan(job_, task.job_number)
        .read_records<rules::AuditRecord>(rules::kAuditDataset, {task.first_key, task.last_key},
                                          [&](const rules::AuditRecord& record) {
                                            if (record.finding == task.finding && record.likely_ownership &&
                                                !cephfs::is_base_inode(record.inode))
                                              owners.emplace_back(record.inode, *record.likely_ownership);
                                          });
    for (const auto& [number, bands] : task.successors) {
      EarlierPlan plan(job_, number);
      const publish::CommitTable commits(context_.get_store(), job_.get_counter().get_job_location(number));
      const std::span<const job::CommitBand> commit_bands = bands;
      std::erase_if(owners, [&](const auto& owner) {
        return is_owner_replaced(plan, commits, commit_bands, owner.first, owner.second.uid);
      });
    }
    for (const auto& [inode, inferred] : owners) revoke_owner(inode, inferred);
  }

 private:
  // Whether the job of `plan` has found another owner than `uid`, or has published the revocation. If `inode`
  // has that uid again, a client has set it.
  static bool is_owner_replaced(EarlierPlan& plan, const publish::CommitTable& commits,
                                std::span<const job::CommitBand> bands, InodeNumber inode, uint32_t uid) {
    evidence::InodeEvidence evidence;
    evidence.reset(inode);
    const uint64_t key = evidence::get_inode_key(inode);
    const bool is_complete =
        plan.read_payloads(evidence::kEvidenceDataset, {key, key},
                           [&](std::string_view payload) { add_payload(payload, evidence); });
    const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
    if (!is_complete || summary == nullptr) return false;
    return summary->uid != uid || std::ranges::any_of(evidence.inherited_dentries, [&](const auto& record) {
             if (record.kind != InheritedDentry::kMoved) return false;
             const cephfs::Dentry dentry = cephfs::decode_dentry(record.encoded_dentry);
             return dentry.is_primary() && dentry.store.inode.uid != uid &&
                    record.version > summary->version && commits.is_committed(bands, record.parent);
           });
  }

  void revoke_owner(InodeNumber inode, const evidence::Ownership& inferred) {
    evidence::InodeEvidence evidence = read_inode_evidence(*evidence_, inode);
    rules::adopt_inherited_dentries(evidence);
    const rules::AttributeChoice newest = rules::choose_attributes(evidence);
    if (newest.summary == nullptr || newest.summary->uid != inferred.uid) return;
    InheritedDentry record{.version = newest.summary->version + 1};
    if (newest.stored == nullptr) {
      record.parent = evidence.journal_primary->parent;
      record.name = evidence.journal_primary->name;
      record.encoded_dentry = evidence.journal_primary->encoded_dentry;
    } else {
      const evidence::DentryAddress& address = newest.stored->address;
      const store::ReadResult stored = context_.get_store().read_object(
          {.object = planner::get_dirfrag_object(pool_, {address.parent, address.frag}),
           .omap_keys = {cephfs::format_dentry_key(address.name)}});
      if (stored.omap.empty()) return;
      record.parent = address.parent;
      record.name = address.name;
      record.encoded_dentry = stored.omap.front().second;
    }
    if (cephfs::is_stray_directory(record.parent) && evidence.stored_remotes.empty() &&
        evidence.journal_remotes.empty())
      return;
    // The inferred owner may have set the group or the mode, so they cannot stay.
    const cephfs::Inode stored_inode = cephfs::decode_dentry(record.encoded_dentry).store.inode;
    cephfs::Inode inferred_inode = stored_inode;
    rules::apply_ownership(inferred, inferred_inode);
    record.has_lost_ownership = stored_inode != inferred_inode;
    rules::restrict_to_root(record.encoded_dentry);
    write_inherited_dentry(context_, inode, record);
  }

  engine::TaskContext& context_;
  const job::RecoveryJob& job_;
  store::PoolId pool_;
  std::unique_ptr<engine::Table> evidence_;
};

void add_owner_tasks(const job::RecoveryJob& job,
                     const std::map<uint64_t, std::vector<job::CommitBand>>& successors,
                     std::vector<engine::TaskSpec>& tasks) {
  const job::JobParameters& parameters = job.get_parameters();
  if (parameters.format_version >= 3 || !parameters.settings.infer_owners) return;
  // Format 1 applied every likely owner.
  const audit::Finding finding =
      parameters.format_version == 1 ? audit::Finding::kAttributesLost : audit::Finding::kOwnerInferred;
  for (uint64_t index = 0; index <= UINT64_MAX / kKeysPerTask; ++index) {
    const OwnerTask task{job.get_number(), finding, index * kKeysPerTask,
                         index * kKeysPerTask + (kKeysPerTask - 1), successors};
    tasks.push_back({serialize(task), {0, 0}, "", fmt::format("job {}", job.get_number())});
  }
}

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

void add_successors(const job::RecoveryJob& job, MoveLogTask& task) {
  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  for (uint64_t number = task.job_number + 1; number < job.get_number(); ++number) {
    const auto successor = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
    if (!successor) continue;
    const job::Control control = successor->get_control_object().read_control();
    if (!successor->has_mds_run(filesystem)) {
      if (successor->get_parameters().format_version >= 3) task.current_successors.push_back(number);
    } else if (task.has_mds_run && control.may_hold_evidence()) {
      task.served_successors.push_back({number, control.commit_bands});
    }
  }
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

// Calls `consume` if `job` requires the job with `number`. Returns whether it may require an earlier one.
bool visit_predecessor(const job::RecoveryJob& job, uint64_t number,
                       const std::function<void(const job::RecoveryJob&)>& consume) {
  const job::Control control =
      job::ControlObject(job.get_store(), job.get_counter().get_job_location(number)).read_control();
  if (!control.may_hold_evidence()) return !control.has_ended_incident();
  if (const auto predecessor = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number))
    consume(*predecessor);
  return true;
}

// Returns the number of the newest job before `job` that has a plan and since which no MDS has run, or 0.
uint64_t find_planned_predecessor(const job::RecoveryJob& job) {
  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    try {
      const auto earlier = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
      if (!earlier) continue;
      if (earlier->get_parameters().format_version < 3 || earlier->has_mds_run(filesystem)) break;
      if (earlier->get_engine_job().get_value(job::kPlanValue)) return number;
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      // Damage to its state is a reason for replacing a job.
      spdlog::debug("job {} is unreadable: {}", number, error.what());
    }
  }
  return 0;
}

void copy_writer_datasets(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto number = deserialize<uint64_t>(context.get_task_parameters());
  if (number == 0) return;
  EarlierPlan plan(job, number);
  for (const std::string& dataset : list_writer_datasets()) {
    plan.read_entries(dataset, {}, [&](uint64_t key, std::string_view payload) {
      context.get_output(dataset).append_payload(key, payload);
    });
  }
}

}  // namespace

std::vector<job::RecoveryJob> list_required_predecessors(const job::RecoveryJob& job) {
  std::vector<job::RecoveryJob> predecessors;
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    if (!visit_predecessor(job, number, [&](const auto& required) { predecessors.push_back(required); }))
      break;
  }
  return predecessors;
}

void for_each_readable_predecessor(const job::RecoveryJob& job,
                                   const std::function<void(const job::RecoveryJob&)>& read_findings) {
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    try {
      if (!visit_predecessor(job, number, read_findings)) break;
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      // The message of `error` may advise --restart, although the job is already replaced.
      spdlog::warn("the state of the replaced job {} is unreadable, so some of its findings may be omitted",
                   number);
      spdlog::debug("{}", error.what());
    }
  }
}

bool ignores_predecessors(const job::RecoveryJob& job) {
  return job.get_parameters().format_version == 1 && !list_required_predecessors(job).empty();
}

void register_inherited_evidence_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job) {
  registry[kMovesStage] = [job](engine::TaskContext& context) { scan_unfinished_moves(context, job); };
  registry[kOwnersStage] = [job](engine::TaskContext& context) {
    InferredOwnerScanner(context, job).scan_range();
  };
  registry[kPurgesStage] = [job](engine::TaskContext& context) { scan_purged_files(context, job); };
  registry[kWritersStage] = [job](engine::TaskContext& context) { copy_writer_datasets(context, job); };
  registry[kSearchStage] = find_mount_directories;
  registry[kOrphansStage] = scan_mount_orphans;
  registry[kNamesStage] = [](engine::TaskContext& context) { MountNameScanner(context).scan_directories(); };
}

std::vector<std::string> list_writer_datasets() {
  return {scan::kDivergedEntriesDataset, std::string(planner::kObjectWritersDataset)};
}

// The stage also runs without a predecessor, because `cleanup` may delete one before the job is resumed.
void inherit_writer_datasets(engine::StageRunner& runner, const job::RecoveryJob& job) {
  if (job.get_number() == 1) return;
  runner.run_stage(
      {.name = kWritersStage,
       .function = kWritersStage,
       .progress_label = "scan",
       .tasks = {{serialize(find_planned_predecessor(job)), {0, 0}, "", "last writers of objects"}}});
}

void scan_predecessors(engine::StageRunner& runner, const job::RecoveryJob& job) {
  engine::StageSpec moves{.name = kMovesStage};
  engine::StageSpec orphans{.name = kOrphansStage};
  engine::StageSpec owners{.name = kOwnersStage, .side_inputs = {std::string(evidence::kEvidenceDataset)}};
  engine::StageSpec purges{.name = kPurgesStage, .side_inputs = {std::string(evidence::kEvidenceDataset)}};
  std::set<uint64_t> directory_keys;
  std::map<uint64_t, std::vector<job::CommitBand>> successors;
  for (const job::RecoveryJob& predecessor : list_required_predecessors(job)) {
    const bool has_mds_run = predecessor.has_mds_run(
        job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name));
    const std::vector<job::CommitBand> bands = predecessor.get_control_object().read_control().commit_bands;
    add_owner_tasks(predecessor, successors, owners.tasks);
    // The evidence of earlier formats has no uid.
    if (predecessor.get_parameters().format_version >= 3) successors[predecessor.get_number()] = bands;
    MoveLogTask task{.job_number = predecessor.get_number(), .has_mds_run = has_mds_run};
    add_successors(job, task);
    if (has_mds_run) {
      // The keys that this job stores must not hide that from its successors.
      predecessor.get_control_object().update_control(
          [](job::Control& control) { control.holds_interlock = false; });
      task.served_bands = bands;
    }
    add_purge_tasks(predecessor, has_mds_run, purges.tasks);
    for (const store::ObjectId& shard : publish::list_move_log_shards(predecessor)) {
      task.shard = shard;
      moves.tasks.push_back({serialize(task), {0, 0}, "", fmt::format("job {}", task.job_number)});
    }
    bool has_orphans = false;
    for (const InodeNumber directory : mount::read_modified_directories(
             job.get_backend().store, predecessor.get_control_object().get_object_id(), has_orphans)) {
      directory_keys.insert(evidence::get_inode_key(directory));
    }
    const bool is_list_lost = predecessor.get_control_object().read_control().is_recreated;
    if (is_list_lost) search_modified_directories(runner, predecessor, directory_keys);
    if (has_orphans || is_list_lost) add_orphan_tasks(predecessor, orphans.tasks);
  }
  engine::StageSpec names{.name = kNamesStage,
                          .side_inputs = {std::string(evidence::kEvidenceDataset)},
                          .tasks = make_name_tasks(directory_keys)};
  for (engine::StageSpec* stage : {&names, &orphans, &owners, &moves, &purges}) {
    stage->function = stage->name;
    stage->progress_label = "scan";
    stage->parameters = serialize(job.get_parameters().settings.metadata_pool);
    if (!stage->tasks.empty()) runner.run_stage(*stage);
  }
}

}  // namespace nsrebuild::recovery

// The rules are in journal/backup-restoration.md.
#include "restore/backup_evidence.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "backup/selection.h"
#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"
#include "restore/acl.h"
#include "restore/repair_evidence.h"

namespace nsrebuild::restore {
namespace {

std::vector<backup::Manifest> select_manifests(const backup::BackupPool& pool, const job::RecoveryJob& job,
                                               const std::string& id) {
  const std::string& filesystem_name = job.get_counter().get_filesystem_name();
  if (id == backup::kLatestId) {
    if (auto latest = backup::select_latest_backups(pool.list_backups(), job); !latest.empty()) return latest;
    throw Error(fmt::format("filesystem '{}' has no complete backup from before job {}", filesystem_name,
                            job.get_number()),
                ExitCode::kRefused);
  }
  backup::Manifest manifest = pool.read_manifest(id);
  if (!manifest.filesystem.matches(backup::read_identity(job)))
    throw Error(fmt::format("backup {} is of another filesystem", id), ExitCode::kRefused);
  if (!backup::is_before_job(manifest, job)) {
    throw Error(
        fmt::format("backup {} is from after job {}, so it has the repair's attributes; use --backup latest",
                    id, job.get_number()),
        ExitCode::kRefused);
  }
  return {std::move(manifest)};
}

// A deleted job may have been one, unless it is known to have written nothing.
bool has_repair_between(const backup::Manifest& manifest, const job::RecoveryJob& job) {
  // The numbers restart if the counter is lost.
  const bool is_same_series =
      manifest.job_series == job.get_counter().get_series() && manifest.job_number < job.get_number();
  for (uint64_t number = is_same_series ? manifest.job_number + 1 : 1; number < job.get_number(); ++number) {
    const auto earlier = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
    if (earlier ? earlier->get_control_object().read_control().has_ended_incident()
                : !job.get_counter().was_deleted_unwritten(number))
      return true;
  }
  return false;
}

}  // namespace

int64_t count_nanoseconds(cephfs::Time time) {
  return static_cast<int64_t>(evidence::count_nanoseconds(time));
}

Attributes get_attributes(const backup::InodeRecord& record) {
  Attributes attributes{.uid = record.uid,
                        .gid = record.gid,
                        .permissions = record.mode & ALLPERMS,
                        .mtime_ns = count_nanoseconds(record.mtime),
                        .symlink_target = record.symlink_target,
                        .xattrs = record.xattrs};
  if (auto acl = attributes.xattrs.extract(kAccessAclXattr)) attributes.access_acl = std::move(acl.mapped());
  if (auto acl = attributes.xattrs.extract(kDefaultAclXattr))
    attributes.default_acl = std::move(acl.mapped());
  return attributes;
}

std::vector<BackupEvidence> BackupEvidence::open_backups(const Incident& incident, const std::string& id,
                                                         const NameLosses& losses) {
  const job::RecoveryJob& job = incident.get_last_job();
  const backup::BackupPool pool =
      backup::open_backup_pool(job.get_backend(), job.get_counter().get_filesystem_name());
  std::vector<BackupEvidence> backups;
  for (backup::Manifest& manifest : select_manifests(pool, job, id))
    backups.emplace_back(incident, backup::BackupReader(pool, std::move(manifest)), losses);
  return backups;
}

BackupEvidence::BackupEvidence(Incident incident, backup::BackupReader reader, const NameLosses& losses)
    : incident_(std::move(incident)),
      reader_(std::move(reader)),
      has_earlier_repair_(has_repair_between(reader_.get_manifest(), incident_.get_last_job())) {
  // The first job has seen the journals that the backup has read, and may have reset them.
  incident_.visit_jobs([&](const job::RecoveryJob& job) {
    if (!backup::is_before_job(reader_.get_manifest(), job)) return false;
    const plan::PlanSummary summary = job.read_plan_summary().value_or(plan::PlanSummary{});
    for (const evidence::JournalReport& report : summary.journals) {
      if (!report.is_purge_queue && (report.is_header_lost || !report.lost_ranges.empty()) &&
          std::ranges::count(journals_, report.rank, &evidence::JournalReport::rank) == 0)
        journals_.push_back(report);
    }
    return false;
  });
  if (!has_earlier_repair_) find_reset_journals(losses);
}

// A reset, by a stock tool or by a job whose state is lost, leaves a journal without damage. An intact
// dirfrag that is older than its record in the backup shows the loss.
void BackupEvidence::find_reset_journals(const NameLosses& losses) {
  constexpr size_t kMaxSampledInodeCount = 1024;  // Their keys are hashes.
  std::vector<uint64_t> inodes;
  reader_.for_each_record(backup::kJournaledTable, [&](uint64_t inode, std::string_view) {
    if (inodes.size() < kMaxSampledInodeCount) inodes.push_back(inode);
  });
  std::map<uint64_t, backup::InodeRecord> newest_by_parent;
  reader_.lookup_inodes(backup::kInodeTable, std::move(inodes), [&](uint64_t, std::string_view payload) {
    auto record = deserialize<backup::InodeRecord>(payload);
    if (record.names.empty() || !record.journal || !record.journal->update ||
        losses.damaged_directories.contains(record.names.front().parent))
      return;
    backup::InodeRecord& newest = newest_by_parent[record.names.front().parent];
    if (!newest.journal || newest.journal->version < record.journal->version) newest = std::move(record);
  });
  for (const auto& [parent, record] : newest_by_parent) {
    const backup::JournalState& state = record.journal.value();
    const uint32_t rank = state.update.value().rank;
    if (std::ranges::count(journals_, rank, &evidence::JournalReport::rank) > 0) continue;
    const uint64_t version = read_fnode_version(incident_, record.names.front()).version;
    if (version != 0 && version < state.version) journals_.push_back({.rank = rank, .is_header_lost = true});
  }
}

std::string BackupEvidence::describe_origin() const {
  return backup::describe_backup(reader_.get_manifest());
}

void BackupEvidence::load_records(std::vector<uint64_t> inodes) {
  while (true) {
    std::erase_if(inodes, [&](uint64_t inode) { return !records_.try_emplace(inode).second; });
    if (inodes.empty()) return;
    std::vector<uint64_t> parents;
    const auto add_record = [&](uint64_t inode, std::string_view payload) {
      for (const backup::DentryName& name :
           records_.at(inode).emplace(deserialize<backup::InodeRecord>(payload)).names)
        parents.push_back(name.parent);
    };
    for (const uint64_t inode : reader_.lookup_inodes(backup::kInodeTable, std::move(inodes), add_record))
      unreadable_inodes_.insert(inode);
    inodes = std::move(parents);
  }
}

const backup::InodeRecord* BackupEvidence::find_record(uint64_t inode) const {
  const auto found = records_.find(inode);
  if (found == records_.end()) return nullptr;
  const std::optional<backup::InodeRecord>& record = found->second;
  return record ? &*record : nullptr;
}

Reason BackupEvidence::explain_absence(uint64_t inode) const {
  return unreadable_inodes_.contains(inode) ? Reason::kBackupDamaged : Reason::kNotInBackup;
}

std::vector<uint64_t> BackupEvidence::list_ancestors(const backup::DentryName& name) const {
  std::vector<uint64_t> ancestors{name.parent};
  while (true) {
    const backup::InodeRecord* record = find_record(ancestors.back());
    // Renames during the backup can leave a cycle.
    if (record == nullptr || record->names.empty() ||
        std::ranges::count(ancestors, record->names.front().parent) > 0)
      return ancestors;
    ancestors.push_back(record->names.front().parent);
  }
}

std::string BackupEvidence::format_path(const backup::DentryName& name) const {
  std::vector<uint64_t> ancestors = list_ancestors(name);
  std::string path = ancestors.back() == cephfs::kRootInode ? "" : fmt::format("<{:x}>", ancestors.back());
  for (ancestors.pop_back(); !ancestors.empty(); ancestors.pop_back())
    path += "/" + find_record(ancestors.back())->names.front().name;
  return path + "/" + name.name;
}

bool BackupEvidence::has_lost_journal() const { return !journals_.empty(); }

bool BackupEvidence::is_lost(const std::optional<backup::JournalPosition>& position) const {
  if (!position || has_earlier_repair_) return false;
  const auto report = std::ranges::find(journals_, position->rank, &evidence::JournalReport::rank);
  if (report == journals_.end()) return false;
  // Without a header or an object, nothing delimits the journal.
  if (report->entry_count == 0 && report->lost_ranges.empty()) return true;
  return std::ranges::any_of(report->lost_ranges, [&](const auto& range) {
    return range.first <= position->offset && position->offset < range.second;
  });
}

bool BackupEvidence::is_lost_untrimmed(const backup::JournalPosition& position) const {
  return is_lost(position) &&
         !std::ranges::find(journals_, position.rank, &evidence::JournalReport::rank)->is_header_lost;
}

// The repair has set the btime to the newest mtime of the inode's objects.
bool BackupEvidence::is_unwritten(const LostInode& lost) const {
  return lost.status.btime_ns <= reader_.get_manifest().start_time_ns;
}

// A client's write before the backtrace's would have raised the inode's version, unless it was still
// unflushed.
bool BackupEvidence::has_only_new_backtrace(const LostInode& lost, const backup::InodeRecord& record) const {
  if (!record.journal) return false;
  const job::RecoveryJob& job = incident_.get_last_job();
  for (const store::PoolId pool : job.get_parameters().settings.data_pools) {
    store::ReadResult object;
    try {
      object = job.get_backend().store.read_object(
          {.object = {pool, "", cephfs::format_object_name(lost.inode, 0)},
           .xattrs = true,
           .truncate_sequence = true});
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != EPERM && error.get_error_number() != ENOENT) throw;
    }
    if (object.size == 0) continue;
    cephfs::Backtrace backtrace;
    evidence::try_decode(
        [&] { backtrace = cephfs::decode_backtrace(object.xattrs[cephfs::kBacktraceXattr]); });
    return std::cmp_equal(object.mtime_ns, lost.status.btime_ns) && object.writer_id == 0 &&
           !object.is_writer_unknown && !backtrace.ancestors.empty() &&
           backtrace.ancestors.front().version == record.journal->version;
  }
  return false;
}

bool BackupEvidence::is_same_inode(const LostInode& lost, const backup::InodeRecord& record,
                                   const store::MdsClient& client) const {
  if (lost.inode == cephfs::kRootInode) return true;
  if (!lost.is_directory() && lost.status.btime_ns != 0 && is_unwritten(lost)) return true;
  if (record.journal && is_lost(record.journal->creation)) return true;
  if (has_earlier_repair_ && (lost.status.btime_ns == 0 || !is_unwritten(lost))) return false;
  if (!lost.ancestors) return has_any_name(lost.inode, record, client);
  return std::ranges::count(record.names, backup::DentryName{lost.ancestors->front(), lost.get_name()}) > 0;
}

bool has_any_name(uint64_t inode, const backup::InodeRecord& record, const store::MdsClient& client) {
  return std::ranges::any_of(record.names, [&](const backup::DentryName& name) {
    const std::optional<store::MdsInode> parent = client.open_inode(name.parent);
    return parent && parent->find_entry(name.name).value_or(store::InodeStatus{}).inode == inode;
  });
}

}  // namespace nsrebuild::restore

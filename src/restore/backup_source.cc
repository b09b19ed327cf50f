// Proposes the attributes that a backup has for the lost inodes.
#include <fmt/format.h>
#include <sys/stat.h>

#include "restore/attribute_source.h"
#include "restore/lost_updates.h"
#include "restore/repair_evidence.h"

namespace nsrebuild::restore {
namespace {

using LostUpdates = std::map<uint64_t, LostUpdate>;

// Whether the repaired path of `lost` may admit users whom its path in the backup kept out.
bool has_outdated_path(const LostInode& lost, const backup::InodeRecord& record, const LostUpdates& updates,
                       const store::MdsClient& client) {
  if (!lost.ancestors) return false;
  if (std::ranges::count(record.names, lost.ancestors->front(), &backup::DentryName::parent) == 0)
    return !has_any_name(lost.inode, record, client);
  return std::ranges::any_of(*lost.ancestors, [&](uint64_t ancestor) {
    const auto found = updates.find(ancestor);
    return found != updates.end() && found->second == LostUpdate::kAccess;
  });
}

// The repair guesses a directory's layout from an old backtrace or from its files. One that an administrator
// has set since stays.
void replace_guessed_layout(const Incident& incident, const LostInode& lost, Proposal& proposal) {
  const std::optional<std::string> planned =
      lost.ancestors ? read_planned_layout(incident, {lost.ancestors->front(), lost.get_name()})
                     : std::nullopt;
  if (planned.value_or(lost.layout) == lost.layout) proposal.replaced_xattrs[kLayoutXattr] = lost.layout;
}

Decisions::mapped_type decide_inode(const BackupEvidence& backup, const LostUpdates& updates,
                                    const LostInode& lost, const store::MdsClient& client) {
  const backup::InodeRecord* record = backup.find_record(lost.inode);
  if (record == nullptr) return backup.explain_absence(lost.inode);
  if (!backup.is_same_inode(lost, *record, client)) return Reason::kOtherInode;
  if (has_outdated_path(lost, *record, updates, client)) return Reason::kUpdateLost;
  Proposal proposal{
      .attributes = get_attributes(*record), .origin = backup.describe_origin(), .size = record->size};
  if (!lost.layout.empty() && lost.inode != cephfs::kRootInode)
    replace_guessed_layout(backup.get_incident(), lost, proposal);
  if (S_ISLNK(record->mode) && lost.can_become_symlink()) return proposal;
  if ((record->mode & S_IFMT) != lost.file_type) return Reason::kOtherType;
  proposal.attributes.symlink_target.clear();
  // An MDS's write of a backtrace also sets the object's mtime, but only a file with data can have changed.
  const bool has_data = record->size > 0 || (S_ISREG(lost.file_type) && lost.status.size > 0);
  // Without an fnode, the repair has taken the newest time in the subtree, in whole seconds.
  const bool is_time_estimated = lost.is_directory() && lost.status.btime_ns % 1'000'000'000 == 0;
  if (is_time_estimated && lost.status.mtime_ns == lost.status.btime_ns) {
    if (!backup.is_unwritten(lost))
      proposal.detail = "its entries may have changed since the mtime that it gets";
    return proposal;
  }
  if (S_ISREG(lost.file_type) && lost.status.size != record->size) {
    proposal.detail = fmt::format("its size was {}, so it keeps its mtime", record->size);
  } else if (has_data && lost.status.mtime_ns == lost.status.btime_ns && !backup.is_unwritten(lost) &&
             backup.has_only_new_backtrace(lost, *record)) {
    proposal.detail = "only its backtrace seems to have been written since the backup";
    return proposal;
  } else if ((has_data || lost.is_directory()) && !backup.is_unwritten(lost)) {
    proposal.detail = "it may have been written since the backup, so it keeps its mtime";
  } else if (lost.status.mtime_ns == lost.status.btime_ns) {
    return proposal;
  }
  proposal.attributes.mtime_ns.reset();
  return proposal;
}

class BackupSource : public AttributeSource {
 public:
  explicit BackupSource(std::span<BackupEvidence> backups) : backups_(backups) {}

  std::string describe_origin() const override {
    std::string text;
    for (const BackupEvidence& backup : backups_)
      text += (text.empty() ? "" : "; then ") + backup.describe_origin();
    return text;
  }
  bool is_guess() const override { return false; }

  Decisions decide_attributes(const LostInodes& inodes, const ParallelMds& mds) const override {
    Decisions decisions;
    std::vector<uint64_t> numbers;
    for (const auto& [inode, lost] : inodes) {
      if (!lost.accepts_proposal(/*is_guess=*/false)) continue;
      numbers.push_back(inode);
      decisions[inode];
    }
    LostUpdates updates;
    for (BackupEvidence& backup : backups_) {
      backup.load_records(numbers);
      std::set<uint64_t> ancestors;
      for (const uint64_t inode : numbers) {
        if (const auto& above = inodes.at(inode).ancestors) ancestors.insert(above->begin(), above->end());
      }
      updates.merge(find_lost_updates(backup, {ancestors.begin(), ancestors.end()}, inodes, mds));
      mds.for_each_index(numbers.size(), [&](size_t index) {
        const LostInode& lost = inodes.at(numbers[index]);
        Decisions::mapped_type& decision = decisions.at(lost.inode);
        if (!try_mds_calls(lost.path, [&] { decision = decide_inode(backup, updates, lost, mds.client); }))
          decision = Reason::kMdsError;
        // An earlier job may have lost it too, and nobody had restored it yet.
        if (auto* proposal = std::get_if<Proposal>(&decision);
            proposal != nullptr && backup.get_reader().get_manifest().job_number > 0 &&
            !S_ISLNK(lost.file_type) && lost.are_repair_defaults(proposal->attributes))
          proposal->detail = kPossiblyLockedDetail;
      });
      std::erase_if(numbers, [&](uint64_t inode) {
        const Reason* reason = std::get_if<Reason>(&decisions.at(inode));
        return reason == nullptr || *reason != Reason::kNotInBackup;
      });
    }
    return decisions;
  }

 private:
  std::span<BackupEvidence> backups_;
};

}  // namespace

std::unique_ptr<AttributeSource> make_backup_source(std::span<BackupEvidence> backups) {
  return std::make_unique<BackupSource>(backups);
}

}  // namespace nsrebuild::restore

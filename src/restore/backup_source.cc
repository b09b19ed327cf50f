// Proposes the attributes that a backup has for the lost inodes.
#include <fmt/format.h>
#include <sys/stat.h>

#include "restore/attribute_source.h"
#include "restore/backup_evidence.h"

namespace nsrebuild::restore {
namespace {

class BackupSource : public AttributeSource {
 public:
  explicit BackupSource(BackupEvidence& backup) : backup_(backup) {}

  std::string describe_origin() const override { return backup_.describe_origin(); }
  bool is_guess() const override { return false; }
  bool predates_job() const override { return true; }

  Decisions decide_attributes(const LostInodes& inodes, const ParallelMds& mds) const override {
    Decisions decisions;
    std::vector<uint64_t> numbers;
    for (const auto& [inode, lost] : inodes) {
      if (!lost.accepts_proposal(/*is_guess=*/false)) continue;
      numbers.push_back(inode);
      decisions[inode];
    }
    backup_.load_records(numbers);
    mds.for_each_index(numbers.size(), [&](size_t index) {
      decisions.at(numbers[index]) = decide_inode(inodes.at(numbers[index]), mds.client);
    });
    return decisions;
  }

 private:
  Decisions::mapped_type decide_inode(const LostInode& lost, const store::MdsClient& client) const {
    const backup::InodeRecord* record = backup_.find_record(lost.inode);
    if (record == nullptr) return backup_.explain_absence(lost.inode);
    if (!backup_.is_same_inode(lost, *record, client)) return Reason::kOtherInode;
    Proposal proposal{get_attributes(*record)};
    if (S_ISLNK(record->mode) && lost.can_become_symlink()) return proposal;
    if ((record->mode & S_IFMT) != lost.file_type) return Reason::kOtherType;
    proposal.attributes.symlink_target.clear();
    // An MDS's write of a backtrace also sets the object's mtime, but only a file with data can have changed.
    const bool has_data = record->size > 0 || (S_ISREG(lost.file_type) && lost.status.size > 0);
    // Without an fnode, the repair has taken the newest time in the subtree, in whole seconds.
    const bool is_time_estimated = lost.is_directory() && lost.status.btime_ns % 1'000'000'000 == 0;
    if (is_time_estimated && lost.status.mtime_ns == lost.status.btime_ns) {
      if (!backup_.is_unwritten(lost))
        proposal.detail = "its entries may have changed since the mtime that it gets";
      return proposal;
    }
    if (S_ISREG(lost.file_type) && lost.status.size != record->size) {
      proposal.detail = fmt::format("its size was {}, so it keeps its mtime", record->size);
    } else if (has_data && lost.status.mtime_ns == lost.status.btime_ns && !backup_.is_unwritten(lost) &&
               backup_.has_only_new_backtrace(lost, *record)) {
      proposal.detail = "only its backtrace seems to have been written since the backup";
      return proposal;
    } else if ((has_data || lost.is_directory()) && !backup_.is_unwritten(lost)) {
      proposal.detail = "it may have been written since the backup, so it keeps its mtime";
    } else if (lost.status.mtime_ns == lost.status.btime_ns) {
      return proposal;
    }
    proposal.attributes.mtime_ns.reset();
    return proposal;
  }

  BackupEvidence& backup_;
};

}  // namespace

std::unique_ptr<AttributeSource> make_backup_source(BackupEvidence& backup) {
  return std::make_unique<BackupSource>(backup);
}

}  // namespace nsrebuild::restore

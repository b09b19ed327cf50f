// A backup, and what a job shows about the time since. Memory grows with the job's losses.
#pragma once

#include <map>
#include <set>

#include "backup/segment.h"
#include "restore/incident.h"
#include "restore/lost_inode.h"
#include "restore/name_losses.h"

namespace nsrebuild::restore {

class BackupEvidence {
 public:
  // Returns the backup `id`, or those that "latest" means, newest first. Throws Error(kRefused) if the backup
  // is damaged, is another filesystem's or is from after the job began.
  static std::vector<BackupEvidence> open_backups(const Incident& incident, const std::string& id,
                                                  const NameLosses& losses);

  BackupEvidence(Incident incident, backup::BackupReader reader, const NameLosses& losses);

  const Incident& get_incident() const { return incident_; }
  const backup::BackupReader& get_reader() const { return reader_; }
  std::string describe_origin() const;

  // Loads the records of `inodes` and of the directories above all their names.
  void load_records(std::vector<uint64_t> inodes);
  const backup::InodeRecord* find_record(uint64_t inode) const;
  // Why find_record has returned null.
  Reason explain_absence(uint64_t inode) const;
  // Returns the directories above `name`, nearest first. It ends early at one without a record.
  std::vector<uint64_t> list_ancestors(const backup::DentryName& name) const;
  std::string format_path(const backup::DentryName& name) const;

  bool has_lost_journal() const;
  bool may_have_lost_journal() const { return has_earlier_repair_ || has_lost_journal(); }
  // Whether the job has lost the journal entry at `position`.
  bool is_lost(const std::optional<backup::JournalPosition>& position) const;
  // Whether it has, and the journal's header shows that the entry had not been trimmed.
  bool is_lost_untrimmed(const backup::JournalPosition& position) const;
  // Whether the job has lost it, or an earlier repair since the backup may have.
  bool may_be_lost(const std::optional<backup::JournalPosition>& position) const {
    return position && (has_earlier_repair_ || is_lost(position));
  }
  // Whether no object of `lost` has been written since the backup.
  bool is_unwritten(const LostInode& lost) const;
  // Whether the newest write to the objects of `lost` is an MDS's, of the backtrace that `record` had
  // pending. False if the key may not read the data pools.
  bool has_only_new_backtrace(const LostInode& lost, const backup::InodeRecord& record) const;
  // Whether `record` is of `lost`, and not of another inode that had its number.
  bool is_same_inode(const LostInode& lost, const backup::InodeRecord& record,
                     const store::MdsClient& client) const;

 private:
  void find_reset_journals(const NameLosses& losses);

  Incident incident_;
  backup::BackupReader reader_;
  std::vector<evidence::JournalReport> journals_;  // Those with a loss.
  bool has_earlier_repair_;  // Since the backup. A repair can free the number of an inode that has left no
                             // trace.
  std::map<uint64_t, std::optional<backup::InodeRecord>> records_;
  std::set<uint64_t> unreadable_inodes_;
};

// Whether `inode` now has one of the names of `record`.
bool has_any_name(uint64_t inode, const backup::InodeRecord& record, const store::MdsClient& client);
// The mtime and the symlink target are set too.
Attributes get_attributes(const backup::InodeRecord& record);
int64_t count_nanoseconds(cephfs::Time time);

}  // namespace nsrebuild::restore

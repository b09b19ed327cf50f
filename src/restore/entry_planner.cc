// The rules are in journal/backup-restoration.md.
#include "restore/entry_planner.h"

#include <sys/stat.h>

#include <mutex>

#include "restore/lost_updates.h"
#include "restore/precedence.h"
#include "restore/repair_evidence.h"

namespace nsrebuild::restore {
namespace {

using backup::DentryName;
using backup::InodeRecord;
using store::InodeStatus;

// Release 0.4.0 logged none.
Reason get_skip_reason(const ChangeRecord& record) {
  for (const Reason reason : {Reason::kParentMissing, Reason::kLinkUncounted}) {
    if (record.detail == get_reason_info(reason).code) return reason;
  }
  return Reason::kNameTaken;
}

class EntryPlanner {
 public:
  EntryPlanner(std::span<BackupEvidence> backups, const NameLosses& losses, const LostInodes& inodes,
               const ParallelMds& mds)
      : backups_(backups),
        incident_(backups.front().get_incident()),
        inodes_(inodes),
        mds_(mds),
        losses_(losses) {}

  LostEntries plan_all(const ChangeLog& log) {
    read_log(log);
    check_pending_links();
    for (size_t index = 0; index < backups_.size(); ++index) plan_backup(index);
    // A name that several backups have is listed once, with its change if it has one.
    const auto get_name = [](const LostEntry& entry) {
      return std::tie(entry.depth, entry.path, entry.inode);
    };
    std::ranges::stable_sort(
        entries_, {}, [&](const LostEntry& entry) { return std::pair(get_name(entry), !entry.change); });
    const auto is_same_name = [&](const LostEntry& left, const LostEntry& right) {
      return get_name(left) == get_name(right);
    };
    entries_.erase(std::unique(entries_.begin(), entries_.end(), is_same_name), entries_.end());
    return std::move(entries_);
  }

 private:
  void plan_backup(size_t index) {
    backup_ = &backups_[index];
    std::vector<uint64_t> candidates = load_candidates();
    for (BackupEvidence& newer : backups_.first(index)) {
      newer.load_records(candidates);
      std::erase_if(candidates, [&](uint64_t inode) {
        // The ctime shows whether a file still has the older backup's links.
        if (losses_.link_counts.contains(inode)) return false;
        const uint64_t parent = get_record(inode).names.front().parent;
        return newer.find_record(inode) != nullptr ||
               !(losses_.damaged_directories.contains(parent) || counted_directories_.contains(parent));
      });
    }
    reported_inodes_.clear();
    incident_.visit_jobs([&](const job::RecoveryJob& job) {
      reported_inodes_.merge(select_reported_inodes(*job.get_engine_job().open_datasets(), candidates));
      return false;
    });
    std::map<size_t, std::vector<uint64_t>> absent_by_depth;
    std::vector<uint64_t> existing;
    for (const uint64_t inode : candidates) {
      const InodeRecord& record = get_record(inode);
      if (statuses_.at(inode).link_count > 0) {
        existing.push_back(inode);
      } else if (!reported_inodes_.contains(inode) && !logged_inodes_.contains(inode)) {
        absent_by_depth[backup_->list_ancestors(record.names.front()).size()].push_back(inode);
      }
    }
    report_lost_updates(existing);
    for (const auto& [depth, absent] : absent_by_depth) for_each_inode(absent, &EntryPlanner::plan_creation);
    for_each_inode(existing, &EntryPlanner::plan_names);
    for (const LostEntry& entry : entries_) {
      if (entry.change) logged_inodes_.insert(entry.inode);
    }
  }

  const InodeRecord& get_record(uint64_t inode) const { return *backup_->find_record(inode); }

  void for_each_inode(const std::vector<uint64_t>& inodes, void (EntryPlanner::*action)(uint64_t)) {
    const size_t first_index = entries_.size();
    mds_.for_each_index(inodes.size(), [&](size_t index) {
      const DentryName& name = get_record(inodes[index]).names.front();
      if (!try_mds_calls(backup_->format_path(name), [&] { (this->*action)(inodes[index]); }))
        add_entry(inodes[index], name, Reason::kMdsError);
    });
    for (const LostEntry& entry : std::span(entries_).subspan(first_index)) note_entry(entry);
  }

  void note_entry(const LostEntry& entry) {
    if (entry.change && entry.change->entry.value().kind == EntryChange::kCreate &&
        entry.change->outcome != ChangeRecord::kSkipped)
      recreated_inodes_.insert(entry.inode);
  }

  // A logged change is finished as it was logged, and is never made again.
  void read_log(const ChangeLog& log) {
    log.for_each_record([&](uint64_t inode, std::optional<ChangeRecord> record) {
      if (record && !record->entry) return;
      logged_inodes_.insert(inode);
      if (!record) return;
      LostEntry& entry =
          entries_.emplace_back(LostEntry{.inode = inode,
                                          .file_type = record->entry->file_type,
                                          .path = record->path,
                                          .depth = record->entry->depth,
                                          .is_logged = true,
                                          .is_finished = record->outcome == ChangeRecord::kApplied,
                                          .reason = get_skip_reason(*record)});
      entry.change = std::move(record);
      note_entry(entry);
    });
  }

  // An interrupted command may have made a link, and a user may have moved or removed it since. The file's
  // ctime shows that, and its link count once the command's other links have set the ctime.
  void check_pending_links() {
    std::map<uint64_t, std::vector<LostEntry*>> links;
    std::map<uint64_t, uint64_t> created_inodes;
    for (LostEntry& entry : entries_) {
      const EntryChange& change = entry.change.value().entry.value();
      if (change.kind == EntryChange::kLink) links[entry.inode].push_back(&entry);
      if (change.kind == EntryChange::kCreate) created_inodes[entry.inode] = change.created_inode;
    }
    for (const auto& [number, entries] : links) {
      const auto is_pending = [](const LostEntry* entry) {
        return entry->change.value().outcome == ChangeRecord::kPending;
      };
      const std::optional<store::MdsInode> inode =
          std::ranges::any_of(entries, is_pending) ? mds_.client.open_inode(number) : std::nullopt;
      if (!inode) continue;
      const auto made_count = std::ranges::count_if(entries, [&](const LostEntry* entry) {
        const EntryChange& change = entry->change.value().entry.value();
        const auto created = created_inodes.find(change.parent);
        const uint64_t parent = created == created_inodes.end() ? change.parent : created->second;
        return entry->is_finished || is_held_by({parent, change.name}, entry->inode);
      });
      const InodeStatus status = inode->read_status(store::StatusFields::kAll);
      const auto counts = losses_.link_counts.find(number);
      const int64_t prior_ctime_ns = entries.front()->change.value().prior_ctime_ns;  // 0 from release 0.4.0.
      const bool is_unchanged = counts != losses_.link_counts.end() &&
                                status.link_count == counts->second.repaired + made_count &&
                                (made_count > 0 || prior_ctime_ns == 0 || status.ctime_ns == prior_ctime_ns);
      for (LostEntry* entry : entries) entry->may_be_withdrawn = !is_unchanged;
    }
  }

  // Returns the inodes whose creation or newest change the backup has found in a part of a journal that is
  // lost.
  std::vector<uint64_t> list_inodes_with_lost_entries() {
    std::vector<uint64_t> inodes;
    backup_->get_reader().for_each_record(backup::kJournaledTable,
                                          [&](uint64_t inode, std::string_view) { inodes.push_back(inode); });
    backup_->load_records(inodes);
    std::erase_if(inodes, [&](uint64_t inode) {
      const InodeRecord* record = backup_->find_record(inode);
      return record == nullptr || !record->journal ||
             !(backup_->may_be_lost(record->journal->creation) ||
               backup_->may_be_lost(record->journal->update));
    });
    return inodes;
  }

  // Whether `directory` has lost both a dirfrag and the inode that counted its entries.
  bool has_lost_count(uint64_t directory) const {
    return losses_.damaged_directories.contains(directory) && inodes_.contains(directory);
  }

  // Returns the inodes that may have lost a name, and reads their statuses.
  std::vector<uint64_t> load_candidates() {
    std::vector<uint64_t> pending;
    const backup::BackupReader& reader = backup_->get_reader();
    const auto add_children = [&](std::vector<uint64_t> directories) {
      reader.lookup_inodes(
          backup::kChildTable, std::move(directories),
          [&](uint64_t, std::string_view payload) { pending.push_back(deserialize<uint64_t>(payload)); });
    };
    if (backup_->may_have_lost_journal()) pending = list_inodes_with_lost_entries();
    std::set<uint64_t> directories = losses_.short_directories;
    std::ranges::copy_if(losses_.damaged_directories, std::inserter(directories, directories.end()),
                         [&](uint64_t directory) { return has_lost_count(directory); });
    add_children({directories.begin(), directories.end()});
    for (const auto& [inode, counts] : losses_.link_counts) pending.push_back(inode);
    for (const auto& [inode, path] : losses_.nameless_files) pending.push_back(inode);
    for (const auto& [inode, lost] : inodes_) pending.push_back(inode);
    std::set<uint64_t> candidates;
    while (!pending.empty()) {
      backup_->load_records(pending);
      std::erase_if(pending, [&](uint64_t inode) {
        const InodeRecord* record = backup_->find_record(inode);
        return record == nullptr || record->names.empty() || !candidates.insert(inode).second;
      });
      read_statuses(pending);
      // A subtree that was deleted since the backup may be large, so only one that can return is read.
      std::erase_if(pending, [&](uint64_t inode) {
        const InodeRecord& record = get_record(inode);
        if (!S_ISDIR(record.mode) || statuses_.at(inode).link_count > 0 || !is_still_counted(record))
          return true;
        return !counted_directories_.insert(inode).second;
      });
      add_children(std::exchange(pending, {}));
    }
    return {candidates.begin(), candidates.end()};
  }

  // Reads those of `candidates` and of their parents.
  void read_statuses(const std::vector<uint64_t>& candidates) {
    std::vector<uint64_t> unread;
    const auto add_inode = [&](uint64_t inode) {
      const auto lost = inodes_.find(inode);
      if (statuses_.try_emplace(inode, lost != inodes_.end() ? lost->second.status : InodeStatus{}).second &&
          lost == inodes_.end())
        unread.push_back(inode);
    };
    for (const uint64_t inode : candidates) {
      add_inode(inode);
      for (const DentryName& name : get_record(inode).names) add_inode(name.parent);
    }
    mds_.for_each_index(unread.size(), [&](size_t index) {
      if (const std::optional<store::MdsInode> inode = mds_.client.open_inode(unread[index]))
        statuses_.at(unread[index]) = inode->read_status(store::StatusFields::kAll);
    });
  }

  // Whether the filesystem has the inode that the backup has under this number.
  bool is_present(uint64_t inode) const {
    const InodeRecord* record = backup_->find_record(inode);
    const InodeStatus& status = statuses_.at(inode);
    if (record == nullptr || status.link_count == 0 || ((status.mode ^ record->mode) & S_IFMT) != 0)
      return false;
    const auto lost = inodes_.find(inode);
    return lost == inodes_.end() ? status.btime_ns == count_nanoseconds(record->btime)
                                 : backup_->is_same_inode(lost->second, *record, mds_.client);
  }

  // Returns the inode that has `name` now, or 0.
  uint64_t find_holder(const DentryName& name) const {
    const std::optional<store::MdsInode> parent =
        is_present(name.parent) ? mds_.client.open_inode(name.parent) : std::nullopt;
    return parent ? parent->find_entry(name.name).value_or(InodeStatus{}).inode : 0;
  }

  bool is_held_by(const DentryName& name, uint64_t inode) const {
    const std::optional<store::MdsInode> parent = mds_.client.open_inode(name.parent);
    return parent && parent->find_entry(name.name).value_or(InodeStatus{}).inode == inode;
  }

  // Returns why no entry may get `name`.
  std::optional<Reason> check_location(const DentryName& name, const InodeRecord& record) const {
    if (!recreated_inodes_.contains(name.parent) && !is_present(name.parent)) return Reason::kParentMissing;
    if (record.has_encoded_name || backup_->find_record(name.parent) == nullptr ||
        get_record(name.parent).has_encoded_name)
      return Reason::kEncodedName;
    for (const uint64_t ancestor : backup_->list_ancestors(name)) {
      if (const auto found = updates_.find(ancestor);
          found != updates_.end() && found->second == LostUpdate::kAccess)
        return Reason::kUpdateLost;
    }
    if (find_holder(name) != 0) return Reason::kNameTaken;
    return std::nullopt;
  }

  // Whether the loss of a journal entry explains that the first name of `record` is absent, and no newer
  // record of its directory lacks the name.
  bool is_lost_with_journal(const InodeRecord& record) const {
    if (!record.journal || !backup_->is_lost(record.journal->creation)) return false;
    const DentryName& name = record.names.front();
    if (recreated_inodes_.contains(name.parent)) return true;
    if (!losses_.damaged_directories.contains(name.parent)) {
      // A version from users' later work shows nothing. A deletion then was in the lost journal too.
      const FnodeVersion fnode = read_fnode_version(incident_, name);
      return fnode.version < record.journal->version ||
             (fnode.is_after_repair && backup_->is_lost_untrimmed(record.journal->creation.value()));
    }
    return losses_.short_directories.contains(name.parent) || inodes_.contains(name.parent) ||
           statuses_.at(name.parent).mtime_ns < count_nanoseconds(record.btime);
  }

  // Whether the directory still counts the name, and has not changed since the backup or is absent itself.
  bool is_still_counted(const InodeRecord& record) const {
    const uint64_t parent = record.names.front().parent;
    if (counted_directories_.contains(parent)) return S_ISDIR(record.mode);
    // A deletion in a lost journal has removed a file's object too. A directory's object is a dirfrag.
    return losses_.short_directories.contains(parent) && is_present(parent) &&
           (S_ISDIR(record.mode) || !backup_->may_have_lost_journal()) &&
           statuses_.at(parent).mtime_ns == count_nanoseconds(get_record(parent).mtime);
  }

  void add_entry(uint64_t inode, const DentryName& name, std::variant<Reason, EntryChange::Kind> decision) {
    const InodeRecord& record = get_record(inode);
    LostEntry entry{inode, record.mode & S_IFMT, backup_->format_path(name),
                    backup_->list_ancestors(name).size()};
    if (const Reason* reason = std::get_if<Reason>(&decision)) {
      entry.reason = *reason;
    } else {
      const auto kind = std::get<EntryChange::Kind>(decision);
      Proposal proposal{get_attributes(record)};
      sanitize_attributes(entry.file_type, proposal);
      entry.change = {
          .inode = inode,
          .path = entry.path,
          .source = backup_->describe_origin(),
          .detail = std::move(proposal.detail),
          .planned = kind == EntryChange::kCreate ? std::move(proposal.attributes) : Attributes{},
          .prior_ctime_ns = statuses_.at(inode).ctime_ns,
          .entry = EntryChange{
              .kind = kind,
              .parent = name.parent,
              .name = name.name,
              .depth = entry.depth,
              .file_type = entry.file_type,
              .device = record.device,
              .parent_mtime_ns = count_nanoseconds(get_record(name.parent).mtime),
              .lost_found_path = kind == EntryChange::kMove ? losses_.nameless_files.at(inode) : ""}};
    }
    const std::lock_guard lock(mutex_);
    entries_.push_back(std::move(entry));
  }

  void propose_entry(uint64_t inode, const DentryName& name, EntryChange::Kind kind) {
    if (const std::optional<Reason> reason = check_location(name, get_record(inode)))
      return add_entry(inode, name, *reason);
    add_entry(inode, name, kind);
  }

  // They are only listed.
  void report_lost_updates(std::vector<uint64_t> existing) {
    std::erase_if(existing, [&](uint64_t inode) { return losses_.nameless_files.contains(inode); });
    existing.push_back(cephfs::kRootInode);
    const std::map<uint64_t, LostUpdate> updates =
        find_lost_updates(*backup_, std::move(existing), inodes_, mds_);
    for (const auto& [inode, update] : updates) {
      if (!updates_.emplace(inode, update).second) continue;
      if (inode == cephfs::kRootInode) {
        entries_.push_back(
            {.inode = inode, .file_type = S_IFDIR, .path = "/", .reason = Reason::kUpdateLost});
      } else {
        add_entry(inode, get_record(inode).names.front(), Reason::kUpdateLost);
      }
    }
  }

  void plan_creation(uint64_t inode) {
    const InodeRecord& record = get_record(inode);
    const DentryName& name = record.names.front();
    const bool has_lost_creation = record.journal && backup_->may_be_lost(record.journal->creation);
    // An empty directory's only object is a dirfrag, so its absence does not show a purge.
    const bool may_be_lost_directory = S_ISDIR(record.mode) && has_lost_count(name.parent);
    if (!has_lost_creation && !may_be_lost_directory && !losses_.short_directories.contains(name.parent) &&
        !counted_directories_.contains(name.parent))
      return;
    if (record.size > 0 || !(is_lost_with_journal(record) || is_still_counted(record)))
      return add_entry(inode, name, Reason::kPossiblyDeleted);
    propose_entry(inode, name, EntryChange::kCreate);
    for (const DentryName& link : std::span(record.names).subspan(1))
      add_entry(inode, link, Reason::kLinkUncounted);
  }

  void plan_names(uint64_t inode) {
    const InodeRecord& record = get_record(inode);
    const auto lost = inodes_.find(inode);
    const bool is_nameless = losses_.nameless_files.contains(inode);
    const auto counts = losses_.link_counts.find(inode);
    const bool has_lost_links =
        counts != losses_.link_counts.end() || (lost != inodes_.end() && record.names.size() > 1);
    if (logged_inodes_.contains(inode) || !is_present(inode) || !(is_nameless || has_lost_links)) {
      // The absent names are only listed. A lost update may have been a link or a rename.
      if (!has_lost_links && !(record.journal && backup_->may_be_lost(record.journal->update))) return;
      for (const DentryName& name : record.names) {
        if (!is_held_by(name, inode))
          add_entry(inode, name,
                    &name == &record.names.front() ? Reason::kPossiblyDeleted : Reason::kLinkUncounted);
      }
      return;
    }
    // A link, an unlink or a rename sets the ctime, and equal counts do not show equal names.
    const bool has_same_names =
        statuses_.at(inode).ctime_ns <= backup_->get_reader().get_manifest().start_time_ns;
    std::vector<DentryName> lost_names;
    for (const DentryName& name : record.names) {
      const bool is_explained = losses_.damaged_directories.contains(name.parent) ||
                                recreated_inodes_.contains(name.parent) ||
                                (&name == &record.names.front() && is_lost_with_journal(record));
      if (find_holder(name) == inode) continue;
      if (is_explained) {
        lost_names.push_back(name);
      } else {
        add_entry(inode, name, Reason::kPossiblyDeleted);
      }
    }
    if (lost != inodes_.end() && is_nameless && !lost_names.empty()) {
      // No link count survives, but the file has had one name at least.
      if (lost->second.find_known_attributes() != nullptr || lost->second.is_listed_as_locked())
        propose_entry(inode, lost_names.front(), EntryChange::kMove);
      lost_names.erase(lost_names.begin());
    } else if (is_nameless && has_same_names && lost_names.size() == 1) {
      return propose_entry(inode, lost_names.front(), EntryChange::kMove);
    }
    const bool are_counted = has_same_names && !is_nameless && counts != losses_.link_counts.end() &&
                             statuses_.at(inode).link_count == counts->second.repaired &&
                             lost_names.size() <= counts->second.surviving - counts->second.repaired;
    for (const DentryName& name : lost_names) {
      if (are_counted) {
        propose_entry(inode, name, EntryChange::kLink);
      } else {
        add_entry(inode, name, Reason::kLinkUncounted);
      }
    }
  }

  std::span<BackupEvidence> backups_;
  BackupEvidence* backup_ = nullptr;  // The one that plan_backup works on.
  const Incident& incident_;
  const LostInodes& inodes_;
  const ParallelMds& mds_;
  const NameLosses& losses_;
  std::set<uint64_t> reported_inodes_;
  std::set<uint64_t> logged_inodes_;
  std::set<uint64_t> counted_directories_;  // They are absent, and is_still_counted() holds.
  std::set<uint64_t> recreated_inodes_;
  std::map<uint64_t, LostUpdate> updates_;
  std::map<uint64_t, InodeStatus> statuses_;
  std::mutex mutex_;  // For entries_.
  LostEntries entries_;
};

}  // namespace

LostEntries plan_entries(std::span<BackupEvidence> backups, const NameLosses& losses,
                         const LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  return EntryPlanner(backups, losses, inodes, mds).plan_all(log);
}

}  // namespace nsrebuild::restore

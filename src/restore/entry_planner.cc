// The rules are in journal/backup-restoration.md.
#include "restore/entry_planner.h"

#include <sys/stat.h>

#include <mutex>

#include "evidence/plausibility.h"
#include "restore/name_losses.h"
#include "restore/precedence.h"

namespace nsrebuild::restore {
namespace {

using backup::DentryName;
using backup::InodeRecord;
using store::InodeStatus;

// The MDS splits a dirfrag by 3 bits, so this allows 4 splits.
constexpr uint32_t kMaxSearchedFragBits = 12;

class EntryPlanner {
 public:
  EntryPlanner(BackupEvidence& backup, const job::RecoveryJob& job, engine::DatasetReader& plan,
               const LostInodes& inodes, const ParallelMds& mds)
      : backup_(backup), job_(job), plan_(plan), inodes_(inodes), mds_(mds), losses_(plan) {}

  LostEntries plan_all(const ChangeLog& log) {
    read_log(log);
    const std::vector<uint64_t> candidates = load_candidates();
    reported_inodes_ = select_reported_inodes(plan_, candidates);
    std::map<size_t, std::vector<uint64_t>> absent_by_depth;
    std::vector<uint64_t> existing;
    for (const uint64_t inode : candidates) {
      const InodeRecord& record = get_record(inode);
      if (statuses_.at(inode).link_count > 0) {
        existing.push_back(inode);
      } else if (!reported_inodes_.contains(inode) && !logged_inodes_.contains(inode)) {
        absent_by_depth[backup_.list_ancestors(record.names.front()).size()].push_back(inode);
      }
    }
    for_each_inode(existing, &EntryPlanner::report_lost_update);
    for (const auto& [depth, absent] : absent_by_depth) for_each_inode(absent, &EntryPlanner::plan_creation);
    for_each_inode(existing, &EntryPlanner::plan_names);
    std::ranges::sort(entries_, {},
                      [](const LostEntry& entry) { return std::tie(entry.depth, entry.path, entry.inode); });
    return std::move(entries_);
  }

 private:
  const InodeRecord& get_record(uint64_t inode) const { return *backup_.find_record(inode); }

  void for_each_inode(const std::vector<uint64_t>& inodes, void (EntryPlanner::*action)(uint64_t)) {
    const size_t first_index = entries_.size();
    mds_.for_each_index(inodes.size(), [&](size_t index) { (this->*action)(inodes[index]); });
    for (const LostEntry& entry : std::span(entries_).subspan(first_index)) note_entry(entry);
  }

  void note_entry(const LostEntry& entry) {
    if (entry.change && entry.change->entry.value().kind == EntryChange::kCreate &&
        entry.change->outcome != ChangeRecord::kSkipped)
      recreated_inodes_.insert(entry.inode);
    const InodeRecord* record = backup_.find_record(entry.inode);
    if (!entry.change && entry.reason == Reason::kUpdateLost && !has_same_ownership(entry.inode, *record))
      outdated_directories_.insert(entry.inode);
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
                                          .reason = Reason::kNameTaken});
      entry.change = std::move(record);
      note_entry(entry);
    });
  }

  // Returns the inodes whose creation or newest change the backup has found in a part of a journal that is
  // lost.
  std::vector<uint64_t> list_inodes_with_lost_entries() {
    std::vector<uint64_t> inodes;
    backup_.get_reader().for_each_record(backup::kJournaledTable,
                                         [&](uint64_t inode, std::string_view) { inodes.push_back(inode); });
    backup_.load_records(inodes);
    std::erase_if(inodes, [&](uint64_t inode) {
      const InodeRecord* record = backup_.find_record(inode);
      return record == nullptr || !record->journal ||
             !(backup_.is_lost(record->journal->creation) || backup_.is_lost(record->journal->update));
    });
    return inodes;
  }

  // Returns the inodes that may have lost a name, and reads their statuses.
  std::vector<uint64_t> load_candidates() {
    std::vector<uint64_t> pending;
    const backup::BackupReader& reader = backup_.get_reader();
    const auto add_children = [&](std::vector<uint64_t> directories) {
      reader.lookup_inodes(
          backup::kChildTable, std::move(directories),
          [&](uint64_t, std::string_view payload) { pending.push_back(deserialize<uint64_t>(payload)); });
    };
    if (backup_.has_lost_journal()) pending = list_inodes_with_lost_entries();
    add_children({losses_.short_directories.begin(), losses_.short_directories.end()});
    for (const auto& [inode, counts] : losses_.link_counts) pending.push_back(inode);
    for (const auto& [inode, path] : losses_.nameless_files) pending.push_back(inode);
    for (const auto& [inode, lost] : inodes_) pending.push_back(inode);
    std::set<uint64_t> candidates;
    while (!pending.empty()) {
      backup_.load_records(pending);
      std::erase_if(pending, [&](uint64_t inode) {
        const InodeRecord* record = backup_.find_record(inode);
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
    const InodeRecord* record = backup_.find_record(inode);
    const InodeStatus& status = statuses_.at(inode);
    if (record == nullptr || status.link_count == 0 || ((status.mode ^ record->mode) & S_IFMT) != 0)
      return false;
    const auto lost = inodes_.find(inode);
    return lost == inodes_.end() ? status.btime_ns == count_nanoseconds(record->btime)
                                 : backup_.is_same_inode(lost->second, *record, mds_.client);
  }

  bool has_same_ownership(uint64_t inode, const InodeRecord& record) const {
    const InodeStatus& status = statuses_.at(inode);
    return status.uid == record.uid && status.gid == record.gid && status.mode == record.mode;
  }

  // Returns the inode that has `name` now, or 0.
  uint64_t find_holder(const DentryName& name) const {
    const std::optional<store::MdsInode> parent =
        is_present(name.parent) ? mds_.client.open_inode(name.parent) : std::nullopt;
    return parent ? parent->find_entry(name.name).value_or(InodeStatus{}).inode : 0;
  }

  // Returns why no entry may get `name`.
  std::optional<Reason> check_location(const DentryName& name, const InodeRecord& record) const {
    if (!recreated_inodes_.contains(name.parent) && !is_present(name.parent)) return Reason::kParentMissing;
    if (record.has_encoded_name || backup_.find_record(name.parent) == nullptr ||
        get_record(name.parent).has_encoded_name)
      return Reason::kEncodedName;
    for (const uint64_t ancestor : backup_.list_ancestors(name)) {
      if (outdated_directories_.contains(ancestor)) return Reason::kUpdateLost;
    }
    if (find_holder(name) != 0) return Reason::kNameTaken;
    return std::nullopt;
  }

  // Returns the highest version of a stored dirfrag to which `name` may belong, or 0.
  uint64_t read_fnode_version(const DentryName& name) const {
    std::set<cephfs::Frag> frags;
    for (const uint8_t dir_hash : {cephfs::kLinuxDirHash, cephfs::kJenkinsDirHash}) {
      const cephfs::Frag leaf{cephfs::kFragHashBits << cephfs::kFragHashBits |
                              (cephfs::hash_dentry_name(dir_hash, name.name) & cephfs::kFragHashMask)};
      for (uint32_t bits = 1; bits <= kMaxSearchedFragBits; ++bits) frags.insert(leaf.get_ancestor(bits));
    }
    const auto read_highest_version = [&](const std::set<cephfs::Frag>& candidates) {
      std::vector<store::ReadRequest> requests;
      requests.reserve(candidates.size());
      for (const cephfs::Frag frag : candidates) {
        requests.push_back({.object = {job_.get_parameters().settings.metadata_pool, "",
                                       cephfs::format_object_name(name.parent, frag.value)},
                            .omap_header = true});
      }
      uint64_t version = 0;
      for (const store::ReadResult& result : job_.get_store().read_batch(requests)) {
        if (const auto fnode = evidence::try_decode_fnode(result.omap_header))
          version = std::max(version, fnode->version);
      }
      return version;
    };
    const uint64_t version = read_highest_version({cephfs::Frag{}});
    return version != 0 ? version : read_highest_version(frags);
  }

  // Whether the loss of a journal entry explains that the first name of `record` is absent, and no newer
  // record of its directory lacks the name.
  bool is_lost_with_journal(const InodeRecord& record) const {
    if (!record.journal || !backup_.is_lost(record.journal->creation)) return false;
    const DentryName& name = record.names.front();
    if (recreated_inodes_.contains(name.parent)) return true;
    if (!losses_.damaged_directories.contains(name.parent))
      return read_fnode_version(name) < record.journal->version;
    return losses_.short_directories.contains(name.parent) || inodes_.contains(name.parent) ||
           statuses_.at(name.parent).mtime_ns < count_nanoseconds(record.btime);
  }

  // Whether the directory still counts the name, and has not changed since the backup or is absent itself.
  bool is_still_counted(const InodeRecord& record) const {
    const uint64_t parent = record.names.front().parent;
    if (counted_directories_.contains(parent)) return S_ISDIR(record.mode);
    // A deletion in a lost journal has removed a file's object too. A directory's object is a dirfrag.
    return losses_.short_directories.contains(parent) && is_present(parent) &&
           (S_ISDIR(record.mode) || !backup_.has_lost_journal()) &&
           statuses_.at(parent).mtime_ns == count_nanoseconds(get_record(parent).mtime);
  }

  void add_entry(uint64_t inode, const DentryName& name, std::variant<Reason, EntryChange::Kind> decision) {
    const InodeRecord& record = get_record(inode);
    LostEntry entry{inode, record.mode & S_IFMT, backup_.format_path(name),
                    backup_.list_ancestors(name).size()};
    if (const Reason* reason = std::get_if<Reason>(&decision)) {
      entry.reason = *reason;
    } else {
      const auto kind = std::get<EntryChange::Kind>(decision);
      Proposal proposal{get_attributes(record)};
      sanitize_attributes(entry.file_type, proposal);
      entry.change = {
          .inode = inode,
          .path = entry.path,
          .source = backup_.describe_origin(),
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

  // The inode is older in the filesystem than in the backup. The job could not know, so it is only listed.
  void report_lost_update(uint64_t inode) {
    const InodeRecord& record = get_record(inode);
    if (!record.journal || !backup_.is_lost(record.journal->update) || inodes_.contains(inode) ||
        losses_.nameless_files.contains(inode) || !is_present(inode))
      return;
    const bool is_older = statuses_.at(inode).ctime_ns < count_nanoseconds(record.journal->ctime);
    // Each new entry sets a directory's ctime.
    if (S_ISDIR(record.mode)
            ? !has_same_ownership(inode, record) || (is_older && !has_same_state(inode, record))
            : is_older)
      add_entry(inode, record.names.front(), Reason::kUpdateLost);
  }

  bool has_same_state(uint64_t directory, const InodeRecord& record) const {
    const std::optional<store::MdsInode> inode = mds_.client.open_inode(directory);
    return inode && find_holder(record.names.front()) == directory &&
           std::ranges::all_of(record.xattrs, [&](const auto& xattr) {
             // The MDS does not return these two in the form in which it accepts them.
             return xattr.first == "ceph.dir.layout" || xattr.first == "ceph.dir.subvolume" ||
                    inode->read_xattr(xattr.first.c_str()) == xattr.second;
           });
  }

  void plan_creation(uint64_t inode) {
    const InodeRecord& record = get_record(inode);
    const DentryName& name = record.names.front();
    const bool has_lost_creation = record.journal && backup_.is_lost(record.journal->creation);
    if (!has_lost_creation && !losses_.short_directories.contains(name.parent) &&
        !counted_directories_.contains(name.parent))
      return;
    if (record.size > 0 || !(is_lost_with_journal(record) || is_still_counted(record)))
      return add_entry(inode, name, Reason::kPossiblyDeleted);
    propose_entry(inode, name, EntryChange::kCreate);
    for (const DentryName& link : std::span(record.names).subspan(1))
      add_entry(inode, link, Reason::kLinkUncounted);
  }

  void plan_names(uint64_t inode) {
    if (logged_inodes_.contains(inode) || !is_present(inode)) return;
    const InodeRecord& record = get_record(inode);
    const auto lost = inodes_.find(inode);
    const bool is_nameless = losses_.nameless_files.contains(inode);
    const auto counts = losses_.link_counts.find(inode);
    if (!is_nameless && counts == losses_.link_counts.end() &&
        (lost == inodes_.end() || record.names.size() == 1))
      return;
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
      if (lost->second.find_known_attributes() != nullptr)
        propose_entry(inode, lost_names.front(), EntryChange::kMove);
      lost_names.erase(lost_names.begin());
    } else if (is_nameless && lost_names.size() == 1) {
      return propose_entry(inode, lost_names.front(), EntryChange::kMove);
    }
    const bool are_counted = !is_nameless && counts != losses_.link_counts.end() &&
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

  BackupEvidence& backup_;
  const job::RecoveryJob& job_;
  engine::DatasetReader& plan_;
  const LostInodes& inodes_;
  const ParallelMds& mds_;
  const NameLosses losses_;
  std::set<uint64_t> reported_inodes_;
  std::set<uint64_t> logged_inodes_;
  std::set<uint64_t> counted_directories_;  // They are absent, and is_still_counted() holds.
  std::set<uint64_t> recreated_inodes_;
  std::set<uint64_t> outdated_directories_;  // The backup has a newer owner or mode than the filesystem.
  std::map<uint64_t, InodeStatus> statuses_;
  std::mutex mutex_;  // For entries_.
  LostEntries entries_;
};

}  // namespace

LostEntries plan_entries(BackupEvidence& backup, const job::RecoveryJob& job, engine::DatasetReader& plan,
                         const LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  return EntryPlanner(backup, job, plan, inodes, mds).plan_all(log);
}

}  // namespace nsrebuild::restore

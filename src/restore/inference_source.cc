// The rules of --infer: see journal/access-inference.md.
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "restore/attribute_source.h"
#include "restore/surviving_tree.h"

namespace nsrebuild::restore {
namespace {

using Decision = Decisions::mapped_type;

// What survives below a directory. The walk ends at the second owner.
struct SubtreeOwners {
  std::set<uint32_t> uids;
  std::map<uint32_t, uint64_t> counts_by_gid;
  bool has_files = false;  // Known or not.
  bool is_too_large = false;
};

class Inference {
 public:
  Inference(const LostInodes& inodes, const RepairedState& repaired, const ParallelMds& mds)
      : inodes_(inodes), repaired_(repaired), mds_(mds), tree_(inodes, repaired, mds) {}

  Decisions decide_all() {
    std::map<size_t, std::vector<const LostInode*>, std::greater<>> directories_by_depth;
    std::map<uint64_t, std::vector<const LostInode*>> files_by_parent;
    for (const auto& [inode, lost] : inodes_) {
      if (!lost.accepts_proposal(/*is_guess=*/true)) continue;
      decisions_[inode] = lost.is_in_lost_found() ? Reason::kInLostFound : Reason::kLocationUnknown;
      if (lost.is_in_lost_found() || (!lost.ancestors && !lost.is_link_promoted)) continue;
      if (lost.is_link_promoted) {
        decisions_[inode] = Reason::kHardLink;
      } else if (!lost.is_directory()) {
        files_by_parent[lost.ancestors->front()].push_back(&lost);
      } else if ((lost.current.permissions & S_IXOTH) == 0) {
        directories_by_depth[lost.ancestors->size()].push_back(&lost);
      } else {
        // It has been open with the mode of cephfs-data-scan, which a guess would narrow.
        decisions_[inode] = Reason::kNoOwner;
      }
    }
    for (const auto& [depth, directories] : directories_by_depth) decide_directories(directories);
    decide_files(files_by_parent);
    return std::move(decisions_);
  }

 private:
  // Whether a guess of this command or an earlier one gives the lost `inode` to `uid`.
  bool is_given_to(uint64_t inode, uint32_t uid) const {
    if (const auto found = decisions_.find(inode); found != decisions_.end()) {
      const Proposal* proposal = std::get_if<Proposal>(&found->second);
      return proposal != nullptr && proposal->attributes.uid == uid;
    }
    const LostInode& lost = inodes_.at(inode);
    return (lost.change ? lost.change->planned : lost.current).uid == uid;
  }

  // They have one depth, so each reads only the results for deeper ones.
  void decide_directories(const std::vector<const LostInode*>& directories) {
    std::vector<SubtreeOwners> owners(directories.size());
    std::vector<Decision> decisions(directories.size());
    mds_.for_each_index(directories.size(), [&](size_t index) {
      decisions[index] = decide_directory(*directories[index], owners[index]);
    });
    for (size_t index = 0; index < directories.size(); ++index) {
      subtrees_[directories[index]->inode] = std::move(owners[index]);
      decisions_.at(directories[index]->inode) = std::move(decisions[index]);
    }
  }

  struct Children {
    std::vector<uint64_t> unknown_inodes;
    bool has_setgid_directory = false;
    bool has_other_directory = false;
  };

  SubtreeOwners survey_subtree(uint64_t directory, Children& children) const {
    SubtreeOwners owners;
    const auto result = tree_.walk_subtree(directory, [&](const TreeEntry& entry, bool is_child) {
      const store::InodeStatus& status = entry.status;
      owners.has_files |= !entry.is_directory();
      if (entry.is_known) {
        owners.uids.insert(status.uid);
        ++owners.counts_by_gid[status.gid];
      }
      if (is_child && !entry.is_known) children.unknown_inodes.push_back(status.inode);
      if (is_child && entry.is_known && entry.is_directory())
        ((status.mode & S_ISGID) != 0 ? children.has_setgid_directory : children.has_other_directory) = true;
      const auto surveyed = subtrees_.find(status.inode);
      if (surveyed != subtrees_.end()) {
        const SubtreeOwners& below = surveyed->second;
        owners.uids.insert(below.uids.begin(), below.uids.end());
        for (const auto& [gid, count] : below.counts_by_gid) owners.counts_by_gid[gid] += count;
        owners.has_files |= below.has_files;
        owners.is_too_large |= below.is_too_large;
      }
      if (owners.uids.size() > 1) return SurvivingTree::kStop;
      return surveyed == subtrees_.end() ? SurvivingTree::kContinue : SurvivingTree::kSkipChildren;
    });
    owners.is_too_large |= result == SurvivingTree::kTooLarge;
    return owners;
  }

  Decision decide_directory(const LostInode& lost, SubtreeOwners& owners) const {
    Children children;
    owners = survey_subtree(lost.inode, children);
    const std::optional<PrivateDirectory> home = tree_.find_private_directory(*lost.ancestors);
    if (owners.uids.size() > 1) return home ? Reason::kSeveralOwners : decide_shared_directory(lost);
    if (owners.is_too_large) return Reason::kTooLarge;
    const uint32_t uid = !owners.uids.empty() ? *owners.uids.begin() : home ? home->uid : 0;
    if (home && uid != home->uid) return Reason::kSeveralOwners;
    if (uid == 0) return Reason::kNoOwner;
    if (!home && !std::ranges::all_of(children.unknown_inodes, [&](uint64_t inode) {
          const auto subtree = subtrees_.find(inode);
          return is_given_to(inode, uid) || (subtree != subtrees_.end() && !subtree->second.has_files);
        }))
      return Reason::kUnknownEntries;
    const TreeEntry parent = tree_.get_ancestor(lost.ancestors->front());
    const auto common =
        std::ranges::max_element(owners.counts_by_gid, {}, [](auto entry) { return entry.second; });
    const uint32_t gid = common != owners.counts_by_gid.end() ? common->first : home.value().gid;
    // A new subdirectory inherits the setgid bit.
    const bool is_setgid = !children.has_other_directory &&
                           (children.has_setgid_directory || (parent.is_known && parent.status.gid == gid &&
                                                              (parent.status.mode & S_ISGID) != 0));
    return Proposal{
        {uid, gid, static_cast<uint32_t>(S_IRWXU | (is_setgid ? S_ISGID : 0))},
        home ? "it is in this user's private directory" : "this user owns all that survives below it"};
  }

  Decision decide_shared_directory(const LostInode& lost) const {
    std::set<uint32_t> gids;
    std::set<uint32_t> directory_uids;
    bool are_directories_shared = true;
    bool are_entries_closed = true;
    const auto result = tree_.walk_subtree(lost.inode, [&](const TreeEntry& entry, bool /*is_child*/) {
      const store::InodeStatus& status = entry.status;
      const bool is_setgid_directory = entry.is_directory() && (status.mode & S_ISGID) != 0;
      const bool is_project = is_setgid_directory && status.uid == 0;
      are_entries_closed &= entry.is_known && (status.mode & (is_project ? S_IRWXO : S_IRWXG | S_IRWXO)) == 0;
      if (entry.is_known) gids.insert(status.gid);
      if (entry.is_known && entry.is_directory()) {
        are_directories_shared = are_directories_shared && is_setgid_directory;
        if (are_directories_shared && status.uid != 0 && directory_uids.size() < 2 &&
            (tree_.read_group_bits(entry) & S_IXGRP) != 0)
          directory_uids.insert(status.uid);
      }
      const bool may_qualify = are_entries_closed || (are_directories_shared && gids.size() <= 1);
      return may_qualify ? SurvivingTree::kSkipChildren : SurvivingTree::kStop;
    });
    if (result != SurvivingTree::kComplete)
      return result == SurvivingTree::kTooLarge ? Reason::kTooLarge : Reason::kSeveralOwners;
    if (are_entries_closed)
      return Proposal{{0, 0, S_IRWXU | S_IXGRP | S_IXOTH}, "each entry admits only its own user or project"};
    // Within a project, one member's private directory has the same group and setgid bit.
    const TreeEntry parent = tree_.get_ancestor(lost.ancestors->front());
    if (directory_uids.size() < 2 || *gids.begin() == 0 || !parent.is_known || parent.status.uid != 0 ||
        (parent.status.mode & (S_IWGRP | S_IWOTH)) != 0)
      return Reason::kSeveralOwners;
    // With the sticky bit, a member cannot remove or replace the entries of another.
    return Proposal{{0, *gids.begin(), S_ISGID | S_ISVTX | S_IRWXU | S_IRWXG},
                    "several members of this group have setgid directories in it"};
  }

  // Returns the private directory, if every directory up to it and every surviving sibling is its user's.
  std::variant<Reason, PrivateDirectory> find_file_owner(const std::vector<uint64_t>& ancestors) const {
    const std::optional<PrivateDirectory> home = tree_.find_private_directory(ancestors);
    if (!home) return Reason::kNotPrivate;
    for (auto ancestor = ancestors.begin(); *ancestor != home->inode; ++ancestor) {
      if (!tree_.get_ancestor(*ancestor).is_known && !is_given_to(*ancestor, home->uid))
        return Reason::kSeveralOwners;
    }
    const auto result = tree_.walk_subtree(ancestors.front(), [&](const TreeEntry& entry, bool /*is_child*/) {
      return entry.is_known && entry.status.uid != home->uid ? SurvivingTree::kStop
                                                             : SurvivingTree::kSkipChildren;
    });
    if (result == SurvivingTree::kComplete) return *home;
    return result == SurvivingTree::kTooLarge ? Reason::kTooLarge : Reason::kSeveralOwners;
  }

  void decide_files(const std::map<uint64_t, std::vector<const LostInode*>>& files_by_parent) {
    std::vector<std::span<const LostInode* const>> groups;
    groups.reserve(files_by_parent.size());
    for (const auto& [parent, files] : files_by_parent) groups.emplace_back(files);
    std::vector<std::variant<Reason, PrivateDirectory>> owners(groups.size());
    mds_.for_each_index(groups.size(), [&](size_t index) {
      owners[index] = find_file_owner(*groups[index].front()->ancestors);
    });
    std::map<uint64_t, std::map<uint64_t, uint32_t>> name_counts_by_home;
    for (size_t index = 0; index < groups.size(); ++index) {
      for (const LostInode* file : groups[index]) {
        const auto* home = std::get_if<PrivateDirectory>(&owners[index]);
        if (home == nullptr) {
          decisions_.at(file->inode) = std::get<Reason>(owners[index]);
          continue;
        }
        // A record of the file names another user.
        if (file->hint && file->hint->uid != 0 && file->hint->uid != home->uid) {
          decisions_.at(file->inode) = Reason::kSeveralOwners;
          continue;
        }
        // A link, unlink or rename since the repair may have removed a name outside the directory.
        if (file->had_one_name != true && file->status.ctime_ns != file->status.btime_ns &&
            file->status.ctime_ns >= repaired_.job_start_time_ns) {
          decisions_.at(file->inode) = Reason::kHardLink;
          continue;
        }
        decisions_.at(file->inode) =
            Proposal{{home->uid, home->gid, S_IRUSR | S_IWUSR}, "it is in this user's private directory"};
        if (file->status.link_count > 1) name_counts_by_home[home->inode][file->inode] = 0;
      }
    }
    std::vector<std::pair<uint64_t, std::map<uint64_t, uint32_t>>> homes(name_counts_by_home.begin(),
                                                                         name_counts_by_home.end());
    mds_.for_each_index(homes.size(),
                        [&](size_t index) { check_hard_links(homes[index].first, homes[index].second); });
  }

  // Withdraws the proposal for each file of `name_counts` that has a name outside `home`.
  void check_hard_links(uint64_t home, std::map<uint64_t, uint32_t>& name_counts) {
    const auto result = tree_.walk_subtree(home, [&](const TreeEntry& entry, bool /*is_child*/) {
      const auto found = name_counts.find(entry.status.inode);
      if (found != name_counts.end() && ++found->second >= entry.status.link_count) name_counts.erase(found);
      return name_counts.empty() ? SurvivingTree::kStop : SurvivingTree::kContinue;
    });
    for (const auto& [inode, count] : name_counts)
      decisions_.at(inode) = result == SurvivingTree::kTooLarge ? Reason::kTooLarge : Reason::kHardLink;
  }

  const LostInodes& inodes_;
  const RepairedState& repaired_;
  const ParallelMds& mds_;
  SurvivingTree tree_;
  std::map<uint64_t, SubtreeOwners> subtrees_;
  Decisions decisions_;
};

class InferenceSource : public AttributeSource {
 public:
  explicit InferenceSource(RepairedState repaired) : repaired_(std::move(repaired)) {}

  std::string describe_origin() const override {
    return "inference from the owners and modes that survive now";
  }
  bool is_guess() const override { return true; }
  Decisions decide_attributes(const LostInodes& inodes, const ParallelMds& mds) const override {
    return Inference(inodes, repaired_, mds).decide_all();
  }

 private:
  RepairedState repaired_;
};

}  // namespace

std::unique_ptr<AttributeSource> make_inference_source(RepairedState repaired) {
  return std::make_unique<InferenceSource>(std::move(repaired));
}

}  // namespace nsrebuild::restore

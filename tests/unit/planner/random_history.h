// A random history of creates, renames, links, unlinks, partial flushes and damage.
#pragma once

#include <dirent.h>

#include <random>

#include "small_filesystem.h"

namespace nsrebuild::testing::random_history {

using Location = std::pair<InodeNumber, std::string>;
constexpr InodeNumber kRoot = cephfs::kRootInode;
constexpr InodeNumber kStray = cephfs::get_stray_inode(0, 0);
const Location kLostFound{0, ""};

struct ModelInode {
  bool is_directory = false;
  Location location;
  uint64_t version = 0;
  int link_count = 1;
};

struct ModelDirfrag {
  uint64_t version = 0;
  std::map<std::string, std::pair<InodeNumber, std::optional<ModelInode>>>
      entries;  // No inode for a hard link.
};

struct Tree {
  std::map<InodeNumber, Location> primaries;
  std::map<Location, InodeNumber> links;
};

enum class JournalState { kLost, kReadable, kPartlyReadable };

struct Disk {
  std::map<InodeNumber, ModelDirfrag> dirfrags;
  std::map<InodeNumber, std::vector<cephfs::Backpointer>> backtraces;
  std::set<InodeNumber> files_with_data;
  std::vector<cephfs::MetaBlob> readable_events;
};

// A metadata server that flushes dirfrags and backtraces in any order. One clock gives every version.
class History {
 public:
  History(uint64_t seed, JournalState journal_state, SmallFilesystem& fs) : random_(seed), fs_(fs) {
    for (int step = 0; step < 400; ++step) run_step();
    for (int count = static_cast<int>(random_() % 4); count > 0; --count) swap_with_parent(pick_directory());
    for (int count = static_cast<int>(random_() % 6); count > 0; --count)
      disk.dirfrags.erase(pick_directory());
    for (int count = static_cast<int>(random_() % 6); count > 0; --count) disk.backtraces.erase(pick_inode());
    write_disk();
    if (journal_state == JournalState::kLost) {
      fs.write_journal({});
    } else {
      write_journal(journal_state);
    }
  }

  // The tree in the memory of the metadata server, with its strays.
  Tree get_final_tree() const {
    Tree tree;
    for (const auto& [location, inode] : entries_) {
      if (inodes_.at(inode).location == location) {
        tree.primaries[inode] = location;
      } else {
        tree.links[location] = inode;
      }
    }
    return tree;
  }

  Disk disk;
  std::set<InodeNumber> directories{kRoot};

 private:
  template <class Container>
  auto pick_element(const Container& container) {
    return *std::next(container.begin(), random_() % container.size());
  }
  InodeNumber pick_directory() { return pick_element(directories); }
  InodeNumber pick_inode() { return inodes_.empty() ? 0 : pick_element(inodes_).first; }

  bool is_within(InodeNumber inode, InodeNumber ancestor) const {
    while (inode != ancestor && inodes_.contains(inode)) inode = inodes_.at(inode).location.first;
    return inode == ancestor;
  }

  static cephfs::InodeStore make_inode_store(InodeNumber number, const ModelInode& state) {
    cephfs::Inode inode = state.is_directory ? cephfs::make_inode(number, S_IFDIR | 0755, {1, 0})
                                             : cephfs::make_inode(number, S_IFREG | 0644, {1, 0},
                                                                  cephfs::make_default_layout(kDataPool));
    inode.version = state.version;
    inode.nlink = state.link_count;
    return {inode};
  }

  // Like an MDS, it first journals the directory's ancestors as context.
  cephfs::Dirlump& journal_directory(InodeNumber directory) {
    if (inodes_.contains(directory) && !event_.lumps.contains({directory})) journal_inode(directory, 0);
    cephfs::Dirlump& lump = event_.add_lump({directory});
    lump.fnode.version = clock_;
    return lump;
  }

  void journal_inode(InodeNumber inode, uint8_t bit_state = cephfs::kFullBitDirty) {
    const ModelInode& state = inodes_.at(inode);
    journal_directory(state.location.first)
        .full_bits.push_back({.name = state.location.second,
                              .version = state.version,
                              .store = make_inode_store(inode, state),
                              .state = bit_state});
  }

  void journal_removal(const Location& location) {
    journal_directory(location.first).null_bits.push_back({.name = location.second, .version = clock_});
  }

  void finish_event() {
    if (!event_.lumps.empty()) events_.push_back(std::exchange(event_, {}));
  }

  void move_inode(InodeNumber inode, const Location& target) {
    const Location source = inodes_[inode].location;
    entries_.erase(source);
    entries_[inodes_[inode].location = target] = inode;
    inodes_[inode].version = ++clock_;
    if (source.first != 0) journal_removal(source);
    journal_inode(inode);
    finish_event();
  }

  void unlink_entry(const Location& location) {
    const InodeNumber inode = entries_.at(location);
    ModelInode& state = inodes_.at(inode);
    if (state.is_directory) return;
    --state.link_count;
    state.version = ++clock_;
    entries_.erase(location);
    if (location == state.location) {
      move_inode(inode, {kStray, cephfs::format_stray_dentry_name(inode)});
    } else {
      journal_removal(location);
      journal_inode(inode);
      finish_event();
    }
    if (state.link_count > 0 || random_() % 2 == 0) return;
    journal_removal(state.location);
    event_.destroyed_inodes.push_back(inode);
    finish_event();
    entries_.erase(state.location);
    inodes_.erase(inode);
    disk.backtraces.erase(inode);
    disk.files_with_data.erase(inode);
  }

  void flush_dirfrag(InodeNumber directory) {
    ModelDirfrag& dirfrag = disk.dirfrags[directory] = {++clock_};
    for (const auto& [location, inode] : entries_) {
      if (location.first != directory) continue;
      const ModelInode& state = inodes_.at(inode);
      dirfrag.entries[location.second] = {inode,
                                          state.location == location ? std::optional(state) : std::nullopt};
    }
  }

  void flush_backtrace(InodeNumber inode) {
    std::vector<cephfs::Backpointer>& ancestors = disk.backtraces[inode] = {};
    for (; inodes_.contains(inode); inode = ancestors.back().parent) {
      const ModelInode& state = inodes_.at(inode);
      ancestors.push_back({state.location.first, state.location.second, state.version});
    }
  }

  void run_step() {
    const Location target{pick_directory(), std::string(1, static_cast<char>('a' + random_() % 4))};
    const InodeNumber inode = pick_inode();
    const bool is_linked = inode != 0 && inodes_.at(inode).location.first != kStray;
    const uint64_t action = random_() % 12;
    if (action < 3) return flush_dirfrag(action == 0 && random_() % 3 == 0 ? kStray : target.first);
    if (action < 6) return inode != 0 ? flush_backtrace(inode) : void();
    if (entries_.contains(target)) return unlink_entry(target);
    if (action < 8) {
      const InodeNumber created = fs_.allocate_inode();
      inodes_[created].is_directory = random_() % 4 == 0;
      (inodes_[created].is_directory ? directories : disk.files_with_data).insert(created);
      move_inode(created, target);
    } else if (action < 11 && is_linked && !is_within(target.first, inode)) {
      move_inode(inode, target);
    } else if (is_linked && !inodes_.at(inode).is_directory) {
      entries_[target] = inode;
      ++inodes_[inode].link_count;
      inodes_[inode].version = ++clock_;
      journal_directory(target.first)
          .remote_bits.push_back(
              {.name = target.second, .version = clock_, .inode = inode, .dentry_type = DT_REG});
      journal_inode(inode);
      finish_event();
    }
  }

  // Only the second rename is stored, so the newest claims of the two directories can form a cycle.
  void swap_with_parent(InodeNumber directory) {
    if (directory == kRoot || inodes_.at(directory).location.first == kRoot) return;
    const InodeNumber parent = inodes_.at(directory).location.first;
    const std::string name = std::to_string(clock_);
    move_inode(directory, {inodes_.at(parent).location.first, name});
    move_inode(parent, {directory, name});
    flush_dirfrag(directory);
  }

  void write_disk() {
    for (const auto& [directory, dirfrag] : disk.dirfrags) {
      fs_.write_object(
          {.object = get_dirfrag(directory), .omap_header = cephfs::encode_fnode({dirfrag.version})});
      for (const auto& [name, entry] : dirfrag.entries) {
        const auto& [number, state] = entry;
        fs_.write_dentry(directory, name,
                         state ? cephfs::make_primary_dentry(make_inode_store(number, *state))
                               : cephfs::make_remote_dentry(number, DT_REG));
      }
    }
    for (const InodeNumber file : disk.files_with_data)
      fs_.write_object({.object = get_data_object(file), .replace_data = "data"});
    for (const auto& [inode, ancestors] : disk.backtraces) {
      fs_.write_backtrace(directories.contains(inode) ? kMetadataPool : kDataPool, inode, ancestors);
    }
  }

  // A partly readable journal has lost its tail, a range of its events, or both.
  void write_journal(JournalState journal_state) {
    const uint64_t losses = journal_state == JournalState::kReadable ? 0 : 1 + random_() % 3;
    if ((losses & 1) != 0) events_.resize(1 + random_() % events_.size());
    const size_t first_lost_index = random_() % events_.size();
    const size_t lost_count = (losses & 2) != 0 ? 1 + random_() % 40 : 0;
    std::vector payloads{cephfs::encode_journal_event({cephfs::ResetJournalEvent{}})};
    for (size_t index = 0; index < events_.size(); ++index) {
      const bool is_lost = index >= first_lost_index && index < first_lost_index + lost_count;
      payloads.push_back(
          is_lost ? "undecodable"
                  : cephfs::encode_journal_event({cephfs::UpdateEvent{.metablob = events_[index]}}));
      if (!is_lost) disk.readable_events.push_back(events_[index]);
    }
    fs_.write_log(cephfs::get_journal_inode(0), payloads);
  }

  std::mt19937_64 random_;
  SmallFilesystem& fs_;
  uint64_t clock_ = 10;
  std::map<InodeNumber, ModelInode> inodes_;
  std::map<Location, InodeNumber> entries_;
  cephfs::MetaBlob event_;
  std::vector<cephfs::MetaBlob> events_;
};

}  // namespace nsrebuild::testing::random_history

// Random histories of creates, renames, links, unlinks, partial flushes and damage, with the journal lost.
// The model below applies docs/decision-rules.md naively to what each history left on disk.
#include <dirent.h>
#include <gtest/gtest.h>

#include <random>
#include <tuple>

#include "small_filesystem.h"

namespace nsrebuild::testing {
namespace {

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

struct Disk {
  std::map<InodeNumber, ModelDirfrag> dirfrags;
  std::map<InodeNumber, std::vector<cephfs::Backpointer>> backtraces;
  std::set<InodeNumber> files_with_data;
};

// A metadata server that flushes dirfrags and backtraces in any order. One clock gives every version.
class History {
 public:
  History(uint64_t seed, SmallFilesystem& fs) : random_(seed), fs_(fs) {
    for (int step = 0; step < 400; ++step) run_step();
    for (int count = static_cast<int>(random_() % 4); count > 0; --count) swap_with_parent(pick_directory());
    for (int count = static_cast<int>(random_() % 6); count > 0; --count)
      disk.dirfrags.erase(pick_directory());
    for (int count = static_cast<int>(random_() % 6); count > 0; --count) disk.backtraces.erase(pick_inode());
    write_disk();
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

  void move_inode(InodeNumber inode, const Location& target) {
    entries_.erase(inodes_[inode].location);
    entries_[inodes_[inode].location = target] = inode;
    inodes_[inode].version = ++clock_;
  }

  void unlink_entry(const Location& location) {
    const InodeNumber inode = entries_.at(location);
    ModelInode& state = inodes_.at(inode);
    if (state.is_directory) return;
    --state.link_count;
    state.version = ++clock_;
    entries_.erase(location);
    if (location == state.location) move_inode(inode, {kStray, cephfs::format_stray_dentry_name(inode)});
    if (state.link_count > 0 || random_() % 2 == 0) return;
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
        cephfs::Dentry dentry = cephfs::make_remote_dentry(number, DT_REG);
        if (state) {
          dentry = cephfs::make_primary_dentry(
              {state->is_directory ? cephfs::make_inode(number, S_IFDIR | 0755, {1, 0})
                                   : cephfs::make_inode(number, S_IFREG | 0644, {1, 0},
                                                        cephfs::make_default_layout(kDataPool))});
          dentry.store.inode.version = state->version;
          dentry.store.inode.nlink = state->link_count;
        }
        fs_.write_dentry(directory, name, dentry);
      }
    }
    for (const InodeNumber file : disk.files_with_data)
      fs_.write_object({.object = get_data_object(file), .replace_data = "data"});
    for (const auto& [inode, ancestors] : disk.backtraces) {
      fs_.write_backtrace(directories.contains(inode) ? kMetadataPool : kDataPool, inode, ancestors);
    }
  }

  std::mt19937_64 random_;
  SmallFilesystem& fs_;
  uint64_t clock_ = 10;
  std::map<InodeNumber, ModelInode> inodes_;
  std::map<Location, InodeNumber> entries_;
};

struct Tree {
  std::map<InodeNumber, Location> primaries;
  std::map<Location, InodeNumber> links;
};

class Model {
 public:
  explicit Model(const Disk& disk) {
    collect_claims(disk);
    find_existing_inodes(disk);
    settle_names();
    cut_cycles();
    promote_links();
  }

  Tree tree;

 private:
  struct Claim {
    uint64_t version = 0;
    int strength = 0;  // 2 for a dentry, 1 for the inode's own backtrace, 0 for a descendant's.
    Location location;
    auto operator<=>(const Claim&) const = default;
  };

  void add_claim(InodeNumber inode, const Claim& claim) {
    winners_[inode] = std::max(winners_[inode], claim);
  }
  bool is_stray(InodeNumber inode) const {
    return winners_.contains(inode) && winners_.at(inode).location.first == kStray;
  }
  bool has_no_links(InodeNumber inode) const {
    return is_stray(inode) && newest_.contains(inode) && newest_.at(inode).link_count == 0;
  }

  void collect_claims(const Disk& disk) {
    for (const auto& [directory, dirfrag] : disk.dirfrags) {
      for (const auto& [name, entry] : dirfrag.entries) {
        const auto& [inode, state] = entry;
        if (!state) {
          stored_links_.emplace(inode, Claim{dirfrag.version, 2, {directory, name}});
          continue;
        }
        add_claim(inode, {state->version, 2, {directory, name}});
        if (state->version > newest_[inode].version) newest_[inode] = *state;
      }
    }
    for (const auto& [owner, ancestors] : disk.backtraces) {
      InodeNumber inode = owner;
      for (const cephfs::Backpointer& entry : ancestors) {
        add_claim(inode, {entry.version, inode == owner ? 1 : 0, {entry.parent, entry.name}});
        inode = entry.parent;
      }
    }
  }

  void add_with_ancestors(InodeNumber inode) {
    while (cephfs::is_regular_inode(inode) && tree.primaries.emplace(inode, kLostFound).second) {
      if (!winners_.contains(inode) || is_stray(inode)) return;
      inode = (tree.primaries[inode] = winners_.at(inode).location).first;
    }
  }

  void find_existing_inodes(const Disk& disk) {
    for (const InodeNumber inode : disk.files_with_data) add_with_ancestors(inode);
    for (const auto& entry : disk.dirfrags) add_with_ancestors(entry.first);
    for (const auto& entry : disk.backtraces) add_with_ancestors(entry.first);
    for (const auto& [inode, state] : newest_) {
      if (!is_stray(inode) || (!has_no_links(inode) && stored_links_.contains(inode)))
        add_with_ancestors(inode);
    }
  }

  void settle_names() {
    std::map<Location, std::tuple<uint64_t, InodeNumber, bool>>
        holders;  // Version, inode, and whether it is a link.
    for (const auto& [inode, location] : tree.primaries) {
      if (location != kLostFound)
        holders[location] = std::max(holders[location], {winners_.at(inode).version, inode, false});
    }
    for (const auto& [inode, claim] : stored_links_) {
      if (!tree.primaries.contains(inode) || has_no_links(inode) ||
          tree.primaries.at(inode) == claim.location)
        continue;
      holders[claim.location] = std::max(holders[claim.location], {claim.version, inode, true});
    }
    for (auto& [inode, location] : tree.primaries) {
      if (location != kLostFound && std::get<1>(holders.at(location)) != inode) location = kLostFound;
    }
    for (const auto& [location, holder] : holders) {
      if (std::get<bool>(holder)) tree.links[location] = std::get<1>(holder);
    }
  }

  void cut_cycles() {
    for (const auto& start : tree.primaries) {
      std::vector<InodeNumber> path{start.first};
      while (tree.primaries.contains(path.back()) && path.size() <= tree.primaries.size()) {
        path.push_back(tree.primaries.at(path.back()).first);
        if (path.back() != start.first) continue;
        const InodeNumber weakest =
            *std::min_element(path.begin(), path.end(), [&](InodeNumber left, InodeNumber right) {
              return std::tie(winners_.at(left).strength, winners_.at(left).version) <
                     std::tie(winners_.at(right).strength, winners_.at(right).version);
            });
        tree.primaries[weakest] = kLostFound;
        break;
      }
    }
  }

  void promote_links() {
    std::erase_if(tree.links, [&](const auto& link) {
      const bool is_promoted = tree.primaries.at(link.second) == kLostFound &&
                               (is_stray(link.second) || !winners_.contains(link.second));
      if (is_promoted) tree.primaries[link.second] = link.first;
      return is_promoted;
    });
  }

  std::map<InodeNumber, Claim> winners_;
  std::map<InodeNumber, ModelInode> newest_;
  std::multimap<InodeNumber, Claim> stored_links_;
};

// The directories of lost+found itself are left out. Reading every inode once from the root shows P1 and P2.
Tree read_recovered_tree(SmallFilesystem& fs, InodeNumber first_inode) {
  const std::map<std::string, cephfs::Dentry> dentries = fs.read_tree();
  Tree tree;
  std::map<InodeNumber, int> unmatched_links;
  for (const auto& [path, dentry] : dentries) {
    const InodeNumber inode = dentry.get_inode_number();
    if (inode < first_inode) continue;
    const size_t slash = path.rfind('/');
    const InodeNumber parent = slash == 0 ? kRoot : dentries.at(path.substr(0, slash)).get_inode_number();
    const Location location =
        parent == kRoot || parent >= first_inode ? Location(parent, path.substr(slash + 1)) : kLostFound;
    EXPECT_TRUE(dentry.is_primary() ? tree.primaries.emplace(inode, location).second
                                    : tree.links.emplace(location, inode).second);
    unmatched_links[inode] += dentry.is_primary() ? dentry.store.inode.nlink - 1 : -1;
  }
  for (const auto& [inode, count] : unmatched_links) EXPECT_EQ(count, 0) << "nlink of " << inode;
  return tree;
}

class RandomHistoryTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(RandomHistoryTest, RecoveryMatchesTheModel) {
  SmallFilesystem fs;
  const InodeNumber first_inode = fs.allocate_inode();
  const History history(GetParam(), fs);
  const lab::MemoryStore damaged = fs.get_store();
  const RecoveryOutcome outcome = fs.recover();

  const Tree actual = read_recovered_tree(fs, first_inode);
  const Tree expected = Model(history.disk).tree;
  EXPECT_GT(expected.primaries.size(), 10);
  EXPECT_EQ(actual.primaries, expected.primaries);
  EXPECT_EQ(actual.links, expected.links);
  const verify::Report report = fs.verify_tree();
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(fs.recover().summary.object_change_count, 0);

  fs.get_store() = damaged;
  const RecoveryOutcome rerun = fs.recover({.worker = {.thread_count = 7, .memory_limit_bytes = 1 << 20}});
  EXPECT_EQ(fs.verify_tree().digest, report.digest);
  EXPECT_EQ(serialize(rerun.audit_log), serialize(outcome.audit_log));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, ::testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace nsrebuild::testing

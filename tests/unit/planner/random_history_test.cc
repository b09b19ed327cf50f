// Recovers random histories. With the journal lost, the model below applies docs/decision-rules.md naively to
// what each history left on disk. With journal events, the history's own final tree is the reference.
#include "random_history.h"

#include <gtest/gtest.h>

#include <tuple>

namespace nsrebuild::testing::random_history {
namespace {

class Model {
 public:
  explicit Model(const Disk& disk) {
    collect_claims(disk);
    find_existing_inodes(disk);
    resolve_name_conflicts();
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

  void resolve_name_conflicts() {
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

// Each inode's location in its newest surviving record, and every hard link that a surviving record has.
struct SurvivingRecords {
  explicit SurvivingRecords(const Disk& disk) {
    for (const auto& [directory, dirfrag] : disk.dirfrags) {
      for (const auto& [name, entry] : dirfrag.entries) {
        if (entry.second) {
          add_location(entry.first, entry.second->version, {directory, name});
        } else {
          links.insert({entry.first, {directory, name}});
        }
      }
    }
    for (const auto& [owner, ancestors] : disk.backtraces) {
      InodeNumber inode = owner;
      for (const cephfs::Backpointer& entry : ancestors)
        add_location(std::exchange(inode, entry.parent), entry.version, {entry.parent, entry.name});
    }
    for (const cephfs::MetaBlob& event : disk.readable_events) {
      for (const auto& [dirfrag, lump] : event.lumps) {
        for (const cephfs::FullBit& bit : lump.full_bits)
          add_location(bit.store.inode.number, bit.version, {dirfrag.inode, bit.name});
        for (const cephfs::RemoteBit& bit : lump.remote_bits)
          links.insert({bit.inode, {dirfrag.inode, bit.name}});
      }
    }
  }

  void add_location(InodeNumber inode, uint64_t version, const Location& location) {
    if (version <= versions[inode]) return;
    versions[inode] = version;
    locations[inode] = location;
  }

  Location get_location(InodeNumber inode) const {
    return locations.contains(inode) ? locations.at(inode) : kLostFound;
  }

  bool is_in_cycle(InodeNumber inode) const {
    InodeNumber ancestor = inode;
    for (size_t depth = 0; depth < locations.size(); ++depth) {
      ancestor = get_location(ancestor).first;
      if (ancestor == inode) return true;
    }
    return false;
  }

  std::map<InodeNumber, uint64_t> versions;
  std::map<InodeNumber, Location> locations;
  std::set<std::pair<InodeNumber, Location>> links;
};

// Returns the inode of each name outside lost+found and the stray directory, whether primary or remote.
std::map<Location, InodeNumber> list_names(const Tree& tree) {
  std::map<Location, InodeNumber> names = tree.links;
  for (const auto& [inode, location] : tree.primaries) {
    if (location != kLostFound && location.first != kStray) names[location] = inode;
  }
  return names;
}

class RandomHistoryTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  // Also checks that the result is consistent, stable under a second recovery, and deterministic.
  Tree recover_tree() {
    const lab::MemoryStore damaged = fs.get_store();
    const RecoveryOutcome outcome = fs.recover();
    Tree tree = read_recovered_tree(fs, first_inode);
    const verify::Report report = fs.verify_tree();
    EXPECT_TRUE(report.is_consistent());
    EXPECT_EQ(fs.recover().summary.object_change_count, 0);

    fs.get_store() = damaged;
    const RecoveryOutcome rerun = fs.recover({.worker = {.thread_count = 7, .memory_limit_bytes = 1 << 20}});
    EXPECT_EQ(fs.verify_tree().digest, report.digest);
    EXPECT_EQ(serialize(rerun.audit_log), serialize(outcome.audit_log));
    return tree;
  }

  SmallFilesystem fs;
  const InodeNumber first_inode = fs.allocate_inode();
};

TEST_P(RandomHistoryTest, RecoveryMatchesTheModel) {
  const History history(GetParam(), JournalState::kLost, fs);
  const Tree actual = recover_tree();
  const Tree expected = Model(history.disk).tree;
  EXPECT_GT(expected.primaries.size(), 10);
  EXPECT_EQ(actual.primaries, expected.primaries);
  EXPECT_EQ(actual.links, expected.links);
}

TEST_P(RandomHistoryTest, ReadableJournalGivesTheFinalTree) {
  const History history(GetParam(), JournalState::kReadable, fs);
  const Tree actual = recover_tree();
  EXPECT_EQ(list_names(actual), list_names(history.get_final_tree()));
  for (const InodeNumber file : history.disk.files_with_data)
    EXPECT_TRUE(actual.primaries.contains(file)) << file;
}

TEST_P(RandomHistoryTest, PartlyReadableJournalKeepsEveryFinalNameThatHasARecord) {
  const History history(GetParam(), JournalState::kPartlyReadable, fs);
  const Tree actual = recover_tree();
  const Tree final_tree = history.get_final_tree();
  const SurvivingRecords records(history.disk);
  for (const InodeNumber file : history.disk.files_with_data)
    EXPECT_TRUE(actual.primaries.contains(file)) << file;
  std::map<Location, InodeNumber> names = list_names(actual);
  for (const auto& [location, inode] : names) {
    EXPECT_TRUE(records.get_location(inode) == location || records.links.contains({inode, location}))
        << inode;
  }
  for (const auto& [inode, location] : final_tree.primaries) {
    if (location.first == kStray || records.get_location(inode) != location || records.is_in_cycle(inode))
      continue;
    EXPECT_EQ(names[location], inode) << "primary " << location.first << "/" << location.second;
  }
  for (const auto& [location, inode] : final_tree.links) {
    if (!records.links.contains({inode, location})) continue;
    EXPECT_EQ(names[location], inode) << "link " << location.first << "/" << location.second;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, ::testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace nsrebuild::testing::random_history

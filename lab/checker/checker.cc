#include "lab/checker/checker.h"

#include <absl/container/node_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "lab/checker/lost_and_found.h"
#include "lab/generator/metadata.h"

namespace nsrebuild::lab {
namespace {

// By node index. nullopt if the directory is not at its expected path.
using StoredDirectories = absl::node_hash_map<uint64_t, std::optional<cephfs::InodeStore>>;

// What the work units of a shard share.
struct CheckContext {
  store::ObjectReader& reader;
  const NamespaceTree& tree;
  const ExpectedTree& expected;
  const InodeChecker& inode_checker;
  LostAndFound& lost_and_found;
  StoredDirectories top_directories;  // The root and its children, which every unit would look up.
};

void check_strays(const CheckContext& context, CheckReport& report) {
  const NamespaceParameters& parameters = context.tree.get_parameters();
  std::vector<cephfs::DirfragId> strays;
  for (uint32_t rank = 0; rank < parameters.rank_count; ++rank) {
    for (uint32_t index = 0; index < cephfs::kStrayDirectoriesPerRank; ++index) {
      strays.push_back({cephfs::get_stray_inode(rank, index), {}});
    }
  }
  StoredTree(context.reader, parameters.metadata_pool, report).require_no_entries(strays);
}

// Checks the directories of one work unit, and the lost+found entries of its nodes.
class UnitChecker {
 public:
  explicit UnitChecker(const CheckContext& context)
      : context_(context),
        tree_(context.tree),
        stored_tree_(context.reader, tree_.get_parameters().metadata_pool, report_),
        stored_directories_(context.top_directories) {}

  StoredDirectories resolve_top_directories() {
    const Directory root = tree_.locate_node(0).get_directory();
    std::vector<Node> directories;
    for (uint32_t child = 0; child < root.child_count; ++child) {
      directories.push_back(tree_.locate_node(tree_.get_child(root, child).index));
    }
    resolve_directories(directories);
    return stored_directories_;
  }

  CheckReport check_unit(const WorkUnit& unit) {
    std::vector<Node> directories;
    for (uint64_t index = unit.first_node; index < unit.end_node; ++index) {
      Node node = tree_.locate_node(index);
      if (!unit.leaf_ordinal && !node.is_root()) match_lost_entry(node);
      if (node.is_directory() && is_huge_directory(tree_, node) == unit.leaf_ordinal.has_value()) {
        directories.push_back(std::move(node));
      }
    }
    resolve_directories(directories);
    // A directory that cannot be found is reported with its parent's entries.
    std::erase_if(directories, [&](const Node& node) { return !stored_directories_.at(node.get_index()); });

    std::vector<DirectoryRange> ranges;
    for (const Node& node : directories) {
      const uint32_t bits = unit.leaf_ordinal ? get_split_bits(tree_, node.get_directory()) : 0;
      ranges.push_back(
          {&stored_directories_.at(node.get_index()).value(), get_leaf(bits, unit.leaf_ordinal.value_or(0))});
    }
    const std::vector<std::vector<StoredEntry>> entries = stored_tree_.read_ranges(ranges);
    for (size_t index = 0; index < directories.size(); ++index) {
      match_entries(directories[index], *ranges[index].directory, unit.leaf_ordinal, entries[index]);
    }
    stored_tree_.require_no_entries(replaced_dirfrags_);
    context_.inode_checker.check_inodes(matches_, report_);
    return report_;
  }

 private:
  using PendingDirectories = std::map<uint64_t, std::pair<cephfs::InodeNumber, Location>>;

  void match_lost_entry(const Node& node) {
    const std::optional<Placement> placement = context_.expected.get_placement(node);
    if (!placement || placement->lost_reason == LostReason::kNone) return;
    const StoredEntry* stored = context_.lost_and_found.find_entry(node, *placement);
    if (stored == nullptr) {
      return report_.add_violation(
          Violation::kMissingEntry,
          fmt::format("'{}' in lost+found", LostAndFound::format_name(node, *placement)));
    }
    ++report_.lost_and_found_count;
    matches_.push_back({node, placement->location, stored});
  }

  // Adds `node` and its expected ancestors to `pending`, up to one whose stored inode needs no lookup.
  void add_pending(Node node, PendingDirectories& pending) {
    while (!stored_directories_.contains(node.get_index()) && !pending.contains(node.get_index())) {
      const std::optional<Placement> placement = context_.expected.get_placement(node);
      if (!placement || placement->lost_reason != LostReason::kNone) {
        const StoredEntry* entry = placement ? context_.lost_and_found.find_entry(node, *placement) : nullptr;
        stored_directories_[node.get_index()] = entry != nullptr ? std::optional(entry->store) : std::nullopt;
        return;
      }
      pending[node.get_index()] = {get_inode_number(node), placement->location};
      node = tree_.locate_node(placement->location.parent);
    }
  }

  // Fills stored_directories_ by looking up the expected paths, one level per batch. A directory's inode is
  // needed for its fragtree.
  void resolve_directories(const std::vector<Node>& directories) {
    PendingDirectories pending;
    for (const Node& node : directories) add_pending(node, pending);
    while (!pending.empty()) {
      const size_t pending_count = pending.size();
      std::vector<std::pair<const cephfs::InodeStore*, std::string>> names;
      std::vector<std::pair<uint64_t, cephfs::InodeNumber>> children;
      for (auto entry = pending.begin(); entry != pending.end();) {
        const Location& location = entry->second.second;
        const auto parent = stored_directories_.find(location.parent);
        if (parent == stored_directories_.end()) {
          ++entry;
          continue;
        }
        if (parent->second) {
          names.emplace_back(&parent->second.value(), location.name);
          children.emplace_back(entry->first, entry->second.first);
        } else {
          stored_directories_[entry->first] = std::nullopt;
        }
        entry = pending.erase(entry);
      }
      if (pending.size() == pending_count) throw std::logic_error("the expected tree has a cycle");
      std::vector<std::optional<cephfs::InodeStore>> inodes = stored_tree_.lookup_names(names);
      for (size_t index = 0; index < inodes.size(); ++index) {
        std::optional<cephfs::InodeStore>& inode = inodes[index];
        if (inode && inode->inode.number != children[index].second) inode.reset();
        stored_directories_[children[index].first] = std::move(inode);
      }
    }
  }

  std::map<std::string, MatchedEntry> list_expected_entries(const Node& directory,
                                                            const cephfs::InodeStore& stored,
                                                            std::optional<uint32_t> leaf_ordinal) {
    const uint32_t split_bits = get_split_bits(tree_, directory.get_directory());
    const uint32_t end_ordinal = leaf_ordinal ? *leaf_ordinal + 1 : 1U << split_bits;
    std::map<std::string, MatchedEntry> expected_entries;
    for (uint32_t ordinal = leaf_ordinal.value_or(0); ordinal < end_ordinal; ++ordinal) {
      const cephfs::Frag leaf = get_leaf(split_bits, ordinal);
      if (stored.frag_tree.find_leaf(leaf.get_prefix()) != leaf) {
        replaced_dirfrags_.push_back({stored.inode.number, leaf});
      }
      context_.expected.get_entries().visit_leaf(directory, ordinal, [&](DirectoryEntry& entry) {
        std::optional<Placement> placement = context_.expected.get_placement(entry.node);
        if (placement && placement->lost_reason == LostReason::kNone &&
            placement->location.parent == directory.get_index() && placement->location.name == entry.name) {
          expected_entries[entry.name] = {std::move(entry.node), std::move(placement->location)};
        }
      });
    }
    return expected_entries;
  }

  void match_entries(const Node& directory, const cephfs::InodeStore& stored,
                     std::optional<uint32_t> leaf_ordinal, const std::vector<StoredEntry>& entries) {
    std::map<std::string, MatchedEntry> expected_entries =
        list_expected_entries(directory, stored, leaf_ordinal);
    for (const StoredEntry& entry : entries) {
      if (directory.is_root() && entry.name == kLostAndFoundName) continue;
      const auto expected = expected_entries.find(entry.name);
      if (expected == expected_entries.end() ||
          get_inode_number(expected->second.node) != entry.store.inode.number) {
        report_.add_violation(Violation::kUnexpectedEntry,
                              fmt::format("inode {:#x} as {}", entry.store.inode.number,
                                          describe_dentry(entry.parent, entry.name)));
        continue;
      }
      expected->second.stored = &entry;
      matches_.push_back(std::move(expected->second));
      expected_entries.erase(expected);
    }
    for (const auto& [name, expected] : expected_entries) {
      report_.add_violation(Violation::kMissingEntry,
                            fmt::format("inode {:#x} as {}", get_inode_number(expected.node),
                                        describe_dentry(stored.inode.number, name)));
    }
  }

  const CheckContext& context_;
  const NamespaceTree& tree_;
  CheckReport report_;
  StoredTree stored_tree_;
  StoredDirectories stored_directories_;
  std::vector<MatchedEntry> matches_;
  std::vector<cephfs::DirfragId>
      replaced_dirfrags_;  // Generated leaves that the stored fragtree does not have.
};

}  // namespace

CheckReport check_filesystem(store::ObjectReader& reader, const NamespaceParameters& parameters,
                             const DamageParameters& damage, const Shard& shard) {
  const FilesystemImage image(parameters, damage);
  const ExpectedTree expected(image.get_history());
  const InodeChecker inode_checker(reader, image);
  CheckReport report;
  std::optional<cephfs::InodeStore> root =
      StoredTree(reader, parameters.metadata_pool, report).read_base_inode(cephfs::kRootInode);
  if (!root) return report;

  const bool is_first_shard = shard.index == 0;
  LostAndFound lost_and_found(reader, image.get_tree(), expected, inode_checker, *root,
                              is_first_shard ? &report : nullptr);
  CheckContext context{reader,        image.get_tree(), expected,
                       inode_checker, lost_and_found,   {{0, std::move(root)}}};
  context.top_directories = UnitChecker(context).resolve_top_directories();
  if (is_first_shard) check_strays(context, report);

  std::mutex mutex;
  run_work_units(image.get_tree(), shard, [&](const WorkUnit& unit) {
    const CheckReport unit_report = UnitChecker(context).check_unit(unit);
    const std::lock_guard lock(mutex);
    report.add_report(unit_report);
  });
  return report;
}

}  // namespace nsrebuild::lab

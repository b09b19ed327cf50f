#include "lab/checker/expected_tree.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "lab/generator/hard_links.h"
#include "lab/generator/metadata.h"

namespace nsrebuild::lab {
namespace {

std::optional<std::string> find_readable_link(const NamespaceTree& tree, const History& history,
                                              const Node& node) {
  std::optional<std::string> name = find_hard_link_name(tree, node);
  return name && history.is_dentry_readable(node.get_directory(), *name) ? name : std::nullopt;
}

}  // namespace

std::optional<Location> ExpectedTree::find_location(const Node& node) const {
  const NamespaceTree& tree = get_tree();
  const Directory parent = node.path[node.path.size() - (node.file ? 1 : 2)];
  const std::string name = tree.get_name(node);
  const uint64_t version = get_inode_version(tree.get_random(node.get_index()));
  const std::optional<Rename> rename = history_.find_rename(node);

  // The highest version wins, then the strongest source, the dentry that the own backtrace names, the lowest
  // parent inode and the lowest name.
  const bool has_backtrace = node.file || history_.has_backtrace_object(node.get_directory());
  const std::string& backtrace_name = rename && rename->is_backtrace_flushed ? rename->name : name;
  const uint64_t backtrace_parent =
      rename && rename->is_backtrace_flushed ? rename->destination : parent.index;
  std::optional<Location> winner;
  bool is_winner_confirmed = false;
  uint64_t winner_parent_inode = 0;
  bool has_attributes = false;
  const auto add_claim = [&](const Directory& directory, const std::string& claimed_name,
                             uint64_t claimed_version, EvidenceSource source) {
    has_attributes = has_attributes || source >= EvidenceSource::kDentry;
    const uint64_t parent_inode = get_inode_number(directory);
    const bool is_confirmed = source == EvidenceSource::kDentry && has_backtrace &&
                              directory.index == backtrace_parent && claimed_name == backtrace_name;
    if (winner &&
        std::tie(claimed_version, source, is_confirmed, winner_parent_inode, winner->name) <
            std::tie(winner->version, winner->source, is_winner_confirmed, parent_inode, claimed_name)) {
      return;
    }
    winner = Location{directory.index, claimed_name, claimed_version, source};
    winner_parent_inode = parent_inode;
    is_winner_confirmed = is_confirmed;
  };

  if (has_backtrace && !(rename && rename->is_backtrace_flushed)) {
    add_claim(parent, name, get_backtrace_version(tree, node), EvidenceSource::kOwnBacktrace);
  }
  if (history_.has_original_dentry(node) && history_.is_dentry_readable(parent, name)) {
    add_claim(parent, name, version, EvidenceSource::kDentry);
  }
  if (rename) {
    // The journal's null dentry cancels only claims to the old name, which its new dentry beats anyway.
    const Directory destination = tree.locate_node(rename->destination).get_directory();
    const auto add_claim_if = [&](bool survives, EvidenceSource source) {
      if (survives) add_claim(destination, rename->name, rename->version, source);
    };
    add_claim_if(rename->flushed_child.has_value(), EvidenceSource::kDescendantBacktrace);
    add_claim_if(has_backtrace && rename->is_backtrace_flushed, EvidenceSource::kOwnBacktrace);
    add_claim_if(rename->is_destination_flushed && history_.is_dentry_readable(destination, rename->name),
                 EvidenceSource::kDentry);
    add_claim_if(rename->journal_rank && !history_.is_journal_destroyed(*rename->journal_rank),
                 EvidenceSource::kJournal);
  }
  // Descendants record the generated location, with a version that beats no other claim.
  if (!winner && is_winning_parent(node)) {
    add_claim(parent, name, version - kMaxAncestorVersionLag, EvidenceSource::kDescendantBacktrace);
  }
  // An unchanged copy in a journal does not show that the directory still exists.
  if (winner && !node.file && history_.is_in_surviving_context(node.get_directory())) {
    add_claim(parent, name, history_.get_context_version(node.get_directory()), EvidenceSource::kJournal);
  }
  if (winner) winner->has_attributes = has_attributes;
  return winner;
}

bool ExpectedTree::is_winning_parent(const Node& directory) const {
  const uint32_t slot_count = entries_.count_slots(directory.get_directory());
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    const std::optional<DirectoryEntry> entry = entries_.get_entry(directory, slot);
    if (!entry) continue;
    const std::optional<Location> location = find_location(entry->node);
    if (location && location->parent == directory.get_index()) return true;
  }
  return false;
}

bool ExpectedTree::loses_name(const Node& file, const Location& location) const {
  std::optional<uint64_t> competitor_index;
  if (const std::optional<Rename> rename = history_.find_rename(file))
    competitor_index = rename->replaced_file;
  if (const std::optional<Rename> collision = history_.find_collision(file))
    competitor_index = collision->subject;
  if (!competitor_index) return false;

  const Node competitor = get_tree().locate_node(*competitor_index);
  const Location competitor_location = find_location(competitor).value();
  if (competitor_location.parent != location.parent || competitor_location.name != location.name)
    return false;
  // The highest version wins, then the strongest source, then the lowest inode.
  return std::tuple(location.version, location.source, get_inode_number(competitor)) <
         std::tuple(competitor_location.version, competitor_location.source, get_inode_number(file));
}

bool ExpectedTree::is_cut_from_cycle(const Node& directory) const {
  // A cycle's members are the generated path from its rename's subject down to that rename's destination.
  for (size_t top_depth = directory.path.size() - 1; top_depth > 0; --top_depth) {
    const Rename* rename = history_.find_directory_rename(directory.path[top_depth]);
    if (rename == nullptr || !rename->closes_cycle) continue;

    // The edge with the weakest source is cut, then that with the lowest version, then the lowest inode.
    std::vector<std::tuple<EvidenceSource, uint64_t, uint64_t>> edges;
    for (Node member = get_tree().locate_node(rename->destination); member.path.size() > top_depth;
         member = member.get_parent()) {
      const Location location = find_location(member).value();
      edges.emplace_back(location.source, location.version, get_inode_number(member));
    }
    return std::get<2>(*std::min_element(edges.begin(), edges.end())) == get_inode_number(directory);
  }
  return false;
}

std::optional<Placement> ExpectedTree::get_placement(const Node& node) const {
  std::optional<Location> location = find_location(node);
  if (!location) return std::nullopt;
  Placement placement{std::move(*location)};
  if (node.file && loses_name(node, placement.location)) {
    // A hard link becomes the primary dentry of a file that loses its name.
    if (std::optional<std::string> link = find_readable_link(get_tree(), history_, node)) {
      placement.location.parent = node.get_directory().index;
      placement.location.name = std::move(*link);
    } else {
      placement.lost_reason = LostReason::kNameCollision;
    }
  }
  if (!node.file && is_cut_from_cycle(node)) placement.lost_reason = LostReason::kCycle;
  return placement;
}

bool ExpectedTree::has_vacated_name(const Node& node, const Location& location) const {
  const std::optional<Rename> rename = history_.find_rename(node);
  if (!rename) return false;
  if (location.parent != rename->destination || location.name != rename->name)
    return rename->is_source_flushed;
  return location.source == EvidenceSource::kOwnBacktrace && !rename->is_destination_flushed &&
         rename->version <= kFnodeVersion;
}

bool ExpectedTree::requires_restriction(const Node& node, const Location& location) const {
  if (!node.file || !has_vacated_name(node, location) || loses_name(node, find_location(node).value()))
    return false;
  const Node parent_node = get_tree().locate_node(location.parent);
  const Directory& parent = parent_node.get_directory();
  // A journaled update that the dirfrag lacks shows that its fnode version is too high.
  if (parent_node.is_root() || history_.is_in_surviving_context(parent)) return false;
  const uint32_t leaf_ordinal = find_leaf_ordinal(get_split_bits(get_tree(), parent), location.name);
  return history_.get_dirfrag_damage(parent, leaf_ordinal) == DirfragDamage::kNone;
}

std::optional<std::string> ExpectedTree::find_surviving_link(const Node& node) const {
  const std::optional<std::string> name = find_readable_link(get_tree(), history_, node);
  return name && !loses_name(node, find_location(node).value()) ? name : std::nullopt;
}

}  // namespace nsrebuild::lab

#include "cephfs/frag.h"

#include <algorithm>
#include <span>

#include "base/jenkins_hash.h"

namespace nsrebuild::cephfs {
namespace {

// Returns the number of bits that `node` is split by, or 0 if it is a leaf or its split is out of range.
uint32_t get_split_bits(const FragTree& tree, Frag node) {
  const auto split = tree.splits.find(node);
  if (split == tree.splits.end()) return 0;
  const auto bits = static_cast<uint32_t>(split->second);
  return bits <= kFragHashBits - node.get_bits() ? bits : 0;
}

// Calls visit(node, is_leaf) for each reachable node in Frag order. Stops and returns false if the tree has
// more than kMaxLeafCount leaves.
template <class Visitor>
bool visit_nodes(const FragTree& tree, Visitor visit) {
  size_t leaf_count = 1;
  for (std::vector<Frag> stack{Frag{}}; !stack.empty();) {
    const Frag node = stack.back();
    stack.pop_back();
    const uint32_t bits = get_split_bits(tree, node);
    visit(node, bits == 0);
    if (bits == 0) continue;
    leaf_count += (size_t{1} << bits) - 1;
    if (leaf_count > kMaxLeafCount) return false;
    for (uint32_t index = 1U << bits; index-- > 0;) stack.push_back(node.get_child(index, bits));
  }
  return true;
}

// Whether `node` strictly contains one of the sorted, disjoint `leaves`.
bool is_inner_node(std::span<const Frag> leaves, Frag node) {
  const auto next = std::upper_bound(leaves.begin(), leaves.end(), node);
  return next != leaves.end() && node.contains(*next);
}

bool has_only_inner_children(std::span<const Frag> leaves, Frag node, uint32_t bits) {
  for (uint32_t index = 0; index < 1U << bits; ++index) {
    if (!is_inner_node(leaves, node.get_child(index, bits))) return false;
  }
  return true;
}

uint32_t hash_linux(std::string_view name) {
  uint32_t hash = 0;
  for (const uint8_t byte : name) hash = (hash + (byte << 4) + (byte >> 4)) * 11;
  return hash;
}

}  // namespace

bool FragTree::is_valid() const {
  if (splits.empty()) return true;
  size_t inner_count = 0;
  return visit_nodes(*this, [&](Frag /*node*/, bool is_leaf) { inner_count += is_leaf ? 0 : 1; }) &&
         inner_count == splits.size();
}

std::vector<Frag> FragTree::get_leaves() const {
  std::vector<Frag> leaves;
  const bool is_complete = visit_nodes(*this, [&](Frag node, bool is_leaf) {
    if (is_leaf) leaves.push_back(node);
  });
  if (!is_complete) return {Frag{}};
  return leaves;
}

Frag FragTree::find_leaf(uint32_t hash) const {
  const Frag exact{kFragHashBits << kFragHashBits | (hash & kFragHashMask)};
  Frag node;
  while (const uint32_t bits = get_split_bits(*this, node)) node = exact.get_ancestor(node.get_bits() + bits);
  return node;
}

FragTree make_frag_tree(std::vector<Frag> leaves) {
  std::erase_if(leaves, [](Frag frag) { return !frag.is_valid(); });
  std::sort(leaves.begin(), leaves.end());
  std::vector<Frag> disjoint_leaves;
  for (const Frag frag : leaves) {
    if (!disjoint_leaves.empty() && disjoint_leaves.back().contains(frag)) disjoint_leaves.pop_back();
    disjoint_leaves.push_back(frag);
  }
  FragTree tree;
  for (std::vector<Frag> stack{Frag{}}; !stack.empty();) {
    const Frag node = stack.back();
    stack.pop_back();
    if (!is_inner_node(disjoint_leaves, node)) continue;
    // Complete levels collapse into one split, as in the trees of the MDS.
    uint32_t bits = 1;
    while (has_only_inner_children(disjoint_leaves, node, bits)) ++bits;
    tree.splits[node] = static_cast<int32_t>(bits);
    for (uint32_t index = 0; index < 1U << bits; ++index) stack.push_back(node.get_child(index, bits));
  }
  return tree;
}

uint32_t hash_dentry_name(uint8_t dir_hash, std::string_view name) {
  if (!is_valid_dir_hash(dir_hash)) return UINT32_MAX;
  return dir_hash == kJenkinsDirHash ? hash_rjenkins(name) : hash_linux(name);
}

}  // namespace nsrebuild::cephfs

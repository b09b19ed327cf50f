// Walks start only at the rows with may_close_cycle, since every cycle has one:
// - If a member's hint is complete, it leads out of the cycle, or to inode 4 within it. In the first case
// some
//   member's link contradicts the hint, so that member is disputed.
// - Otherwise the member with the lowest inode number has no complete hint, and its parent's is not lower.
#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

// Each directory's backtrace and audit records repeat its path, so one cut would make a long cycle's cost
// quadratic. A path with more directories exceeds PATH_MAX.
constexpr size_t kMaxDirectoriesPerCut = 2000;

// Cuts the edge with the weakest source, then the lowest version, then the lowest inode, and below it one
// edge in kMaxDirectoriesPerCut.
void cut_cycle(Ancestry& ancestry, InodeNumber member, Emitter& emitter) {
  std::vector<InodeNumber> members;
  for (const Ancestor& ancestor : ancestry.list_chain(member)) members.push_back(ancestor.inode);
  ancestry.load_rows(members);
  const auto get_strength = [&](InodeNumber inode) {
    const evidence::Claim& link = ancestry.find_row(inode)->link;
    return std::tuple(-static_cast<int>(link.source), link.version, inode);
  };
  absl::c_reverse(members);
  absl::c_rotate(members, absl::c_min_element(members, [&](InodeNumber left, InodeNumber right) {
                   return get_strength(left) < get_strength(right);
                 }));
  for (size_t index = 0; index < members.size(); index += kMaxDirectoriesPerCut) {
    const evidence::Claim& link = ancestry.find_row(members[index])->link;
    emitter.emit_record(kLinkDecisionsDataset, members[index],
                        rules::LinkDecision{.kind = rules::LinkDecision::kEvicted,
                                            .reason = Finding::kCycle,
                                            .parent = link.parent,
                                            .name = link.name,
                                            .rule = evidence::Rule::kWeakestEdge});
  }
}

}  // namespace

// Several tasks may reach the same cycle. place_inodes treats their decisions as one.
void cut_cycles(engine::TaskContext& context) {
  constexpr uint64_t kBytesPerVisit = 64;
  Emitter emitter(context);
  Ancestry ancestry(context, context.get_memory_budget() / 2, Ancestry::Rows::kNone,
                    emitter.get_parameters().gathered_rows);
  engine::GroupReader<DirectoryRow> rows(context, kIrregularRowsDataset);
  absl::flat_hash_map<InodeNumber, uint64_t> visitors;  // By segment, the start key of the first walk.
  engine::for_each_key_batch(context, {kIrregularRowsDataset}, [&](std::span<const uint64_t> keys) {
    if (visitors.size() * kBytesPerVisit > context.get_memory_budget() / 2) visitors.clear();
    std::vector<uint64_t> start_keys;
    for (const uint64_t key : keys) {
      const DirectoryRow row = rows.read_last(key).value();
      if (row.may_close_cycle && row.is_in_tree() && !visitors.contains(get_key_inode(key)))
        start_keys.push_back(key);
    }
    ancestry.load_ancestors(start_keys);
    for (const uint64_t start_key : start_keys) {
      for (InodeNumber inode = get_key_inode(start_key); inode != 0;
           inode = ancestry.find_next_segment(inode)) {
        const auto [visitor, is_new] = visitors.emplace(inode, start_key);
        if (is_new) continue;
        if (visitor->second == start_key) cut_cycle(ancestry, inode, emitter);
        break;
      }
    }
  });
}

}  // namespace nsrebuild::planner

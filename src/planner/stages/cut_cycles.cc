// Every cycle has an edge whose child is not deeper than its parent, whatever number "depth" assigns to each
// directory. With the length of the directory's own backtrace as its depth, such edges are rare: they are
// near renamed and rebuilt directories. Walking up from them alone therefore finds every cycle.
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
// Few keys start a walk, and the walks of a batch share their rounds of reads.
constexpr size_t kMaxKeysPerBatch = 32768;

// Cuts the edge with the weakest source, then the lowest version, then the lowest inode, and below it one
// edge in kMaxDirectoriesPerCut.
void cut_cycle(const Ancestry& ancestry, InodeNumber member, Emitter& emitter) {
  const auto get_link = [&](InodeNumber inode) -> const evidence::Claim& {
    return ancestry.find_row(inode)->link;
  };
  const auto get_strength = [&](InodeNumber inode) {
    return std::tuple(-static_cast<int>(get_link(inode).source), get_link(inode).version, inode);
  };
  std::vector members{member};
  while (get_link(members.back()).parent != member) members.push_back(get_link(members.back()).parent);
  absl::c_reverse(members);
  absl::c_rotate(members, absl::c_min_element(members, [&](InodeNumber left, InodeNumber right) {
                   return get_strength(left) < get_strength(right);
                 }));
  for (size_t index = 0; index < members.size(); index += kMaxDirectoriesPerCut) {
    const evidence::Claim& link = get_link(members[index]);
    emitter.emit_record(kLinkDecisionsDataset, members[index],
                        rules::LinkDecision{.kind = rules::LinkDecision::kEvicted,
                                            .reason = Finding::kCycle,
                                            .parent = link.parent,
                                            .name = link.name,
                                            .rule = evidence::Rule::kWeakestEdge});
  }
}

}  // namespace

void cut_cycles(engine::TaskContext& context) {
  Emitter emitter(context);
  Ancestry ancestry(context, context.get_memory_budget(), RowSource::kUpperRows);
  engine::GroupReader child_depths(context, kChildDepthsDataset);
  RowReader rows(context, context.get_range());
  engine::for_each_key_batch(
      context, {kChildDepthsDataset},
      [&](std::span<const uint64_t> keys) {
        std::vector<uint64_t> start_keys;
        for (const uint64_t key : keys) {
          uint32_t min_child_depth = UINT32_MAX;
          child_depths.read_group(
              key, [&](uint32_t depth) { min_child_depth = std::min(min_child_depth, depth); });
          const std::optional<DirectoryRow> row = rows.read_last(key);
          if (row && min_child_depth <= row->depth) start_keys.push_back(key);
        }
        ancestry.load_ancestors(start_keys);
        absl::flat_hash_map<InodeNumber, uint64_t> visitors;  // The start key of the walk that came first.
        for (const uint64_t start_key : start_keys) {
          InodeNumber inode = get_key_inode(start_key);
          while (const DirectoryRow* row = ancestry.find_row(inode)) {
            const auto [visitor, is_new] = visitors.emplace(inode, start_key);
            if (!is_new) {
              if (visitor->second == start_key) cut_cycle(ancestry, inode, emitter);
              break;
            }
            inode = row->link.parent;
          }
        }
      },
      ancestry.limit_batch_size(kMaxKeysPerBatch));
}

}  // namespace nsrebuild::planner

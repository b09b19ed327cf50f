// Infers the layout, and with --infer-owners the owner, of each directory whose attributes are lost.
#include <fmt/format.h>

#include "base/text.h"
#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/owner_inference.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

constexpr SubtreeReader::Limits kLayoutSampleLimits{.directory_count = 16, .entry_count = 64};

cephfs::FileLayout find_inherited_layout(std::span<const Ancestor> chain, const merge::Settings& settings) {
  for (const Ancestor& ancestor : chain) {
    if (ancestor.row != nullptr && ancestor.row->layout.pool >= 0)
      return merge::expand_layout(ancestor.row->layout);
  }
  return cephfs::make_default_layout(settings.data_pools.front());
}

// Returns the layout of the nearest files that would inherit one from `directory`, if they agree.
std::optional<cephfs::FileLayout> find_common_file_layout(InodeNumber directory,
                                                          const cephfs::FileLayout& inherited,
                                                          SubtreeReader& subtrees) {
  using Action = SubtreeReader::Action;
  std::optional<cephfs::FileLayout> layout;
  subtrees.visit_subtree(directory, kLayoutSampleLimits, [&](const RepairedEntry& entry) {
    if (entry.file_type == DT_DIR && entry.layout.pool >= 0) return Action::kSkipChildren;
    if (entry.file_type != DT_REG || !entry.is_primary) return Action::kContinue;
    const bool agrees = !(entry.layout == inherited) && entry.layout == layout.value_or(entry.layout);
    layout = agrees ? std::optional(entry.layout) : std::nullopt;
    return agrees ? Action::kContinue : Action::kStop;
  });
  return layout;
}

void infer_directory(std::span<const Ancestor> chain, SubtreeReader& subtrees, Emitter& emitter) {
  const InodeNumber inode = chain.front().inode;
  DirectoryRow row = *chain.front().row;
  merge::SetAttributes change{row.link.name};
  merge::FindingGroup findings{row.link.parent, row.link.name, {.inode = inode, .file_type = DT_DIR}};
  if (emitter.get_parameters().has_custom_layouts && row.layout.pool < 0) {
    if (const auto layout =
            find_common_file_layout(inode, find_inherited_layout(chain, emitter.get_settings()), subtrees)) {
      change.layout = merge::compact_layout(*layout);
      findings.notes.push_back(
          {Finding::kLayoutInferred, fmt::format("pool {}, namespace '{}', object size {}", layout->pool,
                                                 escape_name(layout->pool_namespace), layout->object_size)});
    }
  }
  if (emitter.get_settings().infer_owners && inode != cephfs::kRootInode) {
    change.ownership = infer_directory_owner(inode, chain.subspan(1), subtrees);
  }
  if (change.ownership) {
    findings.record.likely_ownership = change.ownership;
    findings.notes.push_back({Finding::kOwnerInferred});
    row.revision = DirectoryRow::kOwnerInferred;
    emitter.emit_record(kDirectoryRowsDataset, inode, row);
  }
  if (findings.notes.empty()) return;
  emitter.emit_inode_change(inode, row.link.parent, std::move(change));
  emitter.emit_findings({std::move(findings)});
}

}  // namespace

void infer_attributes(engine::TaskContext& context) {
  Emitter emitter(context);
  Ancestry ancestry(context, context.get_memory_budget() / 2);
  SubtreeReader subtrees(context, emitter.get_settings().metadata_pool);
  for (const auto cursor = context.open_cursor(kRebuiltDirectoriesDataset, context.get_range());
       cursor->is_valid();) {
    const uint64_t key = cursor->get_key();
    ancestry.load_ancestors({&key, 1});
    infer_directory(ancestry.list_chain(get_key_inode(key)), subtrees, emitter);
    cursor->advance();
    if (cursor->is_valid() && !context.checkpoint(cursor->get_key())) return;
  }
}

}  // namespace nsrebuild::planner

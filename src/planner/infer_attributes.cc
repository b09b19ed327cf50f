// Infers the layout, and with --infer-owners the owner, of each directory whose attributes are lost.
#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/text.h"
#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/owner_inference.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

constexpr SubtreeReader::Limits kLayoutSampleLimits{.directory_count = 16, .entry_count = 64};

const DirectoryRow* find_layout_owner(std::span<const Ancestor> chain) {
  const auto found = absl::c_find_if(chain, [](const Ancestor& ancestor) {
    return ancestor.row != nullptr && ancestor.row->layout.pool >= 0;
  });
  return found == chain.end() ? nullptr : found->row;
}

// Returns the nearest files that would inherit a layout from `directory`.
std::vector<RepairedEntry> sample_files(InodeNumber directory, SubtreeReader& subtrees) {
  using Action = SubtreeReader::Action;
  std::vector<RepairedEntry> files;
  subtrees.visit_subtree(directory, kLayoutSampleLimits, [&](const RepairedEntry& entry) {
    if (entry.file_type == DT_DIR && entry.layout.pool >= 0) return Action::kSkipChildren;
    if (entry.file_type == DT_REG && entry.is_primary) files.push_back(entry);
    return Action::kContinue;
  });
  return files;
}

// Whether a backtrace below the directory is newer than its own, with which its `layout` xattr was written.
bool has_later_descendant(const merge::Resolution& resolution) {
  const auto own = absl::c_find_if(resolution.claims, [](const merge::Claim& claim) {
    return claim.source == merge::Source::kOwnBacktrace;
  });
  return own != resolution.claims.end() && absl::c_any_of(resolution.claims, [&](const merge::Claim& claim) {
           return claim.source == merge::Source::kDescendantBacktrace && claim.version > own->version;
         });
}

struct LayoutInference {
  cephfs::FileLayout file_layout;  // Differs from what the directory has or would inherit.
  bool is_applied = false;
};

// The MDS does not rewrite a directory's `layout` xattr when its layout changes. So the file that was created
// there last overrules the xattr, if it may be the later of the two.
std::optional<LayoutInference> check_xattr_layout(const cephfs::FileLayout& layout,
                                                  const std::vector<RepairedEntry>& files,
                                                  const merge::Resolution& resolution) {
  const auto newest = absl::c_max_element(files, [](const RepairedEntry& left, const RepairedEntry& right) {
    return left.unmoved_birth_time < right.unmoved_birth_time;
  });
  if (newest == files.end() || newest->layout == layout) return std::nullopt;
  return LayoutInference{newest->layout, newest->unmoved_birth_time && has_later_descendant(resolution)};
}

std::optional<LayoutInference> infer_layout(std::span<const Ancestor> chain, SubtreeReader& subtrees,
                                            const merge::Settings& settings) {
  const DirectoryRow* owner = find_layout_owner(chain);
  const cephfs::FileLayout layout = owner != nullptr
                                        ? merge::expand_layout(owner->layout)
                                        : cephfs::make_default_layout(settings.data_pools.front());
  const std::vector<RepairedEntry> files = sample_files(chain.front().inode, subtrees);
  if (owner == chain.front().row)
    return check_xattr_layout(layout, files, subtrees.find_resolution(chain.front().inode).value());
  if (files.empty() || files.front().layout == layout ||
      absl::c_any_of(files,
                     [&](const RepairedEntry& file) { return !(file.layout == files.front().layout); })) {
    return std::nullopt;
  }
  // The files may have been moved here, and the keys for their RADOS namespace would read every new file.
  const bool leaves_namespace = owner != nullptr && !owner->has_lost_attributes &&
                                !layout.pool_namespace.empty() &&
                                layout.pool_namespace != files.front().layout.pool_namespace;
  return LayoutInference{files.front().layout, !leaves_namespace};
}

void infer_directory(std::span<const Ancestor> chain, SubtreeReader& subtrees, Emitter& emitter) {
  const InodeNumber inode = chain.front().inode;
  DirectoryRow row = *chain.front().row;
  merge::SetAttributes change{row.link.name};
  merge::FindingGroup findings{row.link.parent, row.link.name, {.inode = inode, .file_type = DT_DIR}};
  if (emitter.get_parameters().has_custom_layouts) {
    if (const auto inference = infer_layout(chain, subtrees, emitter.get_settings())) {
      const cephfs::FileLayout& layout = inference->file_layout;
      if (inference->is_applied) change.layout = merge::compact_layout(layout);
      findings.notes.push_back(
          {Finding::kLayoutInferred,
           fmt::format("{}pool {}, namespace '{}', object size {}",
                       inference->is_applied ? "" : "unchanged, although its files have ", layout.pool,
                       escape_name(layout.pool_namespace), layout.object_size)});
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

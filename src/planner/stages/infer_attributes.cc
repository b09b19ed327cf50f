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
constexpr SubtreeReader::Limits kChildSampleLimits{.directory_count = 1, .entry_count = 64};
// Fewer files may have been moved in and written, or have layouts of their own.
constexpr size_t kMinOverrulingFileCount = 3;

const DirectoryRow* find_layout_owner(std::span<const Ancestor> chain) {
  const auto found = absl::c_find_if(chain, [](const Ancestor& ancestor) {
    return ancestor.row != nullptr && ancestor.row->layout.pool >= 0;
  });
  return found == chain.end() ? nullptr : found->row;
}

// Returns the nearest files that would inherit a layout from `directory`.
std::vector<RepairedEntry> sample_files(InodeNumber directory, SubtreeReader::Limits limits,
                                        SubtreeReader& subtrees) {
  using Action = SubtreeReader::Action;
  std::vector<RepairedEntry> files;
  subtrees.visit_subtree(directory, limits, [&](const RepairedEntry& entry) {
    if (entry.file_type == DT_DIR && entry.layout.pool >= 0) return Action::kSkipChildren;
    if (entry.file_type == DT_REG && entry.is_primary) files.push_back(entry);
    return Action::kContinue;
  });
  return files;
}

// Whether a backtrace below the directory is newer than its own, with which its `layout` xattr was written.
bool has_later_descendant(const rules::Resolution& resolution) {
  const auto own = absl::c_find_if(resolution.claims, [](const evidence::Claim& claim) {
    return claim.source == evidence::Source::kOwnBacktrace;
  });
  return own != resolution.claims.end() &&
         absl::c_any_of(resolution.claims, [&](const evidence::Claim& claim) {
           return claim.source == evidence::Source::kDescendantBacktrace && claim.version > own->version;
         });
}

struct LayoutInference {
  cephfs::FileLayout file_layout;  // Differs from what the directory has or would inherit.
  bool is_applied = false;
};

bool have_one_layout(std::span<const RepairedEntry> files) {
  return absl::c_all_of(files,
                        [&](const RepairedEntry& file) { return file.layout == files.front().layout; });
}

// Puts the youngest file first, and those that may have been moved last.
void sort_by_age(std::vector<RepairedEntry>& files) {
  absl::c_stable_sort(files, [](const RepairedEntry& left, const RepairedEntry& right) {
    return left.unmoved_birth_time > right.unmoved_birth_time;
  });
}

// The MDS does not rewrite a directory's `layout` xattr when its layout changes. So files that may have been
// created later overrule it: all of `files`, or else the youngest entries of the directory itself.
std::optional<LayoutInference> check_xattr_layout(InodeNumber directory, const cephfs::FileLayout& layout,
                                                  std::vector<RepairedEntry> files, SubtreeReader& subtrees) {
  if (files.empty()) return std::nullopt;
  sort_by_age(files);
  const RepairedEntry youngest = files.front();
  if (youngest.layout == layout) return std::nullopt;
  bool is_overruled = youngest.unmoved_birth_time && have_one_layout(files);
  if (!is_overruled) {
    std::vector<RepairedEntry> children = sample_files(directory, kChildSampleLimits, subtrees);
    sort_by_age(children);
    children.resize(kMinOverrulingFileCount);
    is_overruled = children.back().unmoved_birth_time && children.back().layout == youngest.layout &&
                   have_one_layout(children);
  }
  return LayoutInference{youngest.layout,
                         is_overruled && has_later_descendant(subtrees.find_resolution(directory).value())};
}

std::optional<LayoutInference> infer_layout(std::span<const Ancestor> chain, SubtreeReader& subtrees,
                                            const evidence::Settings& settings) {
  const DirectoryRow* owner = find_layout_owner(chain);
  const cephfs::FileLayout layout = owner != nullptr
                                        ? evidence::expand_layout(owner->layout)
                                        : cephfs::make_default_layout(settings.data_pools.front());
  const std::vector<RepairedEntry> files = sample_files(chain.front().inode, kLayoutSampleLimits, subtrees);
  if (owner == chain.front().row) return check_xattr_layout(chain.front().inode, layout, files, subtrees);
  if (files.empty() || files.front().layout == layout || !have_one_layout(files)) return std::nullopt;
  // The files may have been moved here, and the keys for their RADOS namespace would read every new file.
  const bool leaves_namespace = owner != nullptr && !owner->has_lost_attributes &&
                                !layout.pool_namespace.empty() &&
                                layout.pool_namespace != files.front().layout.pool_namespace;
  return LayoutInference{files.front().layout, !leaves_namespace};
}

void infer_directory(std::span<const Ancestor> chain, SubtreeReader& subtrees, Emitter& emitter) {
  const InodeNumber inode = chain.front().inode;
  DirectoryRow row = *chain.front().row;
  rules::SetAttributes change{row.link.name};
  rules::FindingGroup findings{row.link.parent, row.link.name, {.inode = inode, .file_type = DT_DIR}};
  if (emitter.get_parameters().has_custom_layouts) {
    if (const auto inference = infer_layout(chain, subtrees, emitter.get_settings())) {
      const cephfs::FileLayout& layout = inference->file_layout;
      if (inference->is_applied) change.layout = evidence::compact_layout(layout);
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
    emitter.emit_row(inode, row);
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

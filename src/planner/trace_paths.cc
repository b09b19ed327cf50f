#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "merge/fragments.h"
#include "planner/emitter.h"
#include "planner/plan_check.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

using Chain = std::span<const Ancestor>;
using merge::Ownership;
using merge::Usage;

// The owner comes from the inode's children or else its nearest ancestor, the permissions from the latter.
std::optional<Ownership> infer_ownership(const AuditRequest& request, Chain chain) {
  if (request.findings.record.inode == cephfs::kRootInode) return Ownership{0, 0, 0755};
  std::optional<Ownership> likely = request.child_owner;
  for (const Ancestor& ancestor : chain) {
    // The root's owner says nothing about a project below it.
    if (ancestor.row == nullptr || !ancestor.row->ownership || cephfs::is_base_inode(ancestor.inode))
      continue;
    if (!likely) likely = ancestor.row->ownership;
    if (likely->permissions == 0) likely->permissions = ancestor.row->ownership->permissions;
  }
  if (!likely) return std::nullopt;
  if (likely->permissions == 0) likely->permissions = S_IRWXU;
  // A shared scratch directory does not make its contents writable by everyone.
  likely->permissions &= request.findings.record.file_type == DT_DIR ? S_ISGID | 0775 : 0664;
  return likely;
}

// A directory whose own dirfrags are lost too shows its name encoding only through an ancestor.
void add_inherited_name_encoding_note(merge::FindingGroup& findings, Chain chain) {
  const auto has_finding = [&](Finding finding) {
    return absl::c_any_of(findings.notes, [&](const auto& note) { return note.finding == finding; });
  };
  if (findings.record.file_type == DT_DIR && has_finding(Finding::kAttributesLost) &&
      !has_finding(Finding::kNameEncodingLost) && absl::c_any_of(chain, [](const Ancestor& ancestor) {
        return ancestor.row != nullptr && ancestor.row->has_name_encoding;
      })) {
    findings.notes.push_back({Finding::kNameEncodingLost, "an ancestor has a name encoding"});
  }
}

// Returns the first component of `path` if that is a directory, otherwise "/".
std::string get_project_name(std::string_view path, bool is_directory) {
  if (!path.starts_with('/')) return "/";
  const size_t end = path.find('/', 1);
  return (end == std::string_view::npos && !is_directory) || path.size() == 1
             ? "/"
             : std::string(path.substr(1, end - 1));
}

// The effect of a directory's entry changes.
struct EntryTotals {
  Usage usage;
  uint8_t dir_hash = 0;
  std::vector<uint32_t> new_entry_hashes;
  DirectoryMark mark;

  void add_entry(std::string_view name, const Usage& entry_usage, bool is_repair) {
    usage += entry_usage;
    new_entry_hashes.push_back(cephfs::hash_dentry_name(dir_hash, name));
    mark.is_repair |= is_repair;
  }

  void add_change(const EntryChange& change) {
    if (const auto* removal = std::get_if<merge::RemoveEntry>(&change)) {
      usage -= removal->usage;
      mark.is_repair |= removal->is_repair;
    } else if (const auto* primary = std::get_if<merge::PutPrimary>(&change)) {
      add_entry(primary->name, primary->usage, primary->is_repair);
    } else if (const auto* remote = std::get_if<merge::PutRemote>(&change)) {
      add_entry(remote->name, {.entry_files = 1}, true);
    } else if (const auto* snapshot = std::get_if<merge::PutSnapshotDentry>(&change)) {
      add_entry(snapshot->name, {}, true);
    } else if (const auto* own = std::get_if<DirectoryMark>(&change)) {
      mark.is_repair |= own->is_repair || own->is_relocated;
      mark.is_relocated = own->is_relocated;
    }
  }
};

class PathTracer {
 public:
  explicit PathTracer(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        ancestry_(context, context.get_memory_budget()),
        changes_(context, kEntryChangesDataset),
        requests_(context, kPathRequestsDataset),
        resolutions_(context, kResolutionsDataset) {}

  void trace_range() {
    engine::for_each_key_batch(
        context_, {kEntryChangesDataset, kPathRequestsDataset}, [&](std::span<const uint64_t> keys) {
          ancestry_.load_ancestors(keys);
          for (const uint64_t key : keys) trace_directory(key);
          for (const auto& [inode, delta] : std::exchange(deltas_, {})) {
            emitter_.emit_record(kTotalsDataset, inode, TotalsRecord{SubtreeDelta{delta}});
          }
          for (auto& [name, project] : std::exchange(projects_, {})) {
            project.name = name;
            context_.get_output(kProjectFindingsDataset)
                .append_record(XXH3_64bits(name.data(), name.size()), project);
          }
        });
  }

 private:
  // Key 0 holds the requests of inodes that have no parent; its chain is empty.
  void trace_directory(uint64_t key) {
    const std::vector<Ancestor> chain = ancestry_.list_chain(get_key_inode(key));
    if (is_reachable(chain)) {
      total_entry_changes(key, chain);
    } else {
      changes_.read_group(key, [&](const EntryChange& change) { check_unreachable_change(chain, change); });
    }
    requests_.read_group(key, [&](PathRequest&& request) {
      std::visit([&](auto& alternative) { serve_request(alternative, chain); }, request);
    });
  }

  void total_entry_changes(uint64_t key, Chain chain) {
    std::optional<merge::Resolution> resolution;
    EntryTotals totals;
    changes_.read_group(key, [&](EntryChange&& change) {
      if (!resolution) {
        resolution = resolutions_.read_last(key).value();
        totals = {merge::sum_stored_usage(*resolution), resolution->directory.dir_hash};
      }
      totals.add_change(change);
    });
    if (!resolution) return;

    Usage delta = totals.usage;
    if (resolution->summary) delta -= merge::get_summary_usage(*resolution->summary);
    for (const Ancestor& ancestor : chain) deltas_[ancestor.inode] += delta;
    const InodeNumber inode = resolution->inode;
    const cephfs::FragTree frag_tree = merge::split_rebuilt_leaves(*resolution, totals.new_entry_hashes);
    emitter_.emit_record(kTotalsDataset, inode, TotalsRecord{RepairedEntries{totals.usage, frag_tree}});
    if (!totals.mark.is_repair) return;
    PlannedDirectory planned{inode, format_path(chain, ""), {}, totals.mark.is_relocated, frag_tree};
    for (const Ancestor& ancestor : chain.subspan(1)) planned.ancestors.push_back(ancestor.inode);
    emitter_.emit_entry_change(inode, std::move(planned));
  }

  void serve_request(const BacktraceRequest& request, Chain chain) {
    cephfs::Backtrace backtrace{.inode = request.inode, .pool = request.object_pool};
    if (!chain.empty()) backtrace.ancestors.push_back({chain.front().inode, request.name, request.version});
    for (size_t index = 0; index + 1 < chain.size(); ++index) {
      const merge::Claim& link = chain[index].row->link;
      backtrace.ancestors.push_back({link.parent, link.name, link.version});
    }
    XattrEdit edit{request.file ? chain.front().inode : request.inode};
    if (request.file) {
      backtrace.pool = request.file->layout.pool;
      backtrace.old_pools = request.file->old_pools;
      if (backtrace.pool == request.object_pool) {
        edit.xattrs[cephfs::kLayoutXattr] = cephfs::encode_layout(merge::expand_layout(request.file->layout));
      }
    }
    edit.xattrs[cephfs::kBacktraceXattr] = cephfs::encode_backtrace(backtrace);
    emitter_.emit_object_edit({request.inode, 0, request.object_pool}, std::move(edit));
  }

  void serve_request(AuditRequest& request, Chain chain) {
    merge::AuditRecord& record = request.findings.record;
    const std::string path = chain.empty() ? "" : format_path(chain, request.findings.name);
    const bool is_lost = !record.path.empty();
    const std::string project =
        get_project_name(path.empty() ? record.path : path, record.file_type == DT_DIR);
    add_inherited_name_encoding_note(request.findings, chain);
    for (merge::FindingNote& note : request.findings.notes) {
      (is_lost || note.finding == Finding::kDentryRemoved ? record.previous_path : record.path) = path;
      record.finding = note.finding;
      record.detail = std::move(note.detail);
      record.lost_bytes = note.lost_bytes;
      record.likely_ownership =
          note.finding == Finding::kAttributesLost ? infer_ownership(request, chain) : std::nullopt;
      if (record.likely_ownership && emitter_.get_settings().infer_owners) {
        emitter_.emit_inode_change(record.inode, request.final_parent,
                                   merge::SetOwnership{request.final_name, *record.likely_ownership});
      }
      emitter_.emit_audit_record(record);
      ProjectSummary& summary = projects_[project];
      ++summary.finding_counts[note.finding];
      if (note.finding == Finding::kAttributesLost && record.file_type == DT_REG && record.size == 0)
        ++summary.possible_symlink_count;
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  Ancestry ancestry_;
  engine::GroupReader<EntryChange> changes_;
  engine::GroupReader<PathRequest> requests_;
  engine::GroupReader<merge::Resolution> resolutions_;
  absl::flat_hash_map<InodeNumber, Usage> deltas_;
  absl::flat_hash_map<std::string, ProjectSummary> projects_;
};

}  // namespace

void trace_paths(engine::TaskContext& context) { PathTracer(context).trace_range(); }

}  // namespace nsrebuild::planner

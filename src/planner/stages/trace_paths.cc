#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "planner/directory_router.h"
#include "planner/losses.h"
#include "planner/lost_attributes.h"
#include "planner/missing_entry_report.h"
#include "planner/stages.h"
#include "planner/stages/check_dentry_counts.h"
#include "rules/fragments.h"
#include "rules/missing_entries.h"

namespace nsrebuild::planner {
namespace {

using Chain = std::span<const Ancestor>;

using evidence::Usage;

constexpr size_t kMaxDirectoryDepth = 10000;
// Each batch has its own rounds of lookups, and its own statistics record for each ancestor.
constexpr size_t kDirectoriesPerBatch = 4096;
constexpr size_t kSpreadRequestsPerLookup = 1024;

void check_depth(Chain chain) {
  if (chain.size() <= kMaxDirectoryDepth) return;
  throw Error(fmt::format("directory {:#x} is nested more than {} levels deep, which is the limit",
                          chain.front().inode, kMaxDirectoryDepth),
              ExitCode::kRefused);
}

size_t estimate_bytes(const EntryChange& change) {
  const auto* primary = std::get_if<rules::PutPrimary>(&change);
  const auto* snapshot = std::get_if<rules::PutSnapshotDentry>(&change);
  return 2 * sizeof(change) + (primary != nullptr ? primary->source.encoded_dentry.size() : 0) +
         (snapshot != nullptr ? snapshot->encoded_dentry.size() : 0) +
         (snapshot != nullptr && snapshot->copy ? snapshot->copy->source.encoded_dentry.size() : 0);
}

// The effect of a directory's entry changes.
struct EntryTotals {
  Usage usage;
  const rules::DirectoryState* directory = nullptr;
  InodeRange new_directories;  // Those of lost+found, which no count includes.
  std::map<cephfs::Frag, Usage> fragment_changes;
  std::vector<uint32_t> new_entry_hashes;
  DirectoryMark mark;

  void add_entry(std::string_view name, const Usage& entry_usage, bool is_repair) {
    usage += entry_usage;
    fragment_changes[rules::find_name_leaf(*directory, name)] += entry_usage;
    new_entry_hashes.push_back(cephfs::hash_dentry_name(directory->dir_hash, name));
    mark.is_repair |= is_repair;
  }

  void add_change(const EntryChange& change) {
    if (const auto* removal = std::get_if<rules::RemoveEntry>(&change)) {
      usage -= removal->usage;
      fragment_changes[removal->frag] -= removal->usage;
      mark.is_repair |= removal->is_repair;
    } else if (const auto* primary = std::get_if<rules::PutPrimary>(&change)) {
      add_entry(primary->name, primary->usage, primary->is_repair);
      if (primary->inode - new_directories.start < new_directories.length)
        fragment_changes[rules::find_name_leaf(*directory, primary->name)] -= primary->usage;
    } else if (const auto* remote = std::get_if<rules::PutRemote>(&change)) {
      add_entry(remote->name, {.entry_files = 1}, true);
    } else if (const auto* snapshot = std::get_if<rules::PutSnapshotDentry>(&change)) {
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
        ancestry_(context, context.get_memory_budget() / 2,
                  emitter_.get_settings().infer_owners ? Ancestry::Rows::kAll : Ancestry::Rows::kNearestOwner,
                  emitter_.get_parameters().gathered_rows),
        changes_(context, kEntryChangesDataset),
        requests_(context, kPathRequestsDataset),
        spread_requests_(context, kSpreadRequestsDataset),
        resolutions_(context, kResolutionsDataset),
        departures_(context, kDepartedEntriesDataset) {}

  void trace_range() {
    engine::for_each_key_batch(context_, {kEntryChangesDataset, kPathRequestsDataset, kSpreadRequestsDataset},
                               std::bind_front(&PathTracer::trace_batch, this), kDirectoriesPerBatch);
  }

 private:
  // A key that only kSpreadRequestsDataset has is traced like a directory without changes.
  void trace_batch(std::span<const uint64_t> keys) {
    ancestry_.load_ancestors(keys);
    for (const uint64_t key : keys) trace_directory(key);
    for (const uint64_t key : keys) {
      spread_requests_.read_group(key, [&](SpreadRequest&& request) {
        waiting_requests_.push_back(std::move(request));
        if (waiting_requests_.size() == kSpreadRequestsPerLookup) serve_waiting_requests();
      });
    }
    serve_waiting_requests();
    losses_.flush_losses(context_);
    for (const auto& [inode, delta] : std::exchange(deltas_, {}))
      emitter_.emit_record(kTotalsDataset, inode, TotalsRecord{SubtreeDelta{delta}});
    for (auto& [name, project] : std::exchange(projects_, {})) {
      project.name = name;
      append_project_summary(project, context_);
    }
  }

  void serve_waiting_requests() {
    std::vector<InodeNumber> directories;
    for (const SpreadRequest& request : waiting_requests_) directories.push_back(request.directory);
    ancestry_.load_ancestors(list_inode_keys(directories));
    for (SpreadRequest& request : waiting_requests_)
      serve_any_request(request.request, ancestry_.list_chain(request.directory));
    waiting_requests_.clear();
  }

  void serve_any_request(PathRequest& request, Chain chain) {
    check_depth(chain);
    std::visit([&](auto& alternative) { serve_request(alternative, chain); }, request);
  }

  // Key 0 holds the requests of inodes that have no parent; its chain is empty.
  void trace_directory(uint64_t key) {
    const std::vector<Ancestor> chain = ancestry_.list_chain(get_key_inode(key));
    if (is_reachable(chain)) {
      total_entry_changes(key, chain);
    } else {
      discard_directory(key, chain);
    }
    requests_.read_group(key, [&](PathRequest&& request) { serve_any_request(request, chain); });
  }

  void discard_directory(uint64_t key, Chain chain) {
    bool has_changes = false;
    changes_.read_group(key, [&](const EntryChange& change) {
      check_unreachable_change(chain, change);
      has_changes = true;
    });
    if (has_changes) DirectoryRouter(resolutions_.read_last(key).value(), emitter_).remove_fragments();
  }

  // The leaves are known only once all changes are counted. Those that exceed the memory are read again.
  void total_entry_changes(uint64_t key, Chain chain) {
    std::optional<rules::Resolution> resolution;
    EntryTotals totals;
    std::vector<EntryChange> changes;
    uint64_t change_bytes = 0;
    const auto are_changes_kept = [&] { return change_bytes <= context_.get_memory_budget() / 2; };
    changes_.read_group(key, [&](EntryChange&& change) {
      if (!resolution) {
        resolution = resolutions_.read_last(key).value();
        totals = {rules::sum_stored_usage(*resolution), &resolution->directory,
                  emitter_.get_parameters().new_directory_inodes};
      }
      totals.add_change(change);
      change_bytes += estimate_bytes(change);
      if (are_changes_kept()) changes.push_back(std::move(change));
    });
    if (!resolution) return;
    check_depth(chain);

    uint64_t departed_count = 0;
    departures_.read_group(key, [&](const std::string&) { ++departed_count; });
    emit_entry_deficit(rules::count_missing_entries(*resolution, totals.fragment_changes, departed_count,
                                                    emitter_.get_settings()),
                       chain, context_, emitter_);
    Usage delta = totals.usage;
    if (resolution->summary) delta -= evidence::get_summary_usage(*resolution->summary);
    for (const Ancestor& ancestor : chain.subspan(1)) deltas_[ancestor.inode] += delta;
    const InodeNumber inode = resolution->inode;
    const cephfs::FragTree frag_tree = rules::split_rebuilt_leaves(*resolution, totals.new_entry_hashes);
    resolution->directory.frag_tree = frag_tree;
    DirectoryRouter router(*resolution, emitter_);
    if (are_changes_kept()) {
      for (EntryChange& change : changes) router.route_change(std::move(change));
    } else {
      engine::GroupReader<EntryChange>(context_, kEntryChangesDataset, {key, key})
          .read_group(key, [&](EntryChange&& change) { router.route_change(std::move(change)); });
    }
    emitter_.emit_record(
        kTotalsDataset, inode,
        TotalsRecord{RepairedEntries{totals.usage, delta, frag_tree, router.list_changed_frags()}});
    if (!totals.mark.is_repair) return;
    plan::PlannedDirectory planned{inode, format_path(chain, ""), {}, totals.mark.is_relocated, frag_tree};
    for (const Ancestor& ancestor : chain.subspan(1)) planned.ancestors.push_back(ancestor.inode);
    emitter_.emit_record(plan::kPlannedDirectoriesDataset, inode, planned);
  }

  // `chain` leads to the inode's parent, or to its previous one if it goes to lost+found.
  void count_losses(const rules::FindingGroup& findings, Chain chain) {
    const rules::AuditRecord& record = findings.record;
    const auto get_directory_path = [&] {
      return chain.empty() ? record.path
                           : format_path(chain, record.file_type == DT_DIR ? findings.name : "");
    };
    uint64_t lost_bytes = 0;
    for (const rules::FindingNote& note : findings.notes) lost_bytes = std::max(lost_bytes, note.lost_bytes);
    if (lost_bytes > 0) losses_.add_loss(plan::LossKind::kLostData, get_directory_path(), {1, lost_bytes});
    if (may_have_lost_data(findings))
      losses_.add_loss(plan::LossKind::kUncertainData, get_directory_path(), {1});
    if (!starts_inaccessible_subtree(findings, chain)) return;
    if (record.file_type == DT_DIR) {
      emitter_.emit_record(kTotalsDataset, record.inode,
                           TotalsRecord{InaccessibleSubtree{get_directory_path(), !record.path.empty()}});
    } else {
      losses_.add_loss(plan::LossKind::kInaccessible, get_directory_path(), {1, record.size});
    }
  }

  void serve_request(const BacktraceRequest& request, Chain chain) {
    cephfs::Backtrace backtrace{.inode = request.inode, .pool = request.object_pool};
    if (!chain.empty()) backtrace.ancestors.push_back({chain.front().inode, request.name, request.version});
    for (size_t index = 0; index + 1 < chain.size(); ++index) {
      const cephfs::BackpointerView& link = chain[index].link;
      backtrace.ancestors.push_back({link.parent, std::string(link.name), link.version});
    }
    XattrEdit edit{request.file ? chain.front().inode : request.inode};
    if (request.file) {
      backtrace.pool = request.file->layout.pool;
      backtrace.old_pools = request.file->old_pools;
      if (backtrace.pool == request.object_pool) {
        edit.xattrs[cephfs::kLayoutXattr] =
            cephfs::encode_layout(evidence::expand_layout(request.file->layout));
        if (request.file->symlink_target)
          edit.xattrs[cephfs::kSymlinkXattr] = cephfs::encode_symlink_target(*request.file->symlink_target);
        if (!request.loss_marker.empty()) edit.xattrs[evidence::kLossMarkerXattr] = request.loss_marker;
      }
    } else if (request.directory_layout.pool >= 0) {
      edit.xattrs[cephfs::kLayoutXattr] =
          cephfs::encode_layout(evidence::expand_layout(request.directory_layout));
    }
    edit.xattrs[cephfs::kBacktraceXattr] = cephfs::encode_backtrace(backtrace);
    emitter_.emit_object_edit({request.inode, 0, request.object_pool}, std::move(edit));
  }

  void serve_request(AuditRequest& request, Chain chain) {
    rules::AuditRecord& record = request.findings.record;
    const std::string path = chain.empty() ? "" : format_path(chain, request.findings.name);
    const bool is_lost = !record.path.empty();
    const std::string project =
        get_project_name(path.empty() ? record.path : path, record.file_type == DT_DIR);
    add_lost_attribute_findings(request, chain, emitter_);
    count_losses(request.findings, chain);
    const std::optional<evidence::Ownership> likely_ownership = record.likely_ownership;
    for (rules::FindingNote& note : request.findings.notes) {
      (is_lost || note.finding == Finding::kDentryRemoved ? record.previous_path : record.path) = path;
      record.finding = note.finding;
      record.detail = std::move(note.detail);
      record.lost_bytes = note.lost_bytes;
      const bool is_about_owner =
          note.finding == Finding::kAttributesLost || note.finding == Finding::kOwnerInferred;
      record.likely_ownership = is_about_owner ? likely_ownership : std::nullopt;
      emitter_.emit_audit_record(record);
      plan::ProjectSummary& summary = projects_[project];
      ++summary.finding_counts[note.finding];
      if (note.finding == Finding::kAttributesLost && record.file_type == DT_REG && record.size == 0)
        ++summary.possible_symlink_count;
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  Ancestry ancestry_;
  LossCounter losses_;
  engine::GroupReader<EntryChange> changes_;
  engine::GroupReader<PathRequest> requests_;
  engine::GroupReader<SpreadRequest> spread_requests_;
  std::vector<SpreadRequest> waiting_requests_;
  engine::GroupReader<rules::Resolution> resolutions_;
  engine::GroupReader<std::string> departures_;
  absl::flat_hash_map<InodeNumber, Usage> deltas_;
  absl::flat_hash_map<std::string, plan::ProjectSummary> projects_;
};

}  // namespace

void trace_paths(engine::TaskContext& context) { PathTracer(context).trace_range(); }

}  // namespace nsrebuild::planner

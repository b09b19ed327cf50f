#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/losses.h"
#include "planner/lost_attributes.h"
#include "planner/missing_entry_report.h"
#include "planner/other_paths.h"
#include "planner/path_readers.h"
#include "planner/replay_findings.h"
#include "planner/stages.h"
#include "planner/stages/check_dentry_counts.h"
#include "rules/fragments.h"
#include "rules/missing_entries.h"

namespace nsrebuild::planner {
namespace {

using Chain = std::span<const Ancestor>;

using evidence::Usage;

// Each batch takes a round of reads for each level of its deepest directory.
constexpr size_t kMaxKeysPerBatch = 4096;

// Whether the path of `finding` is a name that the directory had, and may no longer have.
bool is_former_name(Finding finding) {
  return finding == Finding::kSnapshotDentryRestored || finding == Finding::kSnapshotEntryInferred ||
         finding == Finding::kLinkRemoved;
}

// The effect of a directory's entry changes.
struct EntryTotals {
  Usage usage;
  const rules::DirectoryState* directory = nullptr;
  std::map<cephfs::Frag, Usage> fragment_changes;
  std::map<cephfs::Frag, size_t> new_entry_counts;
  DirectoryMark mark;

  void add_entry(std::string_view name, const Usage& entry_usage, bool is_repair) {
    usage += entry_usage;
    const cephfs::Frag leaf = rules::find_name_leaf(*directory, name);
    fragment_changes[leaf] += entry_usage;
    ++new_entry_counts[leaf];
    mark.is_repair |= is_repair;
  }

  void add_change(const EntryChange& change) {
    if (const auto* removal = std::get_if<rules::RemoveEntry>(&change)) {
      usage -= removal->usage;
      fragment_changes[removal->frag] -= removal->usage;
      mark.is_repair |= removal->is_repair;
    } else if (const auto* primary = std::get_if<rules::PutPrimary>(&change)) {
      add_entry(primary->name, primary->usage, primary->is_repair);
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
        ancestry_(context, context.get_memory_budget() / 2, RowSource::kUpperRows),
        changes_(context, kEntryChangesDataset),
        requests_(context, kPathRequestsDataset),
        spread_requests_(context, kSpreadRequestsDataset),
        resolutions_(context, kResolutionsDataset),
        departures_(context, kDepartedEntriesDataset) {
    ancestry_.load_ancestors(std::array{get_inode_key(cephfs::kRootInode)});
    const DirectoryRow* root = ancestry_.find_row(cephfs::kRootInode);
    is_root_inaccessible_ = root != nullptr && root->is_root_only();
  }

  void trace_range() {
    engine::for_each_key_batch(
        context_, {kEntryChangesDataset, kPathRequestsDataset, kSpreadRequestsDataset},
        [&](std::span<const uint64_t> keys) {
          ancestry_.load_ancestors(keys);
          for (const uint64_t key : keys) trace_directory(key);
          serve_spread_requests(keys);
          losses_.flush_losses(context_);
          for (const auto& [inode, delta] : std::exchange(deltas_, {})) {
            emitter_.emit_record(kTotalsDataset, inode, TotalsRecord{SubtreeDelta{delta}});
          }
          for (auto& [name, project] : std::exchange(projects_, {})) {
            project.name = name;
            append_project_summary(project, context_);
          }
        },
        ancestry_.limit_batch_size(kMaxKeysPerBatch));
  }

 private:
  // Key 0 holds the requests of inodes that have no parent; its chain is empty.
  void trace_directory(uint64_t key) {
    const std::vector<Ancestor> chain = ancestry_.list_chain(get_key_inode(key));
    is_refragmented_ = false;
    if (is_reachable(chain)) {
      total_entry_changes(key, chain);
    } else {
      changes_.read_group(key, [&](const EntryChange& change) { check_unreachable_change(chain, change); });
    }
    requests_.read_group(key, [&](PathRequest&& request) {
      std::visit([&](auto& alternative) { serve_request(alternative, chain); }, request);
    });
  }

  void serve_spread_requests(std::span<const uint64_t> keys) {
    std::vector<SpreadRequest> requests;
    std::vector<uint64_t> directory_keys;
    for (const uint64_t key : keys) {
      spread_requests_.read_group(key, [&](SpreadRequest&& request) {
        directory_keys.push_back(get_inode_key(request.directory));
        requests.push_back(std::move(request));
      });
    }
    ancestry_.load_ancestors(directory_keys);
    is_refragmented_ = false;
    for (SpreadRequest& spread : requests) {
      const std::vector<Ancestor> chain = ancestry_.list_chain(spread.directory);
      std::visit([&](auto& alternative) { serve_request(alternative, chain); }, spread.request);
    }
  }

  void total_entry_changes(uint64_t key, Chain chain) {
    std::optional<rules::Resolution> resolution;
    EntryTotals totals;
    changes_.read_group(key, [&](EntryChange&& change) {
      if (!resolution) {
        resolution = resolutions_.read_last(key).value();
        totals = {rules::sum_stored_usage(*resolution), &resolution->directory};
      }
      totals.add_change(change);
    });
    if (!resolution) return;
    is_refragmented_ = is_being_refragmented(*resolution);

    uint64_t departed_count = 0;
    departures_.read_group(key, [&](const std::string&) { ++departed_count; });
    emit_entry_deficit(rules::count_missing_entries(*resolution, totals.fragment_changes, departed_count,
                                                    emitter_.get_settings()),
                       chain, ancestry_, context_, emitter_);
    Usage delta = totals.usage;
    if (resolution->summary) delta -= evidence::get_summary_usage(*resolution->summary);
    for (const Ancestor& ancestor : chain) deltas_[ancestor.inode] += delta;
    const InodeNumber inode = resolution->inode;
    const cephfs::FragTree frag_tree = rules::split_rebuilt_leaves(*resolution, totals.new_entry_counts);
    emitter_.emit_record(kTotalsDataset, inode, TotalsRecord{RepairedEntries{totals.usage, frag_tree}});
    if (!totals.mark.is_repair) return;
    plan::PlannedDirectory planned{inode, format_path(chain, ""), {}, totals.mark.is_relocated, frag_tree};
    for (const Ancestor& ancestor : chain.subspan(1)) planned.ancestors.push_back(ancestor.inode);
    emitter_.emit_entry_change(inode, std::move(planned));
  }

  // `chain` leads to the inode's parent, or to its previous one if it goes to lost+found.
  void count_losses(const rules::FindingGroup& findings, Chain chain) {
    const rules::AuditRecord& record = findings.record;
    const auto get_directory_path = [&] {
      if (chain.empty()) return record.path;
      const std::string name = record.file_type == DT_DIR ? findings.name : "";
      return record.path.empty() ? format_path(chain, name)
                                 : ancestry_.format_former_path(chain.front().inode, name);
    };
    uint64_t lost_bytes = 0;
    for (const rules::FindingNote& note : findings.notes) lost_bytes = std::max(lost_bytes, note.lost_bytes);
    if (lost_bytes > 0) losses_.add_loss(plan::LossKind::kLostData, get_directory_path(), {1, lost_bytes});
    if (lost_bytes == 0 && may_have_lost_data(findings))
      losses_.add_loss(plan::LossKind::kUncertainData, get_directory_path(), {1});
    // An inaccessible root counts lost+found with the rest of the tree.
    if (!starts_inaccessible_subtree(findings, chain) || (!record.path.empty() && is_root_inaccessible_))
      return;
    if (record.file_type == DT_DIR) {
      emitter_.emit_record(kTotalsDataset, record.inode,
                           TotalsRecord{InaccessibleSubtree{get_directory_path(), !record.path.empty()}});
    } else {
      losses_.add_loss(plan::LossKind::kInaccessible, get_directory_path(), {1, record.size});
      if (record.path.empty())
        losses_.add_loss(plan::LossKind::kBlocked, get_directory_path(), {1, record.size});
    }
  }

  void serve_request(const BacktraceRequest& request, Chain chain) {
    cephfs::Backtrace backtrace{.inode = request.inode, .pool = request.object_pool};
    if (!chain.empty()) backtrace.ancestors.push_back({chain.front().inode, request.name, request.version});
    for (size_t index = 0; index + 1 < chain.size(); ++index) {
      const evidence::Claim& link = chain[index].row->link;
      backtrace.ancestors.push_back({link.parent, link.name, link.version});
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
    IncompleteAuditRecords incomplete{list_other_paths(request)};
    const std::string path = chain.empty() ? "" : format_path(chain, request.findings.name);
    const bool is_lost = !record.path.empty();
    const std::string former_path =
        chain.empty() ? "" : ancestry_.format_former_path(chain.front().inode, request.findings.name);
    const std::string project =
        get_project_name(chain.empty() ? record.path : former_path, record.file_type == DT_DIR);
    add_lost_attribute_findings(request, chain, emitter_);
    count_losses(request.findings, chain);
    const std::optional<evidence::Ownership> likely_ownership = record.likely_ownership;
    const EntryOwner owner = get_entry_owner(request);
    const InodeNumber directory = chain.empty() ? 0 : chain.front().inode;
    const rules::PathReaders readers = request.findings.name.empty()
                                           ? find_directory_readers(ancestry_, directory)
                                           : find_path_readers(ancestry_, directory, owner);
    const rules::PathReaders former_readers =
        request.findings.name.empty() ? readers
                                      : find_path_readers(ancestry_, directory, owner, NameAge::kFormer);
    record.readers = {};
    const bool is_marked_as_replay = record.is_replay;
    const ParentState parent{is_refragmented_,
                             directory != 0 && chain.front().row != nullptr && chain.front().row->is_deleted,
                             absl::c_any_of(chain, [](const Ancestor& ancestor) {
                               return ancestor.row != nullptr && ancestor.row->is_deleted;
                             })};
    for (const rules::FindingNote& note : request.findings.notes) {
      // No user knows a path in a stray directory.
      if (is_lost || note.finding == Finding::kDentryRemoved || former_path != path) {
        record.previous_path = former_path;
        record.previous_readers = former_readers;
      }
      if (!is_lost && note.finding != Finding::kDentryRemoved) {
        record.path = path;
        if (former_path == path) record.readers = is_former_name(note.finding) ? former_readers : readers;
      }
      record.is_replay =
          is_marked_as_replay || is_replay_finding(note, request.findings, emitter_.get_parameters(), parent);
      record.finding = note.finding;
      record.detail = note.detail;
      record.lost_bytes = note.lost_bytes;
      const bool is_about_owner =
          note.finding == Finding::kAttributesLost || note.finding == Finding::kOwnerInferred;
      record.likely_ownership = is_about_owner ? likely_ownership : std::nullopt;
      if (incomplete.requests.empty()) {
        emitter_.emit_audit_record(record);
      } else {
        incomplete.records.push_back(record);
      }
      plan::ProjectSummary& summary = projects_[project];
      ++summary.finding_counts[note.finding];
      if (note.finding == Finding::kAttributesLost && record.file_type == DT_REG && record.size == 0)
        ++summary.possible_symlink_count;
    }
    if (!incomplete.records.empty())
      emitter_.emit_record(kOtherPathsDataset, record.inode, OtherPathRecord{std::move(incomplete)});
  }

  void serve_request(const OtherPathRequest& request, Chain) {
    trace_other_path(request, ancestry_, emitter_);
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  Ancestry ancestry_;
  bool is_root_inaccessible_ = false;
  bool is_refragmented_ = false;  // Of the directory whose requests are served.
  LossCounter losses_;
  engine::GroupReader<EntryChange> changes_;
  engine::GroupReader<PathRequest> requests_;
  engine::GroupReader<SpreadRequest> spread_requests_;
  engine::GroupReader<rules::Resolution> resolutions_;
  engine::GroupReader<std::string> departures_;
  absl::flat_hash_map<InodeNumber, Usage> deltas_;
  absl::flat_hash_map<std::string, plan::ProjectSummary> projects_;
};

}  // namespace

void trace_paths(engine::TaskContext& context) { PathTracer(context).trace_range(); }

}  // namespace nsrebuild::planner

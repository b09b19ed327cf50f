#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/text.h"
#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "merge/resolve.h"
#include "planner/dirfrag_reader.h"
#include "planner/emitter.h"
#include "planner/plan_check.h"
#include "planner/stages.h"
#include "scan/plausibility.h"

namespace nsrebuild::planner {
namespace {

using merge::Placement;
using merge::Resolution;
using merge::Verdict;

void emit_snapshots(const Resolution& resolution, bool is_in_tree, engine::TaskContext& context,
                    Emitter& emitter) {
  const auto emit_snapshot = [&](const cephfs::SnapInfo& snapshot) {
    context.get_output(kSnapshotsDataset).append_record(snapshot.id, snapshot);
  };
  if (is_in_tree && resolution.summary)
    absl::c_for_each(resolution.summary->directory->snapshots, emit_snapshot);
  for (const cephfs::SnapInfo& snapshot : resolution.directory.restored_snapshots) {
    if (is_in_tree) {
      emit_snapshot(snapshot);
    } else {
      emitter.emit_audit_record(
          {.finding = Finding::kSnapshotLost,
           .inode = resolution.inode,
           .file_type = DT_DIR,
           .detail = fmt::format("snapshot {} ({})", snapshot.id, escape_name(snapshot.name))});
    }
  }
}

void emit_link_changes(Placement& placement, Emitter& emitter) {
  const bool is_repair = !placement.link.dentry || placement.link.dentry->is_repair;
  for (const merge::StoredLink& link : placement.removed_links) {
    if (link.address.parent == 0) continue;
    emitter.emit_entry_change(
        link.address.parent,
        merge::RemoveEntry{link.address.frag, cephfs::format_dentry_key(link.address.name), link.usage,
                           is_repair || !link.is_primary});
  }
  for (auto& [parent, remote] : placement.added_remotes) emitter.emit_entry_change(parent, std::move(remote));
  for (merge::FindingGroup& findings : placement.link_findings) emitter.emit_findings({std::move(findings)});
}

void emit_placement(const Resolution& resolution, Placement& placement, engine::TaskContext& context,
                    Emitter& emitter) {
  const InodeNumber inode = resolution.inode;
  emit_decided_balance(resolution, placement, emitter);
  emit_link_changes(placement, emitter);
  if (!placement.exists) return;
  if (placement.updates_statistics) {
    emitter.emit_entry_change(inode, DirectoryMark{placement.repairs_objects, placement.is_relocated});
  }
  const DirectoryRow row = resolution.is_directory() ? make_directory_row(resolution) : DirectoryRow{};
  if (row.has_lost_attributes && !cephfs::is_private_directory(inode) &&
      emitter.get_parameters().infers_attributes()) {
    context.get_output(kRebuiltDirectoriesDataset).append_payload(get_inode_key(inode), {});
  }
  if (placement.lost_reason) {
    context.get_output(kLostInodesDataset)
        .append_record(get_lost_inode_key(*placement.lost_reason, inode),
                       LostInode{std::move(placement.link), row});
    return;
  }
  const std::optional<merge::PutPrimary>& dentry = placement.link.dentry;
  const std::string name = dentry ? dentry->name : resolution.location->name;
  const uint64_t version = dentry ? dentry->version : resolution.max_version;
  emitter.emit_primary_link(inode, placement.parent, name, version, std::move(placement.link), row.ownership);
}

struct IntactFile {
  InodeNumber inode = 0;
  std::vector<Verdict> verdicts;
};

store::ObjectId get_backtrace_object(int64_t pool, InodeNumber inode) {
  return {pool, "", cephfs::format_object_name(inode, 0)};
}

// resolve_inodes keeps nothing of an intact file. The audit records of those that lose their names need the
// claims of their backtraces, which are read again.
void place_intact_files(std::span<const IntactFile> files, engine::TaskContext& context, Emitter& emitter) {
  const merge::Settings& settings = emitter.get_settings();
  ReadBatch reads;
  for (const IntactFile& file : files) {
    for (const int64_t pool : settings.data_pools)
      reads.get_request(get_backtrace_object(pool, file.inode)).xattrs = true;
  }
  reads.execute(context.get_store());
  for (const IntactFile& file : files) {
    merge::InodeEvidence evidence{file.inode};
    evidence.add_record(file.verdicts.front().dentry.value());
    for (const int64_t pool : settings.data_pools) {
      const auto& xattrs = reads.get_result(get_backtrace_object(pool, file.inode)).xattrs;
      const auto bytes = xattrs.find(cephfs::kBacktraceXattr);
      cephfs::BacktraceView backtrace;
      if (bytes == xattrs.end() || !scan::try_decode_backtrace(bytes->second, file.inode, backtrace) ||
          backtrace.ancestors.empty()) {
        continue;
      }
      const cephfs::BackpointerView& link = backtrace.ancestors.front();
      evidence.add_record(merge::OwnBacktrace{.object_pool = pool,
                                              .parent = link.parent,
                                              .name = std::string(link.name),
                                              .version = link.version,
                                              .depth = static_cast<uint32_t>(backtrace.ancestors.size())});
    }
    const Resolution resolution = merge::resolve_intact_file(evidence, settings);
    Placement placement = merge::place_inode(resolution, file.verdicts, false);
    emit_placement(resolution, placement, context, emitter);
  }
}

}  // namespace

void place_inodes(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader<Resolution> resolutions(context, kResolutionsDataset);
  engine::GroupReader<Verdict> verdict_reader(context, kVerdictsDataset);
  engine::for_each_key_batch(
      context, {kResolutionsDataset, kVerdictsDataset}, [&](std::span<const uint64_t> keys) {
        uint64_t file_count = 0;
        uint64_t directory_count = 0;
        std::vector<IntactFile> intact_files;
        for (const uint64_t key : keys) {
          std::vector<Verdict> verdicts;
          verdict_reader.read_group(key, [&](Verdict&& verdict) {
            if (verdict.kind != Verdict::kRequired || verdicts.empty())
              verdicts.push_back(std::move(verdict));
          });
          const std::optional<Resolution> resolution = resolutions.read_last(key);
          if (!resolution) {
            intact_files.push_back({get_key_inode(key), std::move(verdicts)});
            continue;
          }
          Placement placement =
              merge::place_inode(*resolution, verdicts, emitter.get_parameters().settles_statistics);
          if (placement.exists && !cephfs::is_private_directory(resolution->inode)) {
            ++(resolution->is_directory() ? directory_count : file_count);
          }
          emit_snapshots(*resolution, placement.exists && resolution->is_directory(), context, emitter);
          emit_placement(*resolution, placement, context, emitter);
        }
        place_intact_files(intact_files, context, emitter);
        context.add_counter(kFileCounter, file_count);
        context.add_counter(kDirectoryCounter, directory_count);
      });
}

}  // namespace nsrebuild::planner

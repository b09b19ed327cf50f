#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/text.h"
#include "engine/groups.h"
#include "merge/resolve.h"
#include "planner/emitter.h"
#include "planner/stages.h"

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
  emit_link_changes(placement, emitter);
  if (!placement.exists) return;
  if (placement.updates_statistics) {
    emitter.emit_entry_change(inode, DirectoryMark{placement.repairs_objects, placement.is_relocated});
  }
  const std::optional<merge::Ownership> ownership =
      resolution.is_directory() ? make_directory_row(resolution).ownership : std::nullopt;
  if (placement.lost_reason) {
    context.get_output(kLostInodesDataset)
        .append_record(get_lost_inode_key(*placement.lost_reason, inode),
                       LostInode{std::move(placement.link), ownership});
    return;
  }
  const std::optional<merge::PutPrimary>& dentry = placement.link.dentry;
  const std::string name = dentry ? dentry->name : resolution.location->name;
  const uint64_t version = dentry ? dentry->version : resolution.max_version;
  emitter.emit_primary_link(inode, placement.parent, name, version, std::move(placement.link), ownership);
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
        for (const uint64_t key : keys) {
          std::vector<Verdict> verdicts;
          verdict_reader.read_group(key, [&](Verdict&& verdict) {
            if (verdict.kind != Verdict::kRequired || verdicts.empty())
              verdicts.push_back(std::move(verdict));
          });
          std::optional<Resolution> resolution = resolutions.read_last(key);
          const bool is_counted = !resolution;
          if (!resolution) {
            resolution = merge::resolve_intact_file(get_key_inode(key), verdicts.front().dentry.value(),
                                                    emitter.get_settings());
          }
          Placement placement =
              merge::place_inode(*resolution, verdicts, emitter.get_parameters().settles_statistics);
          if (placement.exists && !is_counted) ++(resolution->is_directory() ? directory_count : file_count);
          emit_snapshots(*resolution, placement.exists && resolution->is_directory(), context, emitter);
          emit_placement(*resolution, placement, context, emitter);
        }
        context.add_counter(kFileCounter, file_count);
        context.add_counter(kDirectoryCounter, directory_count);
      });
}

}  // namespace nsrebuild::planner

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/text.h"
#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "planner/deleted_directories.h"
#include "planner/dirfrag_reader.h"
#include "planner/emitter.h"
#include "planner/moved_file_access.h"
#include "planner/outdated_copies.h"
#include "planner/sequence_reader.h"
#include "planner/snapshots/snapshot_planner.h"
#include "planner/stages.h"
#include "planner/stages/check_dentry_counts.h"
#include "planner/stages/check_purged_files.h"
#include "planner/unjournaled_changes.h"
#include "rules/files/file_data.h"
#include "rules/location/reused_numbers.h"
#include "rules/location/shared_numbers.h"
#include "rules/location/untrusted_backtraces.h"
#include "rules/resolve.h"

namespace nsrebuild::planner {
namespace {

using rules::LinkDecision;
using rules::Placement;
using rules::Resolution;

void emit_snapshots(const Resolution& resolution, bool is_in_tree, engine::TaskContext& context,
                    Emitter& emitter) {
  const auto emit_snapshot = [&](const cephfs::SnapInfo& snapshot) {
    context.get_output(plan::kSnapshotsDataset).append_record(snapshot.id, snapshot);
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
  for (const rules::StoredLink& link : placement.removed_links) {
    if (link.address.parent == 0) continue;
    emitter.emit_entry_change(
        link.address.parent,
        rules::RemoveEntry{link.address.frag, cephfs::format_dentry_key(link.address.name), link.usage,
                           is_repair || !link.is_primary});
  }
  for (auto& [parent, remote] : placement.added_remotes) emitter.emit_entry_change(parent, std::move(remote));
  for (rules::FindingGroup& findings : placement.link_findings) emitter.emit_findings({std::move(findings)});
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
  if (row.has_lost_attributes && !resolution.summary && !cephfs::is_private_directory(inode) &&
      emitter.get_parameters().infers_attributes()) {
    context.get_output(kRebuiltDirectoriesDataset).append_key(get_inode_key(inode));
  }
  if (placement.lost_reason) {
    context.get_output(kLostInodesDataset)
        .append_record(get_lost_inode_key(*placement.lost_reason, inode),
                       LostInode{std::move(placement.link), row});
    return;
  }
  const std::optional<rules::PutPrimary>& dentry = placement.link.dentry;
  const std::string name = dentry ? dentry->name : resolution.location->name;
  const uint64_t version = dentry ? dentry->version : resolution.max_version;
  emitter.emit_primary_link(inode, placement.parent, name, version, std::move(placement.link), row.ownership);
}

struct IntactFile {
  InodeNumber inode = 0;
  std::vector<LinkDecision> decisions;
};

store::ObjectId get_backtrace_object(int64_t pool, InodeNumber inode) {
  return {pool, "", cephfs::format_object_name(inode, 0)};
}

// resolve_inodes keeps nothing of an intact file. The audit records of those that lose their names need the
// claims of their backtraces, which are read again.
void resolve_intact_files(std::span<const IntactFile> files, engine::TaskContext& context,
                          const evidence::Settings& settings, std::vector<PlacedInode>& inodes) {
  ReadBatch reads;
  for (const IntactFile& file : files) {
    for (const int64_t pool : settings.data_pools)
      reads.get_request(get_backtrace_object(pool, file.inode)).xattrs = true;
  }
  reads.execute(context.get_store());
  for (const IntactFile& file : files) {
    evidence::InodeEvidence evidence{file.inode};
    evidence.add_record(file.decisions.front().dentry.copy_value().value());
    for (const int64_t pool : settings.data_pools) {
      const auto& xattrs = reads.get_result(get_backtrace_object(pool, file.inode)).xattrs;
      const auto bytes = xattrs.find(cephfs::kBacktraceXattr);
      cephfs::BacktraceView backtrace;
      if (bytes == xattrs.end() || !evidence::try_decode_backtrace(bytes->second, file.inode, backtrace) ||
          backtrace.ancestors.empty()) {
        continue;
      }
      const cephfs::BackpointerView& link = backtrace.ancestors.front();
      evidence.add_record(evidence::OwnBacktrace{.object_pool = pool,
                                                 .parent = link.parent,
                                                 .name = std::string(link.name),
                                                 .version = link.version,
                                                 .depth = static_cast<uint32_t>(backtrace.ancestors.size())});
    }
    // An intact file has a backtrace in its own pool that names its dentry, so no callback matters.
    rules::discard_untrusted_backtraces(
        evidence, settings, [] { return std::vector<int64_t>{}; },
        [](const evidence::OwnBacktrace&) { return false; }, [](const evidence::Claim&) { return false; });
    inodes.push_back({rules::resolve_intact_file(evidence, settings), file.decisions});
  }
}

// Of a PlacedInode.
size_t estimate_bytes(const Resolution& resolution) {
  constexpr size_t kBytesPerInode = 4096;
  constexpr size_t kBytesPerElement = 512;
  return kBytesPerInode + 2 * resolution.source.encoded_dentry.size() +
         kBytesPerElement * (resolution.claims.size() + resolution.remote_links.size() +
                             resolution.directory.fragments.size() + resolution.snapshots.references.size());
}

// Empties `inodes`. resolve_inodes has counted the intact files.
void place_batch(std::vector<PlacedInode>& inodes, bool are_counted, SnapshotPlacer& placer,
                 MovedInodeRestrictor& restrictor, engine::GroupReader<UnjournaledName>& unjournaled_names,
                 engine::TaskContext& context, Emitter& emitter) {
  for (auto& [resolution, decisions, placement] : inodes) {
    rules::apply_purge_verdict(resolution, decisions, emitter.get_settings());
    restrictor.extract_conditional_note(resolution.inode, decisions);
    rules::describe_former_ownership(
        resolution, decisions,
        make_dentry_reader(context.get_store(), emitter.get_settings().metadata_pool, resolution.inode));
    if (!rules::apply_new_parents(resolution, decisions) || !resolution.is_directory()) continue;
    DirectoryRow row = make_directory_row(resolution);
    row.revision = DirectoryRow::kReparented;
    row.state = DirectoryRow::kLive;
    emitter.emit_row(resolution.inode, row);
  }
  placer.place_inodes(inodes, restrictor);
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  for (auto& [resolution, decisions, placement] : inodes) {
    if (placement.exists && !are_counted && !cephfs::is_private_directory(resolution.inode) &&
        !cephfs::is_stray_directory(placement.parent)) {
      ++(resolution.is_directory() ? directory_count : file_count);
    }
    emit_snapshots(resolution, placement.exists && resolution.is_directory(), context, emitter);
    restrictor.restrict_mode(resolution, decisions, placement);
    mark_unjournaled_changes(unjournaled_names, resolution, placement);
    emit_placement(resolution, placement, context, emitter);
  }
  context.add_counter(kFileCounter, file_count);
  context.add_counter(kDirectoryCounter, directory_count);
  inodes.clear();
}

}  // namespace

void place_inodes(engine::TaskContext& context) {
  Emitter emitter(context);
  emitter.enable_spreading();
  SnapshotPlacer placer(context, emitter);
  MovedInodeRestrictor restrictor(context, emitter);
  StaleLinkFinder stale_links(context, emitter.get_settings());
  OutdatedCopyCheck outdated_copies(context, emitter);
  SequenceReader sequence_reader(context);
  // Only the reads for snapshots gain from a batch.
  const size_t max_batch_bytes =
      emitter.get_parameters().snapshot_history.has_snapshots ? context.get_memory_budget() / 4 : 0;
  engine::GroupReader resolutions(context, kResolutionsDataset);
  engine::GroupReader decision_reader(context, kLinkDecisionsDataset);
  engine::GroupReader unjournaled_names(context, kUnjournaledNamesDataset);
  engine::GroupReader returned_names(context, kReturnedNamesDataset);
  engine::for_each_key_batch(
      context, {kResolutionsDataset, kLinkDecisionsDataset}, [&](std::span<const uint64_t> keys) {
        std::vector<PlacedInode> inodes;
        size_t batch_bytes = 0;
        std::vector<IntactFile> intact_files;
        for (const uint64_t key : keys) {
          std::vector<LinkDecision> decisions;
          decision_reader.read_group(key, [&](LinkDecision&& decision) {
            if (decision.kind != LinkDecision::kRequired || decisions.empty())
              decisions.push_back(std::move(decision));
          });
          cancel_evictions(returned_names, key, decisions);
          std::optional<Resolution> resolution = resolutions.read_last(key);
          if (!resolution) {
            intact_files.push_back({get_key_inode(key), std::move(decisions)});
            continue;
          }
          stale_links.cancel_stale_links(*resolution, decisions);
          outdated_copies.check_link_count(*resolution, decisions, restrictor);
          if (resolution->file.sequence_change == rules::SequenceChange::kSchedulesTruncation) {
            rules::schedule_truncation(*resolution,
                                       sequence_reader.is_erasure_coded(resolution->file.layout.pool));
          }
          batch_bytes += estimate_bytes(*resolution);
          inodes.push_back({std::move(*resolution), std::move(decisions)});
          if (batch_bytes < max_batch_bytes) continue;
          place_batch(inodes, false, placer, restrictor, unjournaled_names, context, emitter);
          batch_bytes = 0;
        }
        place_batch(inodes, false, placer, restrictor, unjournaled_names, context, emitter);
        resolve_intact_files(intact_files, context, emitter.get_settings(), inodes);
        place_batch(inodes, true, placer, restrictor, unjournaled_names, context, emitter);
      });
}

}  // namespace nsrebuild::planner

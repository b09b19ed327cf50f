#include "planner/stages/classify_absent_objects.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "engine/groups.h"
#include "planner/journal_authority.h"
#include "planner/lost_objects.h"
#include "planner/stages.h"
#include "rules/resolve.h"
#include "scan/expired_purges.h"
#include "store/placement.h"
#include "store/read_queue.h"

namespace nsrebuild::planner {
namespace {

using rules::BacktraceObject;

constexpr std::string_view kAbsentFirstObjectCounter = "absent_first_objects";
constexpr std::string_view kMarkedFileCounter = "files_with_loss_marker";
constexpr std::string_view kPurgeTraceCounter = "files_with_purge_trace";
// A lost backtrace object has this weight. One that may be unwritten has weight 1, if its PG is empty.
constexpr uint64_t kDamagedPgWeight = 2;

std::string format_pg_weight_counter(int64_t pool, uint32_t pg_index) {
  return "pg_damage/" + store::format_pg_id(pool, pg_index);
}

uint32_t compute_object_pg(const rules::PoolOccupancy& pool, std::string_view rados_namespace,
                           InodeNumber inode, uint64_t index) {
  return store::compute_pg_index(
      store::compute_position(rados_namespace, cephfs::format_object_name(inode, index)), pool.pg_count);
}

std::string read_loss_marker(InodeNumber inode, const rules::IncompleteFile& file,
                             store::ObjectReader& reader) {
  if (!file.has_loss_marker) return {};
  store::ReadResult object = reader.read_object(
      {.object = {file.layout.pool, "", cephfs::format_object_name(inode, 0)}, .xattrs = true});
  return object.xattrs[evidence::kLossMarkerXattr];
}

// The MDS writes the backtrace of a file in another pool together with a copy in the first data pool. A file
// whose object is kAbsent has no such copy, so that write had not happened if the copy's PG is intact.
bool is_backtrace_unwritten(const StageParameters& parameters, InodeNumber inode,
                            const rules::IncompleteFile& file) {
  const int64_t first_pool = parameters.settings.data_pools.front();
  if (file.backtrace_object != BacktraceObject::kAbsent || file.layout.pool == first_pool) return false;
  const rules::PoolOccupancy& occupancy = parameters.pool_occupancies.at(first_pool);
  return !absl::c_binary_search(occupancy.empty_pgs, compute_object_pg(occupancy, "", inode, 0)) &&
         !is_in_damaged_pg(parameters, cephfs::make_default_layout(first_pool), inode, 0);
}

// The file loses its names. It is also the last candidate for each, so that it displaces no other inode.
void emit_purged_file(InodeNumber inode, const rules::IncompleteFile& file, rules::FindingNote note,
                      Emitter& emitter) {
  if (file.size > 0) note.loss_marker = rules::format_total_loss_marker(Finding::kDataUncertain);
  emitter.emit_record(kLinkDecisionsDataset, inode,
                      rules::LinkDecision{.kind = rules::LinkDecision::kPurged,
                                          .reason = Finding::kDeleted,
                                          .dentry = file.dentry,
                                          .note = std::move(note)});
  for (const rules::EntryLocation& link : file.links) {
    emitter.emit_record(kNamesDataset, link.parent, rules::NameRecord{link.name, rules::PurgedFile{inode}});
    emitter.emit_record(kDepartedEntriesDataset, link.parent, link.name);
  }
}

// Returns whether `file` is purged. `purge_seconds` is the stamp of an expired purge queue item with its
// number, which is of an earlier inode if it precedes the btime.
bool apply_expired_purge(const rules::Resolution& resolution, uint32_t purge_seconds,
                         rules::IncompleteFile file, Emitter& emitter) {
  if (emitter.get_settings().incomplete_journal_ranks.empty() || file.size == 0 || resolution.has_objects ||
      !resolution.summary || !resolution.location || purge_seconds < resolution.summary->birth_seconds) {
    return false;
  }
  file.links = {{resolution.location->parent, resolution.location->name}};
  for (const rules::RemoteLink& link : resolution.remote_links)
    file.links.push_back({link.claim.parent, link.claim.name});
  emit_purged_file(resolution.inode, file,
                   {Finding::kDeleted, "it has no object, and a purge queue has executed its deletion"},
                   emitter);
  return true;
}

// `has_clone` is as in rules::confirm_purge. `lost_indexes` is a result of read_lost_indexes.
void check_file(InodeNumber inode, rules::IncompleteFile file, bool has_clone,
                const std::vector<uint64_t>& lost_indexes, engine::TaskContext& context, Emitter& emitter) {
  const StageParameters& parameters = emitter.get_parameters();
  const cephfs::FileLayout layout = evidence::expand_layout(file.layout);
  const auto is_pg_damaged = [&](uint64_t index) {
    return is_in_damaged_pg(parameters, layout, inode, index);
  };
  if (const auto note = rules::confirm_purge(file.purge_trace, has_clone, is_pg_damaged(0)))
    return emit_purged_file(inode, file, *note, emitter);
  if (file.size > 0 && is_backtrace_unwritten(parameters, inode, file))
    file.backtrace_object = BacktraceObject::kUnwritten;
  // An earlier job has listed object 0, so it is no leading hole.
  if (file.backtrace_object == BacktraceObject::kUnwritten &&
      absl::c_binary_search(lost_indexes, uint64_t{0}))
    file.backtrace_object = BacktraceObject::kAbsent;
  const auto may_be_lost = [&](uint64_t index) {
    return absl::c_binary_search(lost_indexes, index) || is_pg_damaged(index);
  };
  std::optional<rules::FindingNote> note =
      rules::classify_absent_objects(file, may_be_lost, read_loss_marker(inode, file, context.get_store()));
  if (!note) return;
  if (!parameters.settings.incomplete_journal_ranks.empty() && file.object_indexes.empty() &&
      file.backtrace_object == BacktraceObject::kUnwritten && !file.has_loss_marker) {
    note->detail += "; it has no data, and a lost journal entry may have deleted it";
  }
  if (note->loss_marker.empty()) context.add_counter(kReadOnlyVerdictCounter, 1);
  emitter.emit_record(
      kLinkDecisionsDataset, inode,
      rules::LinkDecision{.kind = rules::LinkDecision::kNoted, .dentry = file.dentry, .note = *note});
}

}  // namespace

void emit_incomplete_file(const evidence::InodeEvidence& evidence, const rules::Resolution& resolution,
                          SupersededLinkFinder& link_finder, engine::TaskContext& context, Emitter& emitter) {
  if (const auto& summary = resolution.summary; resolution.file_type == DT_REG && summary &&
                                                summary->size > 0 &&
                                                (summary->flags & evidence::InodeSummary::kInlineData) != 0) {
    context.add_counter(kInlineFileCounter, 1);
  }
  std::optional<rules::IncompleteFile> file =
      rules::find_incomplete_file(evidence, resolution, emitter.get_settings());
  if (!file) return;
  const rules::PoolOccupancies& pools = emitter.get_parameters().pool_occupancies;
  const auto pool = pools.find(file->layout.pool);
  if (pool == pools.end()) return;
  if (rules::is_intact_file(resolution)) file->dentry = evidence.stored_primaries.front();
  if (file->may_have_finding()) emitter.emit_record(kIncompleteFilesDataset, evidence.inode, *file);
  if (file->has_loss_marker) context.add_counter(kMarkedFileCounter, 1);
  if (file->purge_trace != rules::PurgeTrace::kNone) context.add_counter(kPurgeTraceCounter, 1);

  // A PG that has lost its objects has no whiteouts either.
  if (!file->may_lack_first_object() || file->purge_trace == rules::PurgeTrace::kWhiteout) return;
  if (file->may_have_finding()) context.add_counter(kAbsentFirstObjectCounter, 1);
  // The purge of a file whose only name a journal has removed explains its absent objects.
  if (file->backtrace_object == BacktraceObject::kLost && evidence.data_objects.empty() &&
      resolution.remote_links.empty() && resolution.location &&
      link_finder.is_removed_by_journal(*resolution.location)) {
    return;
  }
  const uint32_t pg_index = compute_object_pg(pool->second, "", evidence.inode, 0);
  if (file->backtrace_object == BacktraceObject::kLost) {
    context.add_counter(format_pg_weight_counter(pool->first, pg_index), kDamagedPgWeight);
  } else if (file->backtrace_object == BacktraceObject::kAbsent &&
             (file->is_first_object_recreated || absl::c_binary_search(pool->second.empty_pgs, pg_index))) {
    context.add_counter(format_pg_weight_counter(pool->first, pg_index), 1);
  }
}

bool find_damaged_pgs(const engine::StageResult& resolved, StageParameters& parameters) {
  for (const auto& [pool, occupancy] : parameters.pool_occupancies) {
    for (uint32_t pg_index = 0; pg_index < occupancy.pg_count; ++pg_index) {
      if (get_count(resolved.counters, format_pg_weight_counter(pool, pg_index)) >= kDamagedPgWeight ||
          (rules::expects_no_empty_pg(occupancy.object_count, occupancy.pg_count) &&
           absl::c_binary_search(occupancy.empty_pgs, pg_index))) {
        parameters.damaged_pgs[pool].push_back(pg_index);
      }
    }
  }
  return parameters.has_damaged_pgs() || get_count(resolved.counters, kAbsentFirstObjectCounter) > 0 ||
         get_count(resolved.counters, kMarkedFileCounter) > 0 ||
         get_count(resolved.counters, kPurgeTraceCounter) > 0;
}

bool is_in_damaged_pg(const StageParameters& parameters, const cephfs::FileLayout& layout, InodeNumber inode,
                      uint64_t index) {
  if (!parameters.pool_gaps.empty() &&
      rules::find_pool_gap(
          parameters.pool_gaps, layout.pool,
          store::compute_position(layout.pool_namespace, cephfs::format_object_name(inode, index)))) {
    return true;
  }
  const auto damaged = parameters.damaged_pgs.find(layout.pool);
  return damaged != parameters.damaged_pgs.end() &&
         absl::c_binary_search(damaged->second, compute_object_pg(parameters.pool_occupancies.at(layout.pool),
                                                                  layout.pool_namespace, inode, index));
}

void check_objects(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader files(context, kIncompleteFilesDataset);
  engine::GroupReader resolutions(context, kResolutionsDataset);
  engine::GroupReader expired_purges(context, scan::kExpiredPurgesDataset);
  engine::GroupReader lost_objects(context, kLostObjectsDataset);
  JournalAuthority authority(context, emitter.get_settings());
  engine::for_each_key_batch(context, {kIncompleteFilesDataset}, [&](std::span<const uint64_t> keys) {
    store::ReadQueue snap_sets(context.get_store());
    for (const uint64_t key : keys) {
      const InodeNumber inode = get_key_inode(key);
      rules::IncompleteFile file = files.read_last(key).value();
      const std::optional<uint32_t> purge_seconds = scan::read_purge_seconds(expired_purges, key);
      const bool needs_lost_unlink = file.purge_trace > rules::PurgeTrace::kWhiteout ||
                                     file.backtrace_object == BacktraceObject::kEmptied;
      const std::optional<rules::Resolution> resolution =
          purge_seconds || needs_lost_unlink ? resolutions.read_last(key) : std::nullopt;
      if (purge_seconds && resolution && apply_expired_purge(*resolution, *purge_seconds, file, emitter))
        continue;
      if (needs_lost_unlink &&
          authority.covers_inode(
              resolution ? *resolution
                         : rules::resolve_stored_file(inode, file.dentry.value(), emitter.get_settings()))) {
        rules::exclude_lost_unlink(file);
      }
      const cephfs::FileLayout layout = evidence::expand_layout(file.layout);
      const std::vector<uint64_t> lost_indexes = read_lost_indexes(lost_objects, key, layout);
      if (file.purge_trace != rules::PurgeTrace::kEmptied) {
        check_file(inode, std::move(file), false, lost_indexes, context, emitter);
        continue;
      }
      snap_sets.add_read(
          {.object = {layout.pool, layout.pool_namespace, cephfs::format_object_name(inode, 0)},
           .snap_set = true},
          [&, inode, lost_indexes, file = std::move(file)](const store::ReadResult& result) {
            check_file(inode, file, !result.snap_set.clones.empty(), lost_indexes, context, emitter);
          });
    }
    snap_sets.finish_reads();
  });
}

}  // namespace nsrebuild::planner

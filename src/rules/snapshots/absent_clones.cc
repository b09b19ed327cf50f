#include "rules/snapshots/absent_clones.h"

#include "rules/files/absent_objects.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

// The snapshots in `range` of the location's directory read `size` bytes from the file's objects.
struct SnapshotSize {
  EntryLocation location;
  SnapRange range;
  uint64_t size = 0;
};

void add_inode_sizes(const InodeSummary& summary, const EntryLocation& location, SnapRange range,
                     std::vector<SnapshotSize>& sizes) {
  if (summary.versions) {
    for (const evidence::OldInodeSummary& old_inode : summary.versions->old_inodes) {
      const SnapRange shared{std::max(range.first, old_inode.range.first),
                             std::min(range.last, old_inode.range.last)};
      if (shared.first <= shared.last) sizes.push_back({location, shared, old_inode.data_size});
    }
  }
  range.first = std::max(range.first, evidence::get_last_old_inode_id(summary) + 1);
  if (range.first <= range.last && (summary.flags & InodeSummary::kInlineData) == 0)
    sizes.push_back({location, range, summary.size});
}

std::vector<SnapshotSize> list_snapshot_sizes(const Resolution& resolution) {
  const std::optional<InodeSummary>& summary = resolution.summary;
  std::vector<SnapshotSize> sizes;
  for (const evidence::SnapshotReference& reference : resolution.snapshots.references) {
    const EntryLocation location{reference.parent, reference.name};
    if (reference.remote_type == 0) {
      sizes.push_back({location, reference.range, reference.data_size});
    } else if (summary) {
      add_inode_sizes(*summary, location, reference.range, sizes);
    }
  }
  if (!summary) return sizes;
  add_inode_sizes(*summary, get_source_location(resolution), {summary->first}, sizes);
  for (const RemoteLink& link : resolution.remote_links)
    add_inode_sizes(*summary, {link.claim.parent, link.claim.name}, {link.first}, sizes);
  return sizes;
}

uint64_t count_objects(const cephfs::FileLayout& layout, uint64_t size) {
  return size == 0 ? 0 : cephfs::get_object_count(layout, size);
}

// Returns the lowest index in [index, end_index) of an object that may be lost, or `end_index`.
uint64_t find_lost_index(const SnapshotContext& context, const Resolution& resolution,
                         const cephfs::FileLayout& layout, uint64_t index, uint64_t end_index) {
  for (; index < end_index; ++index) {
    if (!evidence::contains_index(resolution.snapshots.object_ranges, index) &&
        context.is_in_damaged_pg(layout, resolution.inode, index))
      break;
  }
  return index;
}

}  // namespace

std::map<EntryLocation, SnapIds> find_absent_clones(const SnapshotContext& context,
                                                    const Resolution& resolution,
                                                    const SnapshotFileSizes& extents,
                                                    const Placement& placement) {
  if (resolution.file_type != DT_REG) return {};
  const bool is_live = placement.exists && !resolution.is_unlinked_everywhere;
  std::map<EntryLocation, SnapIds> absent;
  const auto add_snapshots = [&](const EntryLocation& location, SnapRange range) {
    evidence::insert_snap_ids(absent[location], list_snapshots(context, location.parent, range));
  };
  // The MDS creates object 0 of every file, so its absence needs no damaged PG.
  for (const evidence::SnapshotReference& reference : resolution.snapshots.references) {
    if (!is_live && resolution.snapshots.lacks_objects && may_have_data(reference))
      add_snapshots({reference.parent, reference.name}, reference.range);
  }
  // A purge leaves a clone for each snapshot that has data.
  if (absl::c_any_of(context.decisions,
                     [](const LinkDecision& decision) { return decision.kind == LinkDecision::kPurged; })) {
    for (const SnapshotSize& snapshot : list_snapshot_sizes(resolution)) {
      for (const SnapId id : list_snapshots(context, snapshot.location.parent, snapshot.range)) {
        const auto extent = extents.find(id);
        if (snapshot.size > 0 && extent != extents.end() &&
            extent->second.presence != SnapshotFileSize::kPresent)
          add_snapshots(snapshot.location, {id, id});
      }
    }
  }
  const cephfs::FileLayout layout = evidence::expand_layout(get_snapshot_file_state(resolution).layout);
  if (!context.is_in_damaged_pg || !cephfs::is_valid_layout(layout)) return absent;
  const std::vector<SnapshotSize> sizes = list_snapshot_sizes(resolution);
  uint64_t end_index = 0;
  for (const SnapshotSize& snapshot : sizes)
    end_index = std::max(end_index, count_objects(layout, snapshot.size));
  end_index = std::min(end_index, get_examined_index_limit(resolution.snapshots.object_ranges));
  const uint64_t lost_index = find_lost_index(
      context, resolution, layout, is_live ? count_objects(layout, resolution.file.size) : 0, end_index);
  if (lost_index >= end_index) return absent;
  for (const SnapshotSize& snapshot : sizes) {
    if (count_objects(layout, snapshot.size) > lost_index) add_snapshots(snapshot.location, snapshot.range);
  }
  return absent;
}

}  // namespace nsrebuild::rules

#include "scan/journal_coverage.h"

#include "scan/log_reader.h"

namespace nsrebuild::scan {

void CoverageTracker::add_event(const cephfs::JournalEvent& event, cephfs::ByteRange entry) {
  if (!contiguous_entries_) contiguous_entries_ = {entry.begin, entry.begin};
  if (contiguous_entries_->end == entry.begin) contiguous_entries_->end = entry.end;
  if (const std::optional<cephfs::Time> stamp = find_event_stamp(event)) {
    coverage_.last_seconds = std::max(coverage_.last_seconds, stamp->seconds);
    if (contiguous_entries_->end == entry.end) coverage_.complete_seconds = stamp->seconds;
  }
  if (const cephfs::MetaBlob* metablob = event.get_metablob())
    may_have_merged_subtrees_ |= metablob->renamed_directory != 0;
  if (const auto* map = std::get_if<cephfs::SubtreeMapEvent>(&event.body)) {
    coverage_.boundaries.clear();
    coverage_.uncertain_roots.clear();
    may_have_merged_subtrees_ = !map->ambiguous_subtrees.empty();
    for (const auto& [root, bounds] : map->subtrees) {
      import_subtree(root, bounds);
      if (std::ranges::count(map->ambiguous_subtrees, root) > 0) importing_bounds_[root] = bounds;
    }
  } else if (const auto* start = std::get_if<cephfs::ImportStartEvent>(&event.body)) {
    // The event has every dirty dentry of the subtree, which is frozen until the import ends.
    import_subtree(start->base, start->bounds);
    coverage_.uncertain_roots.erase(start->base);
    may_have_merged_subtrees_ = true;
    importing_bounds_[start->base] = start->bounds;
  } else if (const auto* finish = std::get_if<cephfs::ImportFinishEvent>(&event.body)) {
    const auto import = importing_bounds_.extract(finish->base);
    if (import && !finish->success) export_subtree(finish->base, import.mapped());
  } else if (const auto* exported = std::get_if<cephfs::ExportEvent>(&event.body)) {
    export_subtree(exported->base, exported->bounds);
  } else if (const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body)) {
    // The open dirfrags of a directory that is renamed into one of the rank's stay with their authority.
    for (const cephfs::Frag frag : update->metablob.renamed_directory_frags)
      coverage_.boundaries.try_emplace({update->metablob.renamed_directory, frag}, false);
  }
}

void CoverageTracker::import_subtree(cephfs::DirfragId base, const std::vector<cephfs::DirfragId>& bounds) {
  coverage_.boundaries[base] = true;
  for (const cephfs::DirfragId bound : bounds) coverage_.boundaries.try_emplace(bound, false);
}

// A subtree map omits a nested subtree of the same rank. The later fate of another rank's bound is unknown.
void CoverageTracker::export_subtree(cephfs::DirfragId base, const std::vector<cephfs::DirfragId>& bounds) {
  std::erase_if(coverage_.boundaries, [&](const auto& boundary) {
    return boundary.first.inode == base.inode && base.frag.contains(boundary.first.frag);
  });
  coverage_.boundaries[base] = false;
  for (const auto& [dirfrag, is_root] : coverage_.boundaries) {
    if (is_root && may_have_merged_subtrees_) coverage_.uncertain_roots.insert(dirfrag);
  }
  for (const cephfs::DirfragId bound : bounds) {
    const auto boundary = coverage_.boundaries.try_emplace(bound, true).first;
    if (!boundary->second) coverage_.boundaries.erase(boundary);
  }
}

JournalCoverage CoverageTracker::make_coverage(const evidence::JournalReport& report) const {
  JournalCoverage coverage = coverage_;
  if (report.is_header_lost || !contiguous_entries_ ||
      (!report.lost_ranges.empty() && report.lost_ranges.front().first < contiguous_entries_->begin))
    coverage.complete_seconds = 0;
  return coverage;
}

}  // namespace nsrebuild::scan

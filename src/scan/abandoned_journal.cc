#include "scan/abandoned_journal.h"

#include <absl/algorithm/container.h>

#include <set>

namespace nsrebuild::scan {
namespace {

bool is_client_update(const cephfs::JournalEvent& event) {
  const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
  return update != nullptr && absl::c_any_of(update->metablob.client_requests, [](const auto& request) {
           return request.first.client.type == cephfs::kClientEntity;
         });
}

bool is_tree_subtree(const cephfs::DirfragId& dirfrag) {
  return !cephfs::is_private_directory(dirfrag.inode);
}

// The subtrees that a rank certainly has. They are keyed by inode, since a fragmentation changes their frags.
class SubtreeTracker {
 public:
  void apply_event(const cephfs::JournalEvent& event) {
    if (const auto* map = std::get_if<cephfs::SubtreeMapEvent>(&event.body)) {
      *this = {};
      for (const auto& [root, bounds] : map->subtrees) {
        if (is_tree_subtree(root)) roots_.insert(root.inode);
        add_bounds(bounds);
      }
    } else if (const auto* exported = std::get_if<cephfs::ExportEvent>(&event.body)) {
      has_client_update_ = false;
      roots_.erase(exported->base.inode);
      bounds_.insert(exported->base.inode);
    } else if (const auto* start = std::get_if<cephfs::ImportStartEvent>(&event.body)) {
      // An import merges with the rank's subtrees above and below it.
      for (const cephfs::DirfragId& bound : start->bounds) roots_.erase(bound.inode);
      add_bounds(start->bounds);
    } else if (const auto* finish = std::get_if<cephfs::ImportFinishEvent>(&event.body)) {
      if (finish->success && is_tree_subtree(finish->base) && !bounds_.contains(finish->base.inode))
        roots_.insert(finish->base.inode);
    } else {
      has_client_update_ |= is_client_update(event);
    }
  }

  bool has_subtree() const { return has_client_update_ || !roots_.empty(); }

 private:
  void add_bounds(const std::vector<cephfs::DirfragId>& bounds) {
    for (const cephfs::DirfragId& bound : bounds) bounds_.insert(bound.inode);
  }

  std::set<cephfs::InodeNumber> roots_;
  std::set<cephfs::InodeNumber> bounds_;  // Every directory that may be directly below one of the subtrees.
  bool has_client_update_ = false;        // Since the last subtree map or export.
};

// Returns the time of the last event, or nothing if the rank may have exported all of its subtrees by then.
std::optional<cephfs::Time> find_last_authority_time(const LogReader& journal) {
  SubtreeTracker subtrees;
  cephfs::Time last_stamp;
  journal.read_outline([&](cephfs::ByteRange, const cephfs::JournalEvent& event) {
    last_stamp = std::max(last_stamp, find_event_stamp(event).value_or(cephfs::Time{}));
    subtrees.apply_event(event);
  });
  return subtrees.has_subtree() ? std::optional(last_stamp) : std::nullopt;
}

}  // namespace

// An MDS that was only started, to see whether the filesystem works, has changed nothing and trimmed nothing.
cephfs::Time find_sole_service_time(const LogReader& first_rank_journal) {
  bool is_first_entry = true;
  cephfs::Time whole_tree_time;
  cephfs::Time service_time;
  first_rank_journal.read_outline([&](cephfs::ByteRange, const cephfs::JournalEvent& event) {
    if (const auto* map = std::get_if<cephfs::SubtreeMapEvent>(&event.body)) {
      const bool has_bounds = absl::c_any_of(
          map->subtrees, [](const auto& entry) { return absl::c_any_of(entry.second, is_tree_subtree); });
      whole_tree_time = has_bounds ? cephfs::Time{} : map->stamp;
    }
    if (is_first_entry || is_client_update(event)) service_time = std::max(service_time, whole_tree_time);
    is_first_entry = false;
  });
  return service_time;
}

bool is_journal_abandoned(const LogReader& journal, const LogReader& first_rank_journal) {
  const std::optional<cephfs::Time> end_time = find_last_authority_time(journal);
  return end_time && *end_time < find_sole_service_time(first_rank_journal);
}

evidence::JournalReport extract_abandoned_journal(const LogReader& journal, MetablobExtractor& extractor) {
  const auto visit_primaries = [&](const auto& visit) {
    return journal.read_events([&](cephfs::ByteRange entry, const cephfs::JournalEvent& event) {
      const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
      if (update == nullptr) return;
      check_metablob(update->metablob);
      for (const auto& [dirfrag, lump] : update->metablob.lumps) {
        for (const cephfs::FullBit& bit : lump.full_bits) {
          if (bit.last == cephfs::kHeadSnapId && bit.is_dirty() &&
              cephfs::is_regular_inode(bit.store.inode.number))
            visit(entry, dirfrag, bit);
        }
      }
    });
  };
  absl::flat_hash_map<cephfs::InodeNumber, uint64_t> last_positions;
  cephfs::ByteRange updates{UINT64_MAX, 0};
  visit_primaries([&](cephfs::ByteRange entry, cephfs::DirfragId, const cephfs::FullBit& bit) {
    last_positions[bit.store.inode.number] = entry.begin;
    updates = {std::min(updates.begin, entry.begin), entry.end};
  });
  evidence::JournalReport report =
      visit_primaries([&](cephfs::ByteRange entry, cephfs::DirfragId dirfrag, cephfs::FullBit bit) {
        if (last_positions.at(bit.store.inode.number) != entry.begin) return;
        bit.state = 0;
        bit.version = bit.store.inode.version = 0;
        cephfs::MetaBlob metablob;
        cephfs::Dirlump& lump = metablob.add_lump(dirfrag);
        lump.fnode.version = 0;
        lump.full_bits.push_back(std::move(bit));
        extractor.extract_metablob(metablob, entry);
      });
  if (!last_positions.empty()) report.lost_ranges = {{updates.begin, updates.end}};
  return report;
}

}  // namespace nsrebuild::scan

#include "scan/abandoned_journal.h"

#include <absl/algorithm/container.h>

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

// Returns the time of the last event, or nothing if the rank may have exported all of its subtrees by then.
std::optional<cephfs::Time> find_last_authority_time(const LogReader& journal) {
  bool has_subtree = false;
  cephfs::Time last_stamp;
  journal.read_entries([&](uint64_t, std::string_view payload) {
    const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
    last_stamp = std::max(last_stamp, find_event_stamp(event).value_or(cephfs::Time{}));
    if (const auto* map = std::get_if<cephfs::SubtreeMapEvent>(&event.body)) {
      has_subtree =
          absl::c_any_of(map->subtrees, [](const auto& entry) { return is_tree_subtree(entry.first); });
    } else if (std::holds_alternative<cephfs::ExportEvent>(event.body)) {
      has_subtree = false;
    } else {
      has_subtree |= is_client_update(event);
    }
  });
  return has_subtree ? std::optional(last_stamp) : std::nullopt;
}

}  // namespace

// An MDS that was only started, to see whether the filesystem works, has changed nothing and trimmed nothing.
bool is_journal_abandoned(const LogReader& journal, const LogReader& first_rank_journal) {
  const std::optional<cephfs::Time> end_time = find_last_authority_time(journal);
  if (!end_time) return false;
  bool is_first_entry = true;
  bool has_whole_tree = false;
  bool has_served = false;
  first_rank_journal.read_entries([&](uint64_t, std::string_view payload) {
    const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
    if (const auto* map = std::get_if<cephfs::SubtreeMapEvent>(&event.body)) {
      has_whole_tree = map->stamp > *end_time && absl::c_none_of(map->subtrees, [](const auto& entry) {
                         return absl::c_any_of(entry.second, is_tree_subtree);
                       });
    }
    has_served |= has_whole_tree && (is_first_entry || is_client_update(event));
    is_first_entry = false;
  });
  return has_served;
}

merge::JournalReport extract_abandoned_journal(const LogReader& journal, MetablobExtractor& extractor) {
  const auto visit_primaries = [&](const auto& visit) {
    return journal.read_entries([&](uint64_t position, std::string_view payload) {
      const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
      const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
      if (update == nullptr) return;
      check_metablob(update->metablob);
      for (const auto& [dirfrag, lump] : update->metablob.lumps) {
        for (const cephfs::FullBit& bit : lump.full_bits) {
          if (bit.last == cephfs::kHeadSnapId && bit.is_dirty() &&
              cephfs::is_regular_inode(bit.store.inode.number))
            visit(cephfs::ByteRange{position, journal.get_entry_end(position, payload)}, dirfrag, bit);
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
  merge::JournalReport report =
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

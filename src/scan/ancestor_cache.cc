#include "scan/ancestor_cache.h"

namespace nsrebuild::scan {

// An inode has few names, so its number alone spreads the keys.
size_t AncestorCache::KeyHash::operator()(const Key& key) const {
  return absl::Hash<uint64_t>()(key.ancestor ^ (key.parent << 24));
}

void AncestorCache::add_claim(cephfs::InodeNumber ancestor, const cephfs::BackpointerView& link,
                              cephfs::InodeNumber descendant) {
  if (const auto found = index_.find({ancestor, link.parent, link.name}); found != index_.end()) {
    evidence::AncestorClaim& claim = found->second->claim;
    if (link.version < claim.version || (link.version == claim.version && descendant >= claim.descendant))
      return;
    claim.version = link.version;
    claim.descendant = descendant;
    mark_pending(*found->second);
    return;
  }
  if (used_bytes_ > memory_limit_bytes_) {
    flush_claims();
    index_.clear();
    entries_.clear();
    used_bytes_ = 0;
  }
  entries_.push_back({ancestor, {link.parent, std::string(link.name), link.version, descendant}});
  Entry& entry = entries_.back();
  index_.emplace(Key{ancestor, link.parent, entry.claim.name}, &entry);
  used_bytes_ += sizeof(Entry) + 2 * sizeof(decltype(index_)::value_type) + link.name.size();
  mark_pending(entry);
}

void AncestorCache::mark_pending(Entry& entry) {
  if (!std::exchange(entry.is_pending, true)) pending_entries_.push_back(&entry);
}

void AncestorCache::flush_claims() {
  for (Entry* entry : pending_entries_) {
    writer_.write_record(entry->ancestor, entry->claim);
    entry->is_pending = false;
  }
  pending_entries_.clear();
}

}  // namespace nsrebuild::scan

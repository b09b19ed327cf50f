// Every backtrace repeats the claims about its ancestors. This cache passes on only those that are new.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "cephfs/backtrace.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::scan {

class AncestorCache {
 public:
  // The cache is emptied whenever it exceeds `memory_limit_bytes`.
  AncestorCache(EvidenceWriter& writer, uint64_t memory_limit_bytes)
      : writer_(writer), memory_limit_bytes_(memory_limit_bytes) {}

  // Adds the claim that `ancestor` is linked at `link`, from the backtrace of `descendant`.
  void add_claim(cephfs::InodeNumber ancestor, const cephfs::BackpointerView& link,
                 cephfs::InodeNumber descendant);
  // Writes each claim that beats those written for its ancestor, parent and name.
  void flush_claims();

 private:
  struct Entry {
    cephfs::InodeNumber ancestor = 0;
    evidence::AncestorClaim claim;
    bool is_pending = false;
  };
  struct Key {
    cephfs::InodeNumber ancestor = 0;
    cephfs::InodeNumber parent = 0;
    std::string_view name;  // In `index_`, refers to an Entry.

    bool operator==(const Key&) const = default;
  };
  struct KeyHash {
    size_t operator()(const Key& key) const;
  };

  void mark_pending(Entry& entry);

  EvidenceWriter& writer_;
  uint64_t memory_limit_bytes_;
  uint64_t used_bytes_ = 0;
  std::deque<Entry> entries_;
  absl::flat_hash_map<Key, Entry*, KeyHash> index_;
  std::vector<Entry*> pending_entries_;
};

}  // namespace nsrebuild::scan

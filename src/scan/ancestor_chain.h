// How the claims that backtraces make about ancestors leave a scanner.
//
// A scanner sees a random sample of the files, so it meets most directories once and cannot merge their
// claims. It therefore writes one record per backtrace, keyed by the nearest ancestor: the chain of entries
// above entry 0, without the upper part that it has written before. The shuffle brings the chains of a
// directory together, and only then do they become merge::AncestorClaim records. See
// journal/ancestor-chains.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "cephfs/backtrace.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::scan {

constexpr char kAncestorChainsDataset[] = "ancestor_chains";
// The first byte of a chain's payload. It distinguishes chains from evidence in a batch of the object class.
constexpr char kChainTag = std::variant_size_v<merge::Evidence>;

struct AncestorChain {
  cephfs::InodeNumber descendant = 0;
  cephfs::InodeNumber first_ancestor = 0;
  // links[0] is the location of first_ancestor, and each further link that of the previous link's parent.
  std::span<const cephfs::BackpointerView> links;

  cephfs::InodeNumber get_ancestor(size_t index) const {
    return index == 0 ? first_ancestor : links[index - 1].parent;
  }
};

// The result refers to `payload`, and to `links`, which is overwritten.
AncestorChain decode_chain(cephfs::InodeNumber first_ancestor, std::string_view payload,
                           std::vector<cephfs::BackpointerView>& links);

class ChainWriter {
 public:
  // It forgets what it has written whenever that takes more than `memory_limit_bytes`.
  ChainWriter(engine::Output& output, uint64_t memory_limit_bytes);

  // Writes the links up to the highest one that beats every claim written for its ancestor, parent and name.
  void write_chain(const AncestorChain& chain);

 private:
  struct WrittenClaim {
    cephfs::InodeNumber ancestor = 0;
    merge::AncestorClaim claim;
  };

  // Returns the number of links to write, and remembers the upper ones among them.
  size_t count_new_links(const AncestorChain& chain);

  EvidenceWriter writer_;
  uint64_t memory_limit_bytes_;
  uint64_t used_bytes_ = 0;
  absl::flat_hash_map<size_t, WrittenClaim> written_claims_;  // By a hash; the value is compared exactly.
  std::string payload_;
};

}  // namespace nsrebuild::scan

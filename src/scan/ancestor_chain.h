// How the claims that backtraces make about ancestors leave a scanner.
//
// A scanner sees a random sample of the files, so it meets most directories once and cannot merge their
// claims. It therefore writes one record per backtrace, keyed by the nearest ancestor: the chain of entries
// above entry 0, without the upper part that it has written before. The shuffle brings the chains of a
// directory together, and only then do they become evidence::AncestorClaim records. See
// journal/ancestor-chains.md.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "cephfs/backtrace.h"
#include "evidence/plain_file.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::scan {

constexpr char kAncestorChainsDataset[] = "ancestor_chains";
// The first byte of a chain's payload. It distinguishes chains from evidence in a batch of the object class.
constexpr char kChainTag = evidence::kPlainFirstObjectTag + 1;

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
  // Its table of written claims grows on demand, up to `memory_limit_bytes`.
  ChainWriter(engine::Output& output, uint64_t memory_limit_bytes);

  // Starts to load the table entries that write_chain will read.
  void prefetch_claims(const AncestorChain& chain) const;
  // Writes the links up to the highest one that beats every claim written for its ancestor, parent and name.
  void write_chain(const AncestorChain& chain);

 private:
  struct WrittenClaim {
    cephfs::InodeNumber ancestor = 0;
    evidence::AncestorClaim claim;  // Its descendant is 0 in an unused entry.
  };
  // A claim enters at index 1 and moves to index 0 when it is seen again, so those seen once evict only
  // each other.
  struct alignas(64) ClaimSet {
    std::array<WrittenClaim, 2> entries;
  };

  size_t get_set_index(cephfs::InodeNumber ancestor, cephfs::InodeNumber parent, std::string_view name) const;
  // Returns the number of links to write, and remembers the upper ones among them.
  size_t count_new_links(const AncestorChain& chain);
  void reset_table(size_t set_count);

  EvidenceWriter writer_;
  const size_t max_set_count_;
  const uint64_t max_name_bytes_;
  std::vector<ClaimSet> sets_;
  size_t inserted_count_ = 0;
  uint64_t name_bytes_ = 0;  // What the names in sets_ have allocated.
  std::string payload_;
  Serializer serializer_{payload_};
};

}  // namespace nsrebuild::scan

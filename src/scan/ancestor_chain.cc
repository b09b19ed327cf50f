#include "scan/ancestor_chain.h"

#include <algorithm>

namespace nsrebuild::scan {
namespace {

// A larger table costs more in CPU cache misses than it saves in links.
constexpr uint64_t kMaxTableBytes = 8 << 20;

// Related inodes have close numbers, so a chain stores differences.
int64_t subtract_inodes(cephfs::InodeNumber left, cephfs::InodeNumber right) {
  return static_cast<int64_t>(left - right);
}

cephfs::InodeNumber consume_inode(std::string_view& payload, cephfs::InodeNumber base) {
  int64_t difference = 0;
  consume_serialized(payload, difference);
  return base + static_cast<uint64_t>(difference);
}

}  // namespace

AncestorChain decode_chain(cephfs::InodeNumber first_ancestor, std::string_view payload,
                           std::vector<cephfs::BackpointerView>& links) {
  payload.remove_prefix(sizeof(kChainTag));
  const cephfs::InodeNumber descendant = consume_inode(payload, first_ancestor);
  links.clear();
  for (cephfs::InodeNumber ancestor = first_ancestor; !payload.empty(); ancestor = links.back().parent) {
    cephfs::BackpointerView& link = links.emplace_back();
    consume_serialized(payload, link.version);
    link.parent = consume_inode(payload, ancestor);
    consume_serialized(payload, link.name);
  }
  return {descendant, first_ancestor, links};
}

ChainWriter::ChainWriter(engine::Output& output, uint64_t memory_limit_bytes)
    : writer_(output), memory_limit_bytes_(std::min(memory_limit_bytes, kMaxTableBytes)) {}

// Goes from the root downward, and stops after the first ancestor that it has not seen: those below it are
// rarely seen again. So the table grows by at most one claim per chain, and holds the frequent ancestors.
size_t ChainWriter::count_new_links(const AncestorChain& chain) {
  size_t link_count = 0;
  for (size_t index = chain.links.size(); index-- > 0;) {
    const cephfs::InodeNumber ancestor = chain.get_ancestor(index);
    const cephfs::BackpointerView& link = chain.links[index];
    WrittenClaim& written = written_claims_[absl::HashOf(ancestor, link.parent, link.name)];
    merge::AncestorClaim& claim = written.claim;
    if (written.ancestor != ancestor || claim.parent != link.parent || claim.name != link.name ||
        claim.descendant == 0) {
      written = {ancestor, {link.parent, std::string(link.name), link.version, chain.descendant}};
      used_bytes_ += 2 * sizeof(decltype(written_claims_)::value_type) + link.name.size();
      return std::max(link_count, index + 1);
    }
    if (link.version > claim.version ||
        (link.version == claim.version && chain.descendant < claim.descendant)) {
      claim.version = link.version;
      claim.descendant = chain.descendant;
      link_count = std::max(link_count, index + 1);
    }
  }
  return link_count;
}

void ChainWriter::write_chain(const AncestorChain& chain) {
  if (used_bytes_ > memory_limit_bytes_) {
    written_claims_.erase(written_claims_.begin(), written_claims_.end());  // Keeps the capacity.
    used_bytes_ = 0;
  }
  const size_t link_count = count_new_links(chain);
  if (link_count == 0) return;
  payload_.clear();
  {
    Serializer serializer(payload_);
    serializer.append_values(uint8_t{kChainTag}, subtract_inodes(chain.descendant, chain.first_ancestor));
    for (size_t index = 0; index < link_count; ++index) {
      const cephfs::BackpointerView& link = chain.links[index];
      serializer.append_values(link.version, subtract_inodes(link.parent, chain.get_ancestor(index)),
                               link.name);
    }
  }
  writer_.write_payload(chain.first_ancestor, payload_);
}

}  // namespace nsrebuild::scan

#include "scan/ancestor_chain.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>

#include "base/shortcuts.h"

namespace nsrebuild::scan {
namespace {

using evidence::subtract_inodes;

constexpr size_t kInitialSetCount = 512;
constexpr size_t kGrowthFactor = 8;

// With small pages, each probe of a large table also misses the TLB. The kernel may ignore the request.
void request_huge_pages(void* memory, size_t size) {
  constexpr size_t kHugePageBytes = 2 << 20;
  if (std::align(kHugePageBytes, kHugePageBytes, memory, size) != nullptr)
    madvise(memory, size / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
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
    : writer_(output),
      max_set_count_(1 + memory_limit_bytes / 4 * 3 / sizeof(ClaimSet)),
      max_name_bytes_(memory_limit_bytes / 4) {
  reset_table(kInitialSetCount);
}

void ChainWriter::reset_table(size_t set_count) {
  sets_ = std::vector<ClaimSet>();
  set_count = std::min(set_count, max_set_count_);
  sets_.reserve(set_count);
  request_huge_pages(sets_.data(), set_count * sizeof(ClaimSet));
  sets_.resize(set_count);
  inserted_count_ = name_bytes_ = 0;
}

// An inode has few names, so a little of the name separates them.
size_t ChainWriter::get_set_index(cephfs::InodeNumber ancestor, cephfs::InodeNumber parent,
                                  std::string_view name) const {
  const uint64_t name_bits = name.size() << 8 | (name.empty() ? 0 : static_cast<uint8_t>(name.back()));
  const uint64_t hash = (ancestor + (parent << 20) + (name_bits << 44)) * 0x9e3779b97f4a7c15;
  return static_cast<size_t>(static_cast<__uint128_t>(hash) * sets_.size() >> 64);
}

void ChainWriter::prefetch_claims(const AncestorChain& chain) const {
  for (size_t index = 0; index < chain.links.size(); ++index) {
    const cephfs::BackpointerView& link = chain.links[index];
    const ClaimSet& set = sets_[get_set_index(chain.get_ancestor(index), link.parent, link.name)];
    for (const WrittenClaim& entry : set.entries) __builtin_prefetch(&entry);
  }
}

// Goes from the root downward, and stops after the first ancestor that it has not seen: those below it are
// rarely seen again. So the table gains at most one claim per chain, and holds the frequent ancestors.
size_t ChainWriter::count_new_links(const AncestorChain& chain) {
  size_t link_count = 0;
  for (size_t index = chain.links.size(); index-- > 0;) {
    const cephfs::InodeNumber ancestor = chain.get_ancestor(index);
    const cephfs::BackpointerView& link = chain.links[index];
    const auto is_match = [&](const WrittenClaim& entry) {
      return entry.ancestor == ancestor && entry.claim.parent == link.parent &&
             entry.claim.name == link.name && entry.claim.descendant != 0;
    };
    auto& [repeated, recent] = sets_[get_set_index(ancestor, link.parent, link.name)].entries;
    if (!is_match(repeated)) {
      if (!is_match(recent)) {
        const size_t old_capacity = recent.claim.name.capacity();
        recent.ancestor = ancestor;
        recent.claim.tie_fields() = std::tie(link.parent, link.name, link.version, chain.descendant);
        name_bytes_ += 2 * (recent.claim.name.capacity() - old_capacity);  // With the allocator's overhead.
        ++inserted_count_;
        return std::max(link_count, index + 1);
      }
      std::swap(repeated, recent);
    }
    evidence::AncestorClaim& claim = repeated.claim;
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
  const bool should_grow = sets_.size() < max_set_count_ && inserted_count_ > 2 * sets_.size();
  if (should_grow || name_bytes_ > max_name_bytes_)
    reset_table(sets_.size() * (should_grow ? kGrowthFactor : 1));
  const size_t link_count = are_shortcuts_enabled() ? count_new_links(chain) : chain.links.size();
  if (link_count == 0) return;
  serializer_.clear_output();
  serializer_.append_values(uint8_t{kChainTag}, subtract_inodes(chain.descendant, chain.first_ancestor));
  for (size_t index = 0; index < link_count; ++index) {
    const cephfs::BackpointerView& link = chain.links[index];
    serializer_.append_values(link.version, subtract_inodes(link.parent, chain.get_ancestor(index)),
                              link.name);
  }
  writer_.write_payload(chain.first_ancestor, serializer_.get_output());
}

}  // namespace nsrebuild::scan

// A claim is one source's statement of where an inode is linked.
#pragma once

#include <string>

#include "base/serialize.h"
#include "cephfs/types.h"

namespace nsrebuild::evidence {

using cephfs::InodeNumber;

// In tie order: the strongest source is first.
enum class Source : uint8_t { kJournal, kDentry, kOwnBacktrace, kDescendantBacktrace };

struct Claim {
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;
  Source source = Source::kJournal;
  // The source object: the rank of a journal, the frag of a dentry, the pool of an own backtrace, or the
  // inode of a descendant.
  uint64_t source_object = 0;
  NSREBUILD_FIELDS(parent, name, version, source, source_object)
  bool operator==(const Claim&) const = default;
};

// The comparison that separated a winning claim from the runner-up.
enum class Rule : uint8_t {
  kOnlyLocation,
  kHighestVersion,
  kStrongestSource,
  kLowestParent,
  kLowestName,
  kLowestInode,
  kPreferDentries,
  kWeakestEdge,
  kPeerRename,
  kOwnBacktrace,
  kLatestChange,
};

std::string_view get_source_name(Source source);
std::string_view get_rule_name(Rule rule);

// True if `left` beats `right`: highest version, strongest source, lowest parent, lowest name.
bool is_stronger_claim(const Claim& left, const Claim& right);
Rule get_deciding_rule(const Claim& winner, const Claim& loser);

}  // namespace nsrebuild::evidence

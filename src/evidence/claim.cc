#include "evidence/claim.h"

#include <array>
#include <tuple>

namespace nsrebuild::evidence {

std::string_view get_source_name(Source source) {
  constexpr std::array kNames = {"journal", "dentry", "own-backtrace", "descendant-backtrace"};
  return kNames.at(static_cast<size_t>(source));
}

std::string_view get_rule_name(Rule rule) {
  constexpr std::array kNames = {"only-location", "highest-version", "strongest-source", "lowest-parent",
                                 "lowest-name",   "lowest-inode",    "prefer-dentries",  "weakest-edge",
                                 "peer-rename",   "own-backtrace",   "latest-change"};
  return kNames.at(static_cast<size_t>(rule));
}

bool is_stronger_claim(const Claim& left, const Claim& right) {
  return std::tie(right.version, left.source, left.parent, left.name, left.source_object) <
         std::tie(left.version, right.source, right.parent, right.name, right.source_object);
}

Rule get_deciding_rule(const Claim& winner, const Claim& loser) {
  if (winner.version != loser.version) return Rule::kHighestVersion;
  if (winner.source != loser.source) return Rule::kStrongestSource;
  if (winner.parent != loser.parent) return Rule::kLowestParent;
  return winner.name != loser.name ? Rule::kLowestName : Rule::kLowestInode;
}

}  // namespace nsrebuild::evidence

// The JSON output of `ceph osd blocklist ls`.
#pragma once

#include <set>
#include <string>

namespace nsrebuild::store {

// Returns the addresses ("ip:port/nonce"), without the address ranges. Up to Ceph 20, `output` is an array of
// addresses that a second document, of ranges, may follow. Later monitors nest both arrays in one document.
std::set<std::string> parse_blocklist(const std::string& output);

}  // namespace nsrebuild::store

// Reads a listing of any size: a table with a header, or the output of `getfacl -R`.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "restore/field_values.h"

namespace nsrebuild::restore {

// Names and times stay text, since only the few entries that match a lost inode must resolve on this host.
struct ListingEntry {
  uint64_t line_number = 0;
  std::string path;  // As listed, but absolute and normalized. Empty if it is not listed.
  std::optional<uint64_t> inode;
  std::string owner;
  std::string group;
  ListedMode mode;  // For getfacl, without the bits that `acl_entries` imply.
  bool has_mode = true;
  // Absent if the format cannot show an ACL, and empty if it shows that there is none.
  std::optional<std::vector<std::string>> acl_entries;
  std::string mtime;
  std::string link_target;
};

// Skips the rows whose owner, group and mode are all blank. Throws Error(kUsage) with the number of the first
// bad line, which includes one for which `consume` throws it.
void read_listing(const std::string& path, const std::function<void(const ListingEntry&)>& consume);

// Removes repeated slashes, "." components and a trailing slash, and prepends a slash.
std::string normalize_listed_path(std::string_view path);

}  // namespace nsrebuild::restore

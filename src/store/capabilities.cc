#include "store/capabilities.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include <optional>
#include <vector>

namespace nsrebuild::store {
namespace {

// For example {"allow", "rw", "pool", "data"}. Ceph accepts "=" or spaces between a key and its value.
using Grant = std::vector<std::string>;

std::vector<Grant> parse_grants(std::string_view capabilities) {
  std::vector<Grant> grants;
  for (const absl::string_view text :
       absl::StrSplit(std::string(capabilities), absl::ByAnyChar(",;"), absl::SkipWhitespace())) {
    grants.push_back(absl::StrSplit(text, absl::ByAnyChar(" \t\n=\"'"), absl::SkipEmpty()));
  }
  return grants;
}

// Returns the word that is `distance` words after the first `key`.
std::optional<std::string> find_value(const Grant& grant, std::string_view key, ptrdiff_t distance = 1) {
  const auto word = absl::c_find(grant, key);
  return grant.end() - word > distance ? std::optional(word[distance]) : std::nullopt;
}

// The permissions precede or follow the conditions.
bool has_permission(const Grant& grant, char permission) {
  const auto includes_permission = [permission](const std::string& word) {
    return word == "*" || word == "all" ||
           (word.find_first_not_of("rwx") == std::string::npos && word.find(permission) != std::string::npos);
  };
  if (grant.size() < 2 || grant.front() != "allow") return false;
  const bool starts_with_condition = grant[1] == "pool" || grant[1] == "namespace" || grant[1] == "tag";
  return includes_permission(starts_with_condition ? grant.back() : grant[1]);
}

}  // namespace

bool allows_pool_access(std::string_view osd_capabilities, std::string_view pool_name,
                        std::string_view application) {
  std::vector<Grant> grants = parse_grants(osd_capabilities);
  std::erase_if(grants, [&](const Grant& grant) {
    return find_value(grant, "pool").value_or(std::string(pool_name)) != pool_name ||
           find_value(grant, "tag").value_or(std::string(application)) != application ||
           find_value(grant, "namespace").value_or("*") != "*" || find_value(grant, "object_prefix");
  });
  return absl::c_all_of(std::string_view("rw"), [&](char permission) {
    return absl::c_any_of(grants, [&](const Grant& grant) { return has_permission(grant, permission); });
  });
}

bool is_confined_to_pools(std::string_view osd_capabilities, std::string_view filesystem_name,
                          const std::set<std::string>& pool_names) {
  const std::vector<Grant> grants = parse_grants(osd_capabilities);
  return !grants.empty() && absl::c_all_of(grants, [&](const Grant& grant) {
    const bool has_filesystem_tag =
        find_value(grant, "tag") == "cephfs" && find_value(grant, "tag", 3) == filesystem_name;
    return has_filesystem_tag || pool_names.contains(find_value(grant, "pool").value_or(""));
  });
}

bool is_confined_to_filesystem(std::string_view monitor_capabilities, std::string_view filesystem_name) {
  const std::vector<Grant> grants = parse_grants(monitor_capabilities);
  return !grants.empty() && absl::c_all_of(grants, [&](const Grant& grant) {
    return find_value(grant, "fsname") == filesystem_name;
  });
}

}  // namespace nsrebuild::store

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

bool may_cover_filesystem(const Grant& grant, std::string_view filesystem_name) {
  const std::string name = find_value(grant, "fsname").value_or("*");
  return name == "*" || name == filesystem_name;
}

// Whether `grant` covers some objects of `pool`.
bool covers_pool(const Grant& grant, const PoolInfo& pool) {
  if (find_value(grant, "pool").value_or(pool.name) != pool.name) return false;
  const std::optional<std::string> application = find_value(grant, "tag");
  if (!application) return true;
  const auto tags = pool.applications.find(*application);
  if (tags == pool.applications.end()) return false;
  const auto matches_word = [&](ptrdiff_t distance, std::string_view text) {
    const std::optional<std::string> word = find_value(grant, "tag", distance);
    return word == "*" || word == "all" || word == text;
  };
  return (matches_word(2, "*") && matches_word(3, "*")) || absl::c_any_of(tags->second, [&](const auto& tag) {
           return matches_word(2, tag.first) && matches_word(3, tag.second);
         });
}

// RBD and RGW call object classes, and a CephFS client does not.
bool allows_class_calls(const Grant& grant) {
  return has_permission(grant, 'x') || absl::c_any_of(grant, [](const std::string& word) {
           return word == "profile" || word == "class" || word == "class-read" || word == "class-write";
         });
}

// A mount needs no other monitor capability.
bool is_read_grant(const Grant& grant) { return find_value(grant, "allow") == "r"; }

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

KeyScope classify_key(const KeyCapabilities& key, const FilesystemInfo& filesystem,
                      std::span<const PoolInfo> pools) {
  if (absl::c_none_of(parse_grants(key.mds),
                      [&](const Grant& grant) { return may_cover_filesystem(grant, filesystem.name); })) {
    return KeyScope::kUnrelated;
  }
  bool covers_data_pool = false;
  bool has_other_use =
      !parse_grants(key.manager).empty() || !absl::c_all_of(parse_grants(key.monitor), is_read_grant);
  for (const Grant& grant : parse_grants(key.osd)) {
    for (const PoolInfo& pool : pools) {
      if (!covers_pool(grant, pool)) continue;
      const bool is_data_pool = absl::c_linear_search(filesystem.data_pools, pool.id);
      const bool is_shared = pool.applications.size() > pool.applications.count("cephfs");
      covers_data_pool |= is_data_pool;
      has_other_use |=
          !is_data_pool || find_value(grant, "profile") || (is_shared && allows_class_calls(grant));
    }
  }
  if (!covers_data_pool) return KeyScope::kUnrelated;
  return has_other_use ? KeyScope::kAmbiguous : KeyScope::kConfined;
}

KeyScope classify_monitor_capabilities(std::string_view monitor_capabilities,
                                       std::string_view filesystem_name) {
  const std::vector<Grant> grants = parse_grants(monitor_capabilities);
  if (grants.empty()) return KeyScope::kAmbiguous;
  // The profiles of RBD do not permit reading an MDS map.
  if (absl::c_all_of(grants, [&](const Grant& grant) {
        return !may_cover_filesystem(grant, filesystem_name) ||
               find_value(grant, "profile").value_or("").starts_with("rbd");
      })) {
    return KeyScope::kUnrelated;
  }
  return KeyScope::kAmbiguous;
}

}  // namespace nsrebuild::store

#include "admin/key_roles.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/text.h"
#include "job/backup_pool_name.h"
#include "job/scratch_pool.h"

namespace nsrebuild::admin {
namespace {

using Grants = std::vector<std::string>;

constexpr char kOperatorEntityName[] = "client.nsrebuild";
constexpr char kBackupEntityName[] = "client.nsrebuild-backup";

enum class PoolSelection { kAll, kMetadata };

Grants operator+(Grants left, const Grants& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

// Ceph's grammar has quotes but no escapes. A comma would also defeat add_grants.
std::string quote_name(const std::string& name) {
  if (name.empty() || name.find_first_of("'\",;") != std::string::npos || escape_name(name) != name) {
    throw Error(fmt::format("the name '{}' cannot be written in a cephx capability", escape_name(name)),
                ExitCode::kRefused);
  }
  const bool is_word = absl::c_all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '.' || character == '-';
  });
  return is_word ? name : "'" + name + "'";
}

bool has_filesystem_tag(const store::PoolInfo& pool, const std::string& filesystem_name) {
  const auto tags = pool.applications.find("cephfs");
  return tags != pool.applications.end() && absl::c_any_of(tags->second, [&](const auto& tag) {
           return (tag.first == "metadata" || tag.first == "data") && tag.second == filesystem_name;
         });
}

// A tag also covers a data pool that is added later, as after a lost monitor store.
Grants grant_filesystem(const RoleScope& scope, std::string_view permission,
                        PoolSelection selection = PoolSelection::kAll) {
  const std::string& name = scope.filesystem.name;
  const bool is_wildcard = name == "all" || name == "*";  // As a tag's value, it matches every filesystem.
  Grants grants;
  const bool has_data_pools = selection == PoolSelection::kAll;
  for (const std::string_view key : {"metadata", "data"}) {
    if (!is_wildcard && (has_data_pools || key == "metadata"))
      grants.push_back(fmt::format("allow {} tag cephfs {}={}", permission, key, quote_name(name)));
  }
  for (const store::PoolInfo& pool : scope.pools) {
    const bool is_selected =
        has_data_pools ? scope.filesystem.uses_pool(pool.id) : pool.id == scope.filesystem.metadata_pool;
    if (is_selected && (is_wildcard || !has_filesystem_tag(pool, name)))
      grants.push_back(fmt::format("allow {} pool={}", permission, quote_name(pool.name)));
  }
  return grants;
}

Grants grant_pools(const RoleScope& scope, std::string_view permission) {
  Grants grants = grant_filesystem(scope, permission);
  grants.push_back(fmt::format("allow {} pool={}", permission, quote_name(scope.state_pool_name)));
  for (const std::string& name : scope.readable_pool_names)
    grants.push_back("allow r pool=" + quote_name(name));
  return grants;
}

// The monitors accept `fs set` and `mds repaired` only from a key with some `w` grant, here for the log.
Grants grant_coordination(const std::string& filesystem_name) {
  const std::string condition = " with fs_name=" + quote_name(filesystem_name);
  const auto format_role_condition = [&](std::string_view argument) {
    return fmt::format(" with {} prefix {}", argument, quote_name(filesystem_name + ":"));
  };
  return {"allow service log w",
          "allow command 'fs set'" + condition + " var=joinable",
          "allow command 'fs set'" + condition + " var=down val=false",
          "allow command 'fs set'" + condition + " var=max_mds",
          "allow command 'fs fail'" + condition,
          "allow command 'mds fail'" + format_role_condition("role_or_gid"),
          "allow command 'mds repaired'" + format_role_condition("role"),
          "allow command sessions",
          "allow command 'mgr fail'"};
}

Grants grant_pool_creation(std::string_view entity_name, const std::vector<std::string>& pool_names) {
  Grants grants = {fmt::format("allow command 'auth get' with entity={}", entity_name)};
  for (const std::string& name : pool_names) {
    for (const char* verb : {"create", "set", "application enable"})
      grants.push_back(fmt::format("allow command 'osd pool {}' with pool={}", verb, quote_name(name)));
  }
  return grants;
}

}  // namespace

std::vector<KeyRole> list_key_roles(const RoleScope& scope) {
  const Grants read = {"allow r"};
  const Grants blocklist = read + Grants{"allow command 'osd blocklist' with blocklistop=add"};
  const Grants coordinate = blocklist + grant_coordination(scope.filesystem.name);
  const std::string backup_pool_name = job::get_backup_pool_name(scope.filesystem.name);
  const std::string scratch_pool_name = job::get_scratch_pool_name(scope.filesystem.name);
  const Grants operate =
      coordinate +
      grant_pool_creation(kOperatorEntityName, {scope.state_pool_name, backup_pool_name, scratch_pool_name});
  const Grants write = grant_pools(scope, "rw");
  const std::string backup_pool = quote_name(backup_pool_name);
  const Grants scan =
      write + Grants{"allow rw pool=" + backup_pool, "allow rw pool=" + quote_name(scratch_pool_name)} +
      grant_filesystem(scope, "class nsrebuild scan_batch");
  const Grants inspect = grant_pools(scope, "r") + Grants{"allow r pool=" + backup_pool};
  // `p` permits quotas, layouts and pins.
  const Grants restore = {"allow rwp fsname=" + quote_name(scope.filesystem.name)};
  const Grants back_up =
      grant_filesystem(scope, "r", PoolSelection::kMetadata) +
      Grants{"allow rw pool=" + quote_name(scope.state_pool_name), "allow rw pool=" + backup_pool};
  return {{kOperatorEntityName, {{"mon", operate}, {"osd", scan}, {"mgr", read}, {"mds", restore}}},
          {kAgentEntityName, {{"mon", coordinate}, {"osd", scan}, {"mgr", read}}},
          {"client.nsrebuild-mount", {{"mon", blocklist + Grants{"allow command sessions"}}, {"osd", write}}},
          {"client.nsrebuild-reader", {{"mon", read}, {"osd", inspect}}},
          {kBackupEntityName,
           {{"mon", read + grant_pool_creation(kBackupEntityName, {scope.state_pool_name, backup_pool_name})},
            {"osd", back_up}}}};
}

store::CapabilityMap add_grants(store::CapabilityMap capabilities, const KeyRole& role) {
  for (const auto& [service, grants] : role.grants) {
    std::string& text = capabilities[service];
    // Release 0.4.0 granted it for every filesystem.
    absl::StrReplaceAll({{", allow command 'mds fail',", ","}}, &text);
    for (const std::string& grant : grants) {
      const Grants existing = absl::StrSplit(text, absl::ByAnyChar(",;"));
      const auto is_grant = [&](const std::string& other) {
        return absl::StripAsciiWhitespace(other) == grant;
      };
      if (absl::c_none_of(existing, is_grant)) text += (text.empty() ? "" : ", ") + grant;
    }
  }
  return capabilities;
}

}  // namespace nsrebuild::admin

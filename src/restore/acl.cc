#include "restore/acl.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "restore/field_values.h"

namespace nsrebuild::restore {
namespace {

using Entry = cephfs::AclEntry;
using Entries = std::vector<Entry>;
using Tag = Entry::Tag;
using enum Entry::Tag;

constexpr uint32_t kNoId = UINT32_MAX;

bool has_tag(const Entries& entries, Tag tag) { return std::ranges::count(entries, tag, &Entry::tag) > 0; }

// Returns the position in the mode of the bits that `entry` mirrors, or -1.
int get_mode_shift(const Entry& entry, const Entries& entries) {
  const Tag group_class = has_tag(entries, kMask) ? kMask : kOwningGroup;
  return entry.tag == kOwner ? 6 : entry.tag == group_class ? 3 : entry.tag == kOther ? 0 : -1;
}

Entry parse_entry(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ':');
  const auto is_kind = [&](std::string_view kind) {
    return parts[0] == kind || parts[0] == kind.substr(0, 1);
  };
  const bool is_user = is_kind("user");
  const bool is_group = is_kind("group");
  if (parts.size() != 3 || parts[2].size() != 3 || parts[2].find_first_not_of("rwx-") != std::string::npos ||
      !(is_user || is_group || ((is_kind("mask") || is_kind("other")) && parts[1].empty())))
    throw_invalid_value("ACL entry", text, "an entry such as group:core:r-x");
  const auto get_bit = [&](char letter, int bit) {
    return parts[2].find(letter) == std::string::npos ? 0 : bit;
  };
  const auto bits = static_cast<uint16_t>(get_bit('r', 4) | get_bit('w', 2) | get_bit('x', 1));
  if (parts[1].empty())
    return {is_user ? kOwner : is_group ? kOwningGroup : is_kind("mask") ? kMask : kOther, bits, kNoId};
  const std::string name = unescape_name(parts[1]);
  return is_user ? Entry{kNamedUser, bits, parse_user(name)} : Entry{kNamedGroup, bits, parse_group(name)};
}

void sort_and_validate(Entries& entries) {
  const auto get_key = [](const Entry& entry) { return std::pair(entry.tag, entry.id); };
  std::ranges::sort(entries, {}, get_key);
  const bool has_named_entry = has_tag(entries, kNamedUser) || has_tag(entries, kNamedGroup);
  if (!has_tag(entries, kOwner) || !has_tag(entries, kOwningGroup) || !has_tag(entries, kOther) ||
      (has_named_entry && !has_tag(entries, kMask)) ||
      std::ranges::adjacent_find(entries, {}, get_key) != entries.end()) {
    throw Error("an ACL needs user::, group::, other:: and, with named entries, mask::, each exactly once",
                ExitCode::kUsage);
  }
}

void append_entries(std::string& text, const Entries& entries, std::string_view prefix) {
  for (const Entry& entry : entries) {
    const char* kind = entry.tag <= kNamedUser    ? "user"
                       : entry.tag <= kNamedGroup ? "group"
                       : entry.tag == kMask       ? "mask"
                                                  : "other";
    const bool is_named = entry.tag == kNamedUser || entry.tag == kNamedGroup;
    text += fmt::format("{}{}{}:{}:{}{}{}", text.empty() ? "" : ",", prefix, kind,
                        is_named ? std::to_string(entry.id) : "", (entry.bits & 4) != 0 ? 'r' : '-',
                        (entry.bits & 2) != 0 ? 'w' : '-', (entry.bits & 1) != 0 ? 'x' : '-');
  }
}

// Who can search a directory.
struct SearchRights {
  explicit SearchRights(const Attributes& directory) : others((directory.permissions & S_IXOTH) != 0) {
    const bool is_in_mask = (directory.permissions & S_IXGRP) != 0;
    users[directory.uid] = (directory.permissions & S_IXUSR) != 0;
    groups[directory.gid] = is_in_mask && directory.access_acl.empty();
    for (const Entry& entry : cephfs::decode_acl_entries(directory.access_acl)) {
      const bool can_search = is_in_mask && (entry.bits & 1) != 0;
      if (entry.tag == kNamedUser) users.try_emplace(entry.id, can_search);
      if (entry.tag == kOwningGroup) groups[directory.gid] |= can_search;
      if (entry.tag == kNamedGroup) groups[entry.id] |= can_search;
    }
  }

  bool can_search(uint32_t uid, std::initializer_list<uint32_t> gids) const {
    if (users.contains(uid)) return users.at(uid);
    std::optional<bool> result;
    for (const uint32_t gid : gids) {
      if (groups.contains(gid)) result = result.value_or(false) || groups.at(gid);
    }
    return result.value_or(others);
  }

  std::map<uint32_t, bool> users;
  std::map<uint32_t, bool> groups;
  bool others;
};

}  // namespace

AclPair parse_acl_entries(const std::vector<std::string>& entries) {
  Entries access_entries;
  Entries default_entries;
  for (const std::string& text : entries) {
    const bool is_default = text.starts_with("default:") || text.starts_with("d:");
    (is_default ? default_entries : access_entries)
        .push_back(parse_entry(is_default ? text.substr(text.find(':') + 1) : text));
  }
  sort_and_validate(access_entries);
  if (!default_entries.empty()) sort_and_validate(default_entries);
  AclPair acls{has_tag(access_entries, kMask) ? cephfs::encode_acl_entries(access_entries) : "",
               cephfs::encode_acl_entries(default_entries)};
  for (const Entry& entry : access_entries) {
    if (const int shift = get_mode_shift(entry, access_entries); shift >= 0)
      acls.permissions |= entry.bits << shift;
  }
  return acls;
}

std::string format_acl_entries(std::string_view access_acl, uint32_t permissions,
                               std::string_view default_acl) {
  if (access_acl.empty() && default_acl.empty()) return "";
  const std::string minimal_acl =
      cephfs::encode_acl_entries({{kOwner, 0, kNoId}, {kOwningGroup, 0, kNoId}, {kOther, 0, kNoId}});
  std::string text;
  append_entries(text,
                 cephfs::decode_acl_entries(
                     apply_permissions(access_acl.empty() ? minimal_acl : access_acl, permissions)),
                 "");
  append_entries(text, cephfs::decode_acl_entries(default_acl), "default:");
  return text;
}

std::string apply_permissions(std::string_view acl, uint32_t permissions) {
  Entries entries = cephfs::decode_acl_entries(acl);
  for (Entry& entry : entries) {
    if (const int shift = get_mode_shift(entry, entries); shift >= 0) entry.bits = (permissions >> shift) & 7;
  }
  return cephfs::encode_acl_entries(entries);
}

bool can_more_users_search(const Attributes& current, const Attributes& reference) {
  if (current.has_same_access(reference)) return false;
  const SearchRights current_rights(current);
  const SearchRights reference_rights(reference);
  std::set<uint32_t> uids{kNoId};
  std::set<uint32_t> gids{kNoId};
  for (const SearchRights* rights : {&current_rights, &reference_rights}) {
    for (const auto& [uid, can_search] : rights->users) uids.insert(uid);
    for (const auto& [gid, can_search] : rights->groups) gids.insert(gid);
  }
  uids.erase(0);
  // Two groups suffice: one that `current` permits, and one that `reference` denies.
  for (const uint32_t uid : uids) {
    for (const uint32_t first_gid : gids) {
      for (const uint32_t second_gid : gids) {
        if (current_rights.can_search(uid, {first_gid, second_gid}) &&
            !reference_rights.can_search(uid, {first_gid, second_gid}))
          return true;
      }
    }
  }
  return false;
}

}  // namespace nsrebuild::restore

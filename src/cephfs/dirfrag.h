// Dirfrag objects: the omap header is an fnode, and each omap entry is a dentry.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cephfs/inode.h"

namespace nsrebuild::cephfs {

// fnode_t
struct Fnode {
  uint64_t version = 1;
  SnapId snap_purged_thru = 0;
  FragStat fragstat;
  FragStat accounted_fragstat;
  NestStat rstat;
  NestStat accounted_rstat;
  uint32_t damage_flags = 0;
  uint64_t recursive_scrub_version = 0;
  Time recursive_scrub_stamp;
  uint64_t local_scrub_version = 0;
  Time local_scrub_stamp;
  Envelope envelope{4, 3};

  bool operator==(const Fnode&) const = default;
};

// Like the MDS, rejects bytes after the fnode.
Fnode decode_fnode(std::string_view bytes);
std::string encode_fnode(const Fnode& fnode);

struct DentryKey {
  std::string_view name;  // Refers to the parsed key. Not validated: see is_valid_dentry_name.
  SnapId last = kHeadSnapId;

  bool is_head() const { return last == kHeadSnapId; }
  bool operator==(const DentryKey&) const = default;
};

std::string format_dentry_key(std::string_view name, SnapId last = kHeadSnapId);
// Accepts exactly the keys that format_dentry_key returns.
std::optional<DentryKey> parse_dentry_key(std::string_view key);

enum class DentryKind : uint8_t {
  kPrimary,
  kRemote,
  kOpaque,  // A "referent" hard link of a development release. Its body is preserved in `trailing_bytes`.
};

struct Dentry {
  SnapId first = kFirstSnapId;
  DentryKind kind = DentryKind::kPrimary;
  InodeStore store;              // kPrimary only.
  InodeNumber remote_inode = 0;  // kRemote only.
  uint8_t remote_type = 0;       // kRemote only; see get_dentry_type.
  std::string alternate_name;
  bool has_legacy_marker = false;  // An upper-case marker: no envelopes and no alternate_name.
  Envelope envelope{2, 1};
  std::string trailing_bytes;  // After the body; the MDS ignores them.

  bool is_primary() const { return kind == DentryKind::kPrimary; }
  bool is_remote() const { return kind == DentryKind::kRemote; }
  // Returns 0 for kOpaque.
  InodeNumber get_inode_number() const { return is_primary() ? store.inode.number : remote_inode; }
  bool operator==(const Dentry&) const = default;
};

Dentry make_primary_dentry(InodeStore store, SnapId first = kFirstSnapId);
Dentry make_remote_dentry(InodeNumber inode, uint8_t dentry_type, SnapId first = kFirstSnapId);

Dentry decode_dentry(std::string_view bytes);
// Overwrites `dentry` and reuses its memory. After an exception its value is unspecified.
void decode_dentry(std::string_view bytes, Dentry& dentry);
std::string encode_dentry(const Dentry& dentry);

}  // namespace nsrebuild::cephfs

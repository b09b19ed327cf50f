// The audit log is the dataset kAuditDataset of the committed plan. Its records are keyed by
// get_inode_key(inode); those about journals and tables have inode 0.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "audit/finding.h"
#include "base/dataset.h"
#include "evidence/claim.h"
#include "evidence/records.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

// Who may be shown a path, according to the owners and modes of its directories: see planner/path_readers.h.
struct PathReaders {
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  bool is_public = false;
  NSREBUILD_FIELDS(uid, gid, is_public)
  bool operator==(const PathReaders&) const = default;
};

struct RestrictedPath {
  std::string path;
  PathReaders readers;
  NSREBUILD_FIELDS(path, readers)
};

using IntactSubtree = RestrictedPath;

// What a damaged journal may have had for a subtree. Times are seconds since the epoch, or 0 if unknown.
struct LostChanges {
  std::vector<uint32_t> ranks;                 // One of these was its authority.
  uint32_t start_seconds = 0;                  // Earlier changes were stored.
  uint32_t end_seconds = 0;                    // The last activity before the failure that has left a trace.
  bool is_partial = false;                     // Some dirfrags of the directory belonged to other ranks.
  std::vector<IntactSubtree> intact_subtrees;  // The nested subtrees of complete journals.
  NSREBUILD_FIELDS(ranks, start_seconds, end_seconds, is_partial, intact_subtrees)
};

struct DataLocation {
  int64_t pool = -1;
  std::string rados_namespace;
  NSREBUILD_FIELDS(pool, rados_namespace)
  bool operator==(const DataLocation&) const = default;
};

struct AuditRecord {
  audit::Finding finding = audit::Finding::kDentryRestored;
  cephfs::InodeNumber inode = 0;
  uint8_t file_type = 0;  // d_type
  uint64_t size = 0;
  // Paths are raw bytes. One that does not reach the root starts with `<inode hex>`, and one in an MDS's
  // private directory with `~mds<rank>`. Either path may be empty.
  std::string path;           // In the repaired tree. For a finding about a link, the link's path.
  std::string previous_path;  // The last known path of an inode in lost+found or removed from the tree.
  std::vector<Claim> claims;  // Strongest first; one per distinct (parent, name, source).
  std::optional<Claim> winner;
  evidence::Rule rule = evidence::Rule::kOnlyLocation;
  cephfs::InodeNumber other_inode = 0;                  // The inode that kept the name in a collision, or 0.
  std::string detail;                                   // Valid UTF-8, for example "size 10 -> 4096".
  std::optional<evidence::Ownership> likely_ownership;  // For kAttributesLost and kOwnerInferred.
  uint64_t lost_bytes = 0;                              // How much of the file's data is lost.
  bool is_replay = false;  // A crash without damage causes it: see planner/replay_findings.h.
  PathReaders readers;     // Of `path`.
  PathReaders previous_readers;
  uint32_t change_seconds = 0;  // Of a regular file in lost+found: its last known change, or 0.
  // Of such a file, or of the files that are created in the directory of a kSubtreeUncertain.
  std::optional<DataLocation> data_location;
  std::optional<LostChanges> lost_changes;  // For kSubtreeUncertain.
  // The first kMaxLinkPathCount other names of a file, unless the severity is `repaired`.
  std::vector<RestrictedPath> link_paths;
  // Of all its readers. Those of release 0.4.0 have 0, and ignore ACLs and former locations.
  uint32_t readers_version = 0;
  static constexpr uint32_t kReadersVersion = 1;
  static constexpr size_t kMaxLinkPathCount = 1000;
  static constexpr size_t kRequiredFieldCount = 12;
  NSREBUILD_FIELDS(finding, inode, file_type, size, path, previous_path, claims, winner, rule, other_inode,
                   detail, likely_ownership, lost_bytes, is_replay, readers, previous_readers, change_seconds,
                   data_location, lost_changes, link_paths, readers_version)
};
constexpr Dataset<AuditRecord> kAuditDataset{"audit"};

}  // namespace nsrebuild::rules

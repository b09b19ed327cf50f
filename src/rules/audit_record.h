// The audit log is the dataset kAuditDataset of the committed plan. Its records are keyed by
// get_inode_key(inode); those about journals and tables have inode 0.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "audit/finding.h"
#include "evidence/claim.h"
#include "evidence/records.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

constexpr std::string_view kAuditDataset = "audit";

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
  static constexpr size_t kRequiredFieldCount = 12;
  NSREBUILD_FIELDS(finding, inode, file_type, size, path, previous_path, claims, winner, rule, other_inode,
                   detail, likely_ownership, lost_bytes)
};

}  // namespace nsrebuild::rules

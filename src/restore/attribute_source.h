// A source of lost attributes. It only proposes: restore/restoration.h decides what may be changed, removes
// what must never be restored, logs and applies.
#pragma once

#include <memory>
#include <span>
#include <variant>

#include "restore/backup_evidence.h"
#include "restore/lost_inode.h"
#include "restore/parallel_mds.h"
#include "restore/repaired_state.h"

namespace nsrebuild::restore {

struct Proposal {
  Attributes attributes;
  std::string detail;  // Valid UTF-8, for example "line 12".
  std::string origin;  // For the log. Default: AttributeSource::describe_origin().
  std::map<std::string, std::string> replaced_xattrs;  // Each is removed if it still has this value.
  uint64_t size = 0;                                   // Of a file in a backup.
};

using Decisions = std::map<uint64_t, std::variant<Reason, Proposal>>;

class AttributeSource {
 public:
  virtual ~AttributeSource() = default;

  // For the operator and the log, with the source's age.
  virtual std::string describe_origin() const = 0;
  // A guess replaces only the repair's attributes, and is never evidence for another guess.
  virtual bool is_guess() const = 0;
  // Decides for those of `inodes` that accept its proposal. It changes nothing.
  virtual Decisions decide_attributes(const LostInodes& inodes, const ParallelMds& mds) const = 0;
};

struct ListingOptions {
  std::string path;
  std::string prefix = "/";        // Where the listed paths have the filesystem's root.
  std::optional<int64_t> time_ns;  // When the listing was begun. Default: the file's mtime.
  bool has_no_acls = false;        // No listed inode had an ACL, so a mode's group bits are no mask.
};

// Throws Error(kUsage) if the listing has no time. `backups` show the ACLs that it lacks.
std::unique_ptr<AttributeSource> make_listing_source(ListingOptions options, const Incident& incident,
                                                     std::span<BackupEvidence> backups);
// `backups` are newest first. Each has only the inodes that the ones before it lack.
std::unique_ptr<AttributeSource> make_backup_source(std::span<BackupEvidence> backups);
std::unique_ptr<AttributeSource> make_inference_source(RepairedState repaired);

}  // namespace nsrebuild::restore

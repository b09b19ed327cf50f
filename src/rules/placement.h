// Combines an inode's resolution with its verdicts into the changes that link it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "rules/audit_record.h"
#include "rules/entry_change.h"
#include "rules/location/names.h"

namespace nsrebuild::rules {

// Findings that share a path. In `record`, `finding` and `detail` are unset.
struct FindingGroup {
  InodeNumber parent = 0;  // With `name`, the location that the findings are about; 0 if there is none.
  std::string name;
  AuditRecord record;
  std::vector<FindingNote> notes;
  bool keeps_attributes = false;        // With kAttributesLost: see InodeSummary::kInjected.
  bool has_unjournaled_change = false;  // See planner/unjournaled_changes.h.
  bool has_pending_backtrace = false;   // BacktraceState::is_pending
  bool is_journal_only = false;         // The inode has neither an object nor a stored dentry.
  std::vector<std::pair<InodeNumber, std::string>> remote_links;  // For AuditRecord::link_paths.
  NSREBUILD_FIELDS(parent, name, record, notes, keeps_attributes, has_unjournaled_change,
                   has_pending_backtrace, is_journal_only, remote_links)
};

// What must be written at an inode's final location.
struct PrimaryLink {
  std::optional<PutPrimary> dentry;  // Absent if the stored dentry is correct.
  bool writes_backtrace = false;
  bool writes_first_pool_backtrace = false;
  FindingGroup findings;
  std::string loss_marker;  // These two go with the backtrace: see kLossMarkerXattr.
  evidence::CompactLayout directory_layout;
  NSREBUILD_FIELDS(dentry, writes_backtrace, writes_first_pool_backtrace, findings, loss_marker,
                   directory_layout)
};

struct Placement {
  bool exists = false;
  std::optional<Finding> lost_reason;  // If set, `link` goes to lost+found instead of `parent`.
  InodeNumber parent = 0;
  PrimaryLink link;
  std::vector<StoredLink> removed_links;
  std::vector<std::pair<InodeNumber, PutRemote>> added_remotes;  // By parent.
  std::vector<FindingGroup> link_findings;                       // About hard links and removed dentries.

  // For a directory.
  bool updates_statistics = false;
  bool repairs_objects = false;
  bool is_relocated = false;

  bool changes_objects() const {
    return link.dentry || updates_statistics || !removed_links.empty() || !added_remotes.empty();
  }
};

// Returns the best claim outside the stray directories, which tells users where the inode was, or null.
const Claim* find_last_known_location(const Resolution& resolution);

// With `propagates_statistics`, statistics that are valid but pending are passed on to the parent as well.
Placement place_inode(const Resolution& resolution, std::span<const LinkDecision> decisions,
                      bool propagates_statistics);

}  // namespace nsrebuild::rules

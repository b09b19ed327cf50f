// The rules that test a backtrace against other objects, which the caller reads on demand.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "cephfs/backtrace.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

using BacktraceLinks = std::vector<cephfs::BackpointerView>;
// Returns the inode of each stored primary dentry of `name` in `parent` that ends at `last`.
using StoredInodeReader =
    absl::FunctionRef<std::vector<cephfs::Inode>(InodeNumber parent, std::string_view name, SnapId last)>;
// Returns the version in the first entry of the directory's own backtrace, if it has one.
using OwnVersionReader = absl::FunctionRef<std::optional<uint64_t>(InodeNumber directory)>;

// Whether a lost record may have had the entries that only backtraces claim.
bool may_lack_claimed_entries(const Resolution& directory);

// Whether `links` has a version of an ancestor that exceeds that of the ancestor's own backtrace by more than
// kMaxVersionLead. A scrub rejects such a backtrace.
bool has_implausible_ancestor_version(const BacktraceLinks& links, OwnVersionReader read_own_version);

// Whether one of the `backtraces` of the claim's descendant has `inode` in place of the number of another
// directory: that directory has the claimed name, and had the next lower inode of the backtrace at the
// backtrace's version.
bool has_damaged_number(InodeNumber inode, const Claim& claim, std::span<const BacktraceLinks> backtraces,
                        StoredInodeReader read_inodes);

// Removes the claims that would move a directory against the MDS's records and for which `is_trusted` is
// false, and sets has_ignored_claims. It also removes descendants' claims about a file. `summary` has the
// newest attributes, or is null.
void discard_untrusted_ancestor_claims(
    InodeEvidence& evidence, const Settings& settings,
    absl::FunctionRef<bool(const Claim&, const InodeSummary* summary)> is_trusted);

// After a journal loss, sets snapshot_inode_versions from the stored snapshot dentries that a file's
// backtrace names at a version above that of the file's attributes.
void collect_snapshot_inode_versions(InodeEvidence& evidence, const Settings& settings,
                                     StoredInodeReader read_inodes);

}  // namespace nsrebuild::rules

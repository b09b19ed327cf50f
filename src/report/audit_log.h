// Reads the audit log of a committed plan, and formats its records.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "engine/task.h"
#include "rules/audit_record.h"

namespace nsrebuild::report {

// A record matches if it meets every condition that is set.
struct AuditFilter {
  std::set<audit::Finding> findings;
  std::optional<cephfs::InodeNumber> inode;
  // The inode is or was at or below this absolute path, also through a directory that the plan moves.
  std::optional<std::string> path;
  // The inodes at `path` and at its parent, or 0. With these, a record also matches by one of its claims.
  cephfs::InodeNumber path_inode = 0;
  cephfs::InodeNumber parent_inode = 0;

  bool is_empty() const { return findings.empty() && !inode && !path; }
};

using RecordConsumer = std::function<void(const rules::AuditRecord&)>;
// Visits the records that have one of the findings, or all if there are none.
using RecordSource = std::function<void(const std::set<audit::Finding>&, const RecordConsumer&)>;
using Subtrees = std::set<std::string, std::less<>>;

bool is_within_any(std::string_view path, const Subtrees& roots);
// Whether some source has had the inode of `record` in `parent`, under the last component of `path`.
bool has_claim_at(const rules::AuditRecord& record, cephfs::InodeNumber parent, std::string_view path);
bool is_lost_found_path(std::string_view path);

enum class Departures : uint8_t { kAll, kOnlyToLostFound };

// Returns `path`, and where the plan has moved the directories that were above or at it. `departures` selects
// among those that were below it.
Subtrees list_current_subtrees(const RecordSource& for_each_record, const std::string& path,
                               Departures departures);

// The order is the same for the same damage, however the job ran.
void for_each_audit_record(engine::DatasetReader& plan, const AuditFilter& filter,
                           const RecordConsumer& consume);

// Inode numbers exceed the integers that many JSON readers hold exactly, so they are always text:
// "0x1000000002a".
std::string format_inode(cephfs::InodeNumber inode);
// Accepts "0x" and hex digits as Ceph prints them, a decimal number as `ls -i` does, or the hex digits of a
// regular inode alone, as in the names of objects and of lost+found entries.
std::optional<cephfs::InodeNumber> parse_inode(std::string_view text);
// The inverse of escape_name.
std::string unescape_name(std::string_view text);
std::string_view get_type_name(uint8_t file_type);
// For example "1001:2002 0640".
std::string format_ownership(const evidence::Ownership& ownership);
// "uid:gid". The mode of AuditRecord::likely_ownership is seldom more than the repair's default.
std::string format_likely_owner(uint32_t uid, uint32_t gid);

}  // namespace nsrebuild::report

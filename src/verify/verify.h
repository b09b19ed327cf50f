// A read-only check of a stopped filesystem's stored tree, independent of the planner's decisions.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "engine/stage.h"
#include "evidence/settings.h"
#include "scan/scan.h"
#include "store/cluster.h"

namespace nsrebuild::verify {

constexpr size_t kMaxListedViolationCount = 1000;

struct Violation {
  std::string code;  // For example "unreachable_inode", "duplicate_primary", "cycle" or "missing_fragment".
  uint64_t inode = 0;
  std::string detail;  // Valid UTF-8.
  NSREBUILD_FIELDS(code, inode, detail)
};

struct Report {
  // 32 hexadecimal digits. Covers dirfrag headers, keys and values, base inodes and backtraces, and is
  // independent of the scan order and of how the work was split.
  std::string digest;
  uint64_t object_count = 0;
  uint64_t directory_count =
      0;                    // The root, and those with a primary head dentry. Excludes stray directories.
  uint64_t file_count = 0;  // Other inodes with a primary head dentry.
  std::map<std::string, uint64_t> violation_counts;  // By code.
  std::vector<Violation> violations;                 // At most kMaxListedViolationCount.
  NSREBUILD_FIELDS(digest, object_count, directory_count, file_count, violation_counts, violations)

  bool is_consistent() const { return violation_counts.empty(); }
};

void register_tasks(engine::TaskRegistry& registry, scan::DeviceClient* devices = nullptr);

// Runs the check as stages of the caller's job, at most once per job. Uses the pools and ranks of `settings`.
Report run_verify(engine::StageRunner& runner, store::Cluster& cluster, const evidence::Settings& settings,
                  const scan::ScanOptions& scan_options = {});

}  // namespace nsrebuild::verify

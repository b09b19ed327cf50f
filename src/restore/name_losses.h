// What a job's audit log says about lost names.
#pragma once

#include <map>
#include <set>
#include <string>

#include "engine/task.h"
#include "rules/audit_record.h"

namespace nsrebuild::restore {

struct NameLosses {
  struct LinkCounts {
    uint32_t surviving = 0;  // Of the inode's newest record.
    uint32_t repaired = 0;
  };

  static std::vector<audit::Finding> list_relevant_findings();
  void add_record(const rules::AuditRecord& record);

  std::set<uint64_t> damaged_directories;  // They have lost a dirfrag or a dentry.
  std::set<uint64_t> short_directories;    // Their surviving counts exceed their entries.
  std::map<uint64_t, LinkCounts> link_counts;
  std::map<uint64_t, std::string> nameless_files;  // With their paths in lost+found. None was deleted.
};

// Returns those of `inodes` that have any audit record.
std::set<uint64_t> select_reported_inodes(engine::DatasetReader& plan, const std::vector<uint64_t>& inodes);

}  // namespace nsrebuild::restore

// A finding as one report shows it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rules/audit_record.h"

namespace nsrebuild::report {

// Where a file without a name may belong.
struct NamelessHints {
  std::vector<std::string> subtree_paths;
  uint64_t omitted_subtree_count = 0;
  std::string lower_neighbor_path;
  std::string higher_neighbor_path;
};

// All text is escaped. Writers take paths and details only from here, never from `record`.
struct ReportRow {
  const rules::AuditRecord& record;
  // Each is nullopt if the report's readers may not see it, and empty if there is none that a user would
  // know.
  std::optional<std::string> path;
  std::optional<std::string> previous_path;
  std::string detail;
  std::string pool;                       // Its name, or else its id.
  std::vector<std::string> intact_paths;  // See rules::LostChanges.
  std::vector<std::string> link_paths;    // The file's other names.
  uint64_t blocked_count = 0;  // The files below a directory without attributes, or 0 if that is unknown.
  std::optional<NamelessHints> hints;
  bool is_own = false;  // The report's user or group is a reader of `path`, which is not just public.
};

}  // namespace nsrebuild::report

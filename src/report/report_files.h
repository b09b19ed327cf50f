// Writes the page and the CSV files of each report that one command asks for.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "report/row_selector.h"

namespace nsrebuild::report {

struct ReportRequest {
  RecordSource for_each_record;
  std::filesystem::path html_path;                         // The other files' names are derived from it.
  std::optional<std::string> path;                         // Limits the reports to this subtree.
  Audience::Kind audience_kind = Audience::kUnrestricted;  // kUser and kGroup give one report for each.
  nlohmann::ordered_json job;                              // For the page's heading.
  nlohmann::ordered_json statistics;  // Only an unrestricted report of the whole tree has them.
  std::map<int64_t, std::string> pool_names;
  NeighborFinder* neighbor_finder = nullptr;
  std::optional<std::filesystem::path> input_path;  // No output may replace it.
  std::map<std::string, uint64_t> blocked_counts;   // As in SelectionContext.
  std::vector<uint64_t> earlier_job_numbers;  // Of finished recoveries with losses, which the report lacks.
};

struct ReportFiles {
  Audience audience;
  std::string account_name;
  std::filesystem::path html_path;
  std::filesystem::path lost_found_path;
  std::filesystem::path findings_path;
};

struct ReportResult {
  std::vector<ReportFiles> reports;
  uint64_t unassigned_count = 0;  // The findings that need attention and are in no user's or group's report.
  bool has_outdated_readers = false;  // See AuditRecord::readers_version.
};

// Only the caller can read the files.
ReportResult write_reports(ReportRequest request);

}  // namespace nsrebuild::report

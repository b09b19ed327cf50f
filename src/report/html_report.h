// The report for the filesystem's users: one self-contained HTML page, which is written as the rows arrive.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <ostream>
#include <set>

#include "report/report_row.h"

namespace nsrebuild::report {

// A page holds this many findings that need no review, and as many others. It says how many it omits.
constexpr uint64_t kMaxPageFindingCount = 1'000'000;

class PageWriter {
 public:
  explicit PageWriter(std::ostream& html, uint64_t max_finding_count = kMaxPageFindingCount);

  void write_row(const ReportRow& row);
  // `page` has the members that the page's script reads besides those about the rows.
  void finish_page(nlohmann::ordered_json page);

 private:
  nlohmann::ordered_json make_row_json(const ReportRow& row);

  std::ostream& html_;
  uint64_t max_finding_count_;
  uint64_t row_count_ = 0;
  std::map<audit::Finding, uint64_t> finding_counts_;
  uint64_t routine_count_ = 0;
  uint64_t other_count_ = 0;
  std::set<uint32_t> uids_;
  std::map<std::string, size_t> origin_indexes_;  // By the JSON of the hints that many files share.
};

}  // namespace nsrebuild::report

// The report's two CSV files: every finding, and the entries of lost+found with their hints.
#pragma once

#include <ostream>

#include "report/report_row.h"

namespace nsrebuild::report {

class CsvWriter {
 public:
  CsvWriter(std::ostream& findings, std::ostream& lost_found);

  void write_row(const ReportRow& row);

 private:
  std::ostream& findings_;
  std::ostream& lost_found_;
};

}  // namespace nsrebuild::report

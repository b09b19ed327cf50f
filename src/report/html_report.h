// The report for the filesystem's users: one self-contained HTML page, and the whole lost+found list as CSV.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "report/audit_log.h"

namespace nsrebuild::report {

// Each list of the page has at most this many entries, and says how many it omits.
constexpr size_t kMaxListedEntryCount = 20000;

using RecordSource = std::function<void(const AuditFilter&, const RecordConsumer&)>;

// `job` is the job's status document. The page links to the CSV file as `csv_name`.
void write_report(const RecordSource& for_each_record, const nlohmann::ordered_json& job,
                  const std::string& csv_name, std::ostream& html, std::ostream& csv);

}  // namespace nsrebuild::report

// The report for the filesystem's users: one self-contained HTML page, and the whole lost+found list as CSV.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "engine/task.h"

namespace nsrebuild::report {

// The page lists this many lost+found entries, and as many inodes whose attributes are lost.
constexpr size_t kMaxListedEntryCount = 20000;

// `job` is the job's status document. The page links to the CSV file as `csv_name`.
void write_report(engine::DatasetReader& plan, const nlohmann::ordered_json& job, const std::string& csv_name,
                  std::ostream& html, std::ostream& csv);

}  // namespace nsrebuild::report

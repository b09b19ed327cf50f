// Reads an audit log that `nsrebuild audit` has exported.
#pragma once

#include <filesystem>

#include "report/audit_log.h"

namespace nsrebuild::report {

// The records have no claims. Throws Error(kUsage) unless `path` is a regular file with one record per line.
void for_each_exported_record(const std::filesystem::path& path, const std::set<audit::Finding>& findings,
                              const RecordConsumer& consume);

}  // namespace nsrebuild::report

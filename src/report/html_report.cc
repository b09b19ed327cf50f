#include "report/html_report.h"

#include <absl/strings/str_replace.h>
#include <dirent.h>
#include <fmt/format.h>
#include <fmt/ostream.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "report/report_template.h"

namespace nsrebuild::report {
namespace {

using Json = nlohmann::ordered_json;

// A path starts with '/', '<' or '~', so no spreadsheet takes a field for a formula.
std::string quote_csv_path(std::string_view path) {
  return '"' + absl::StrReplaceAll(escape_name(path), {{"\"", "\"\""}}) + '"';
}

struct BoundedList {
  Json rows = Json::array();
  uint64_t total_count = 0;

  void append_row(Json row) {
    if (total_count++ < kMaxListedEntryCount) rows.push_back(std::move(row));
  }
  Json make_json() const { return {{"rows", rows}, {"total_count", total_count}}; }
};

}  // namespace

void write_report(const RecordSource& for_each_record, const Json& job, const std::string& csv_name,
                  std::ostream& html, std::ostream& csv) {
  using enum audit::Finding;
  AuditFilter filter{{kAttributesLost, kMoved, kDataMissing, kDataUncertain, kEncryptionContextLost}};
  Json findings = Json::array();
  for (const audit::FindingInfo& info : audit::list_findings()) {
    if (info.severity == audit::Severity::kLostFound) filter.findings.insert(info.finding);
    findings.push_back({{"code", info.code},
                        {"severity", audit::get_severity_name(info.severity)},
                        {"problem", info.problem},
                        {"action", info.action}});
  }

  BoundedList lost_found;
  BoundedList lost_attributes;
  BoundedList lost_data;
  BoundedList moved;
  csv << "last_known_path,current_path,reason,type,size,inode\r\n";
  for_each_record(filter, [&](const rules::AuditRecord& record) {
    const std::string_view type = get_type_name(record.file_type);
    if (record.finding == kAttributesLost) {
      return lost_attributes.append_row(Json::array(
          {escape_name(record.path), type,
           record.likely_ownership ? format_ownership(*record.likely_ownership) : "", record.detail}));
    }
    const std::string_view code = audit::get_finding_info(record.finding).code;
    if (record.finding == kMoved)
      return moved.append_row(
          Json::array({escape_name(record.previous_path), escape_name(record.path), type}));
    if (record.finding == kDataMissing || record.finding == kDataUncertain ||
        record.finding == kEncryptionContextLost)
      return lost_data.append_row(
          Json::array({escape_name(record.path), escape_name(record.previous_path), code, record.detail}));
    // The audit log has no size for a subtree, and 0 would suggest that it is empty.
    const bool has_size = record.file_type != DT_DIR;
    fmt::print(csv, "{},{},{},{},{},{}\r\n", quote_csv_path(record.previous_path),
               quote_csv_path(record.path), code, type, has_size ? std::to_string(record.size) : "",
               format_inode(record.inode));
    lost_found.append_row(Json::array({escape_name(record.previous_path), escape_name(record.path), code,
                                       type, has_size ? Json(record.size) : Json("")}));
  });

  const Json data = {{"job", job},
                     {"findings", findings},
                     {"csv_name", escape_name(csv_name)},
                     {"lost_found", lost_found.make_json()},
                     {"lost_attributes", lost_attributes.make_json()},
                     {"lost_data", lost_data.make_json()},
                     {"moved", moved.make_json()}};
  // No name can end the script element, and the page inserts names only as text nodes.
  html << absl::StrReplaceAll(kReportTemplate,
                              {{"REPORT_DATA", absl::StrReplaceAll(data.dump(), {{"<", "\\u003c"}})}});
}

}  // namespace nsrebuild::report

#include "report/html_report.h"

#include <absl/strings/str_replace.h>
#include <dirent.h>

#include "base/text.h"
#include "report/account_names.h"
#include "report/audit_json.h"
#include "report/audit_log.h"
#include "report/report_template.h"

namespace nsrebuild::report {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kTemplate = kReportTemplate;
constexpr std::string_view kDataMarker = "REPORT_DATA";
constexpr size_t kRowsPerScript = 2000;
constexpr std::string_view kRowsStart = R"(<script class="rows" type="application/json">[)";
constexpr std::string_view kRowsEnd = "]</script>\n";

// No name can end the script element, and the page inserts names only as text nodes.
std::string format_script_json(const Json& value) {
  return absl::StrReplaceAll(value.dump(-1, ' ', false, Json::error_handler_t::replace), {{"<", "\\u003c"}});
}

Json make_path_json(const std::optional<std::string>& path) { return path ? Json(*path) : Json(); }

}  // namespace

PageWriter::PageWriter(std::ostream& html, uint64_t max_finding_count)
    : html_(html), max_finding_count_(max_finding_count) {
  html_ << kTemplate.substr(0, kTemplate.find(kDataMarker)) << kRowsStart;
}

// readEntries in report.html reads these arrays.
Json PageWriter::make_row_json(const ReportRow& row) {
  const rules::AuditRecord& record = row.record;
  Json extras = Json::object();
  if (!row.detail.empty()) extras["detail"] = row.detail;
  if (!row.link_paths.empty()) extras["linkPaths"] = row.link_paths;
  if (row.blocked_count != 0) extras["blockedCount"] = row.blocked_count;
  if (record.likely_ownership && record.likely_ownership->uid != 0)
    extras["likelyUid"] = *uids_.insert(record.likely_ownership->uid).first;
  if (audit::get_finding_info(record.finding).severity == audit::Severity::kLostFound) {
    if (record.file_type == DT_REG) extras["size"] = record.size;
    if (record.change_seconds != 0) extras["changeTime"] = record.change_seconds;
  }
  if (const auto& changes = record.lost_changes) {
    extras.update({{"startTime", make_time_json(changes->start_seconds)},
                   {"endTime", make_time_json(changes->end_seconds)},
                   {"isPartial", changes->is_partial},
                   {"isOwn", row.is_own},
                   {"intactPaths", row.intact_paths}});
  }
  if (row.hints) {
    const Json origin = {
        {"pool", row.pool},
        {"radosNamespace", record.data_location ? escape_name(record.data_location->rados_namespace) : ""},
        {"rank", cephfs::get_inode_rank(record.inode)},
        {"subtreePaths", row.hints->subtree_paths},
        {"omittedSubtreeCount", row.hints->omitted_subtree_count}};
    extras["originIndex"] = origin_indexes_.try_emplace(origin.dump(), origin_indexes_.size()).first->second;
    // After a lost journal, the higher neighbor is nearly always another client's.
    extras["neighborPath"] = row.hints->lower_neighbor_path;
  }
  Json cells = {static_cast<int>(record.finding), record.is_replay ? 1 : 0,
                format_inode(record.inode),       record.file_type == DT_DIR ? 1 : 0,
                make_path_json(row.path),         make_path_json(row.previous_path)};
  if (!extras.empty()) cells.push_back(std::move(extras));
  return cells;
}

void PageWriter::write_row(const ReportRow& row) {
  const audit::Finding finding = row.record.finding;
  ++finding_counts_[finding];
  const bool is_routine = audit::get_finding_info(finding).severity == audit::Severity::kRepaired &&
                          finding != audit::Finding::kMoved;
  // Without its subtrees, the page would call their paths unaffected.
  if (!row.record.lost_changes && ++(is_routine ? routine_count_ : other_count_) > max_finding_count_) return;
  if (row_count_ % kRowsPerScript != 0) html_ << ',';
  html_ << format_script_json(make_row_json(row));
  if (++row_count_ % kRowsPerScript == 0) html_ << kRowsEnd << kRowsStart;
}

void PageWriter::finish_page(Json page) {
  html_ << kRowsEnd;
  Json& findings = page["findings"] = Json::array();
  for (const audit::FindingInfo& info : audit::list_findings()) {
    findings.push_back({{"code", info.code},
                        {"severity", audit::get_severity_name(info.severity)},
                        {"problem", info.problem},
                        {"action", info.action},
                        {"count", finding_counts_[info.finding]}});
  }
  page["omitted_routine_count"] = routine_count_ - std::min(routine_count_, max_finding_count_);
  page["omitted_other_count"] = other_count_ - std::min(other_count_, max_finding_count_);
  Json& user_names = page["user_names"] = Json::object();
  for (const uint32_t uid : uids_) {
    if (std::string name = find_user_name(uid); !name.empty())
      user_names[std::to_string(uid)] = std::move(name);
  }
  Json& origins = page["origins"] = Json::array();
  for (const auto& [text, index] : origin_indexes_) origins[index] = Json::parse(text);
  html_ << R"(<script id="data" type="application/json">)" << format_script_json(page) << "</script>\n"
        << kTemplate.substr(kTemplate.find(kDataMarker) + kDataMarker.size());
}

}  // namespace nsrebuild::report

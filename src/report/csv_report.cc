#include "report/csv_report.h"

#include <absl/strings/str_replace.h>
#include <dirent.h>
#include <fmt/format.h>

#include "base/text.h"
#include "base/time_text.h"
#include "report/audit_log.h"

namespace nsrebuild::report {
namespace {

// An apostrophe keeps a spreadsheet from taking `text` for a formula. No path needs one.
std::string quote_field(const std::string& text) {
  const bool is_formula = text.find_first_of("=+-@") == 0;
  return fmt::format("\"{}{}\"", is_formula ? "'" : "", absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

std::string format_hint_fields(const ReportRow& row) {
  if (!row.hints) return ",,,";
  std::string subtrees = fmt::format("{}", fmt::join(row.hints->subtree_paths, "; "));
  if (row.hints->omitted_subtree_count > 0)
    subtrees += fmt::format("{}{} more", subtrees.empty() ? "" : "; ", row.hints->omitted_subtree_count);
  return fmt::format("{},{},{},{}", cephfs::get_inode_rank(row.record.inode), quote_field(subtrees),
                     quote_field(row.hints->lower_neighbor_path),
                     quote_field(row.hints->higher_neighbor_path));
}

}  // namespace

CsvWriter::CsvWriter(std::ostream& findings, std::ostream& lost_found)
    : findings_(findings), lost_found_(lost_found) {
  findings_
      << "path,previous_path,code,severity,is_replay,type,size,inode,likely_ownership,detail,link_paths\r\n";
  lost_found_ << "last_known_path,current_path,reason,type,size,inode,change_time,pool,rados_namespace,rank,"
                 "fitting_subtrees,lower_neighbor_path,higher_neighbor_path\r\n";
}

void CsvWriter::write_row(const ReportRow& row) {
  const rules::AuditRecord& record = row.record;
  const audit::FindingInfo& info = audit::get_finding_info(record.finding);
  const std::string path = quote_field(row.path.value_or(""));
  const std::string previous_path = quote_field(row.previous_path.value_or(""));
  // The audit log has no size for a subtree, and 0 would suggest that it is empty.
  const std::string inode_fields =
      record.inode == 0 ? ",,"
                        : fmt::format("{},{},{}", get_type_name(record.file_type),
                                      record.file_type == DT_DIR ? "" : std::to_string(record.size),
                                      format_inode(record.inode));
  const std::optional<evidence::Ownership>& owner = record.likely_ownership;
  findings_ << fmt::format("{},{},{},{},{},{},{},{},{}\r\n", path, previous_path, info.code,
                           audit::get_severity_name(info.severity), record.is_replay, inode_fields,
                           owner ? format_likely_owner(owner->uid, owner->gid) : "", quote_field(row.detail),
                           quote_field(fmt::format("{}", fmt::join(row.link_paths, "; "))));
  if (info.severity != audit::Severity::kLostFound) return;
  lost_found_ << fmt::format(
      "{},{},{},{},{},{},{},{}\r\n", previous_path, path, info.code, inode_fields,
      record.change_seconds == 0 ? "" : format_time(record.change_seconds), quote_field(row.pool),
      quote_field(record.data_location ? escape_name(record.data_location->rados_namespace) : ""),
      format_hint_fields(row));
}

}  // namespace nsrebuild::report

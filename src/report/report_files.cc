#include "report/report_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "base/descriptor_limit.h"
#include "base/text.h"
#include "report/account_names.h"
#include "report/csv_report.h"
#include "report/html_report.h"

namespace nsrebuild::report {
namespace {

using Json = nlohmann::ordered_json;
namespace fs = std::filesystem;

// Each report has three open files with their buffers. Further reports take another pass over the records.
size_t get_reports_per_pass() {
  constexpr rlim_t kMaxReportCount = 5000;
  // The other quarter of the descriptors is for the connections to the OSDs.
  return std::clamp<rlim_t>(raise_descriptor_limit() / 4, 1, kMaxReportCount);
}

void require_written(std::ofstream& file, const fs::path& path) {
  if (!file.flush()) throw fmt::system_error(errno, "cannot write {}", path.string());
}

std::ofstream open_private_file(const fs::path& path) {
  umask(S_IRWXG | S_IRWXO);
  if (fs::is_regular_file(path))
    fs::permissions(path, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove);
  std::ofstream file(path);
  require_written(file, path);
  return file;
}

std::string_view get_kind_name(Audience::Kind kind) {
  constexpr std::array kNames = {"unrestricted", "user", "group", "everyone"};
  return kNames.at(kind);
}

ReportFiles name_files(const fs::path& html_path, Audience audience) {
  ReportFiles files{audience};
  std::string stem = html_path.parent_path() / html_path.stem();
  if (audience.kind != Audience::kUnrestricted) stem += fmt::format("-{}", get_kind_name(audience.kind));
  if (audience.kind == Audience::kUser || audience.kind == Audience::kGroup) {
    stem += fmt::format("-{}", audience.id);
    files.account_name =
        audience.kind == Audience::kUser ? find_user_name(audience.id) : find_group_name(audience.id);
  }
  files.html_path = stem + html_path.extension().string();
  files.lost_found_path = stem + "-lost-found.csv";
  files.findings_path = stem + "-findings.csv";
  return files;
}

void require_other_files(const ReportFiles& files, const fs::path& input_path) {
  for (const fs::path& path : {files.html_path, files.lost_found_path, files.findings_path}) {
    if (std::error_code error; fs::equivalent(path, input_path, error))
      throw Error(fmt::format("{} is the input of --from-audit; choose another --output", path.string()),
                  ExitCode::kUsage);
  }
}

class OpenReport {
 public:
  OpenReport(const SelectionContext& context, ReportFiles files)
      : files_(std::move(files)), selector_(context, files_.audience) {}

  void add_record(const rules::AuditRecord& record) {
    if (const std::optional<ReportRow> row = selector_.select_row(record)) write_row(*row);
  }

  ReportFiles finish_report(const ReportRequest& request) {
    for (const ReportRow& row : selector_.list_enclosing_rows()) write_row(row);
    const bool is_whole = files_.audience.kind == Audience::kUnrestricted && !request.path;
    page_.finish_page({{"job", request.job},
                       {"statistics", is_whole ? request.statistics : Json()},
                       {"earlier_jobs", request.earlier_job_numbers},
                       {"path", request.path ? Json(escape_name(*request.path)) : Json()},
                       {"audience",
                        {{"kind", get_kind_name(files_.audience.kind)},
                         {"id", files_.audience.id},
                         {"name", files_.account_name}}},
                       {"lost_found_csv", escape_name(files_.lost_found_path.filename().string())},
                       {"findings_csv", escape_name(files_.findings_path.filename().string())}});
    require_written(html_file_, files_.html_path);
    require_written(lost_found_file_, files_.lost_found_path);
    require_written(findings_file_, files_.findings_path);
    return files_;
  }

 private:
  void write_row(const ReportRow& row) {
    page_.write_row(row);
    csv_.write_row(row);
  }

  ReportFiles files_;
  RowSelector selector_;
  std::ofstream html_file_ = open_private_file(files_.html_path);
  std::ofstream lost_found_file_ = open_private_file(files_.lost_found_path);
  std::ofstream findings_file_ = open_private_file(files_.findings_path);
  PageWriter page_{html_file_};
  CsvWriter csv_{findings_file_, lost_found_file_};
};

// Returns the users or the groups whose reports may have `record` for its own sake.
std::set<Audience> list_candidate_audiences(const rules::AuditRecord& record, Audience::Kind kind,
                                            const SelectionContext& context) {
  std::set<Audience> audiences;
  const auto add_readers = [&](const rules::PathReaders& readers) {
    if (const std::optional<uint32_t> id = kind == Audience::kUser ? readers.uid : readers.gid)
      audiences.insert({kind, *id});
  };
  add_readers(record.readers);
  add_readers(record.previous_readers);
  for (const rules::RestrictedPath& link : record.link_paths) add_readers(link.readers);
  if (!is_of_nameless_file(record)) return audiences;
  if (const auto& subtrees = context.uncertain_subtrees.list_fitting_subtrees(record); !subtrees.empty())
    add_readers(subtrees.front()->readers);
  return audiences;
}

std::set<Audience> list_audiences(const ReportRequest& request, const SelectionContext& context,
                                  uint64_t& unassigned_count) {
  if (request.audience_kind == Audience::kUnrestricted) return {Audience{}};
  std::set<Audience> audiences{{Audience::kEveryone}};
  RowSelector everyone(context, {Audience::kEveryone});
  const RowSelector unrestricted(context, {});
  request.for_each_record({}, [&](const rules::AuditRecord& record) {
    bool is_assigned = false;
    for (const Audience audience : list_candidate_audiences(record, request.audience_kind, context)) {
      if (!RowSelector(context, audience).is_own_record(record)) continue;
      audiences.insert(audience);
      is_assigned = true;
    }
    if (!is_assigned && !record.is_replay &&
        audit::get_finding_info(record.finding).severity != audit::Severity::kRepaired &&
        !everyone.select_row(record) && unrestricted.is_own_record(record))
      ++unassigned_count;
  });
  return audiences;
}

rules::AuditRecord remove_readers(rules::AuditRecord record) {
  record.readers = record.previous_readers = {};
  record.link_paths.clear();
  if (record.lost_changes) {
    for (rules::IntactSubtree& subtree : record.lost_changes->intact_subtrees) subtree.readers = {};
  }
  return record;
}

// Readers of another version may be too many. Sets `has_outdated_readers` if a record has such readers.
RecordSource remove_outdated_readers(RecordSource for_each_record, bool& has_outdated_readers) {
  return [for_each_record = std::move(for_each_record), &has_outdated_readers](
             const std::set<audit::Finding>& findings, const RecordConsumer& consume) {
    for_each_record(findings, [&](const rules::AuditRecord& record) {
      if (record.readers_version == rules::AuditRecord::kReadersVersion) return consume(record);
      has_outdated_readers |= !record.path.empty();
      consume(remove_readers(record));
    });
  };
}

}  // namespace

ReportResult write_reports(ReportRequest request) {
  ReportResult result;
  if (request.audience_kind != Audience::kUnrestricted)
    request.for_each_record = remove_outdated_readers(request.for_each_record, result.has_outdated_readers);
  SelectionContext context{.pool_names = request.pool_names, .blocked_counts = request.blocked_counts};
  if (request.audience_kind == Audience::kUnrestricted) context.neighbor_finder = request.neighbor_finder;
  if (request.path && *request.path != "/")
    context.roots =
        list_current_subtrees(request.for_each_record, *request.path, Departures::kOnlyToLostFound);
  request.for_each_record({audit::Finding::kSubtreeUncertain}, [&](const rules::AuditRecord& record) {
    context.uncertain_subtrees.add_record(record);
  });
  const std::set<Audience> audiences = list_audiences(request, context, result.unassigned_count);
  if (request.input_path) {
    for (const Audience audience : audiences)
      require_other_files(name_files(request.html_path, audience), *request.input_path);
  }
  const size_t reports_per_pass = get_reports_per_pass();
  const RowSelector everyone(context, {Audience::kEveryone});
  for (auto next = audiences.begin(); next != audiences.end();) {
    std::map<Audience, OpenReport> reports;
    for (; next != audiences.end() && reports.size() < reports_per_pass; ++next)
      reports.try_emplace(*next, context, name_files(request.html_path, *next));
    request.for_each_record({}, [&](const rules::AuditRecord& record) {
      if (request.audience_kind == Audience::kUnrestricted || everyone.is_shared_record(record)) {
        for (auto& [audience, report] : reports) report.add_record(record);
        return;
      }
      for (const Audience audience : list_candidate_audiences(record, request.audience_kind, context)) {
        if (const auto found = reports.find(audience); found != reports.end())
          found->second.add_record(record);
      }
    });
    for (auto& [audience, report] : reports) result.reports.push_back(report.finish_report(request));
  }
  return result;
}

}  // namespace nsrebuild::report

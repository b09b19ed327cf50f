#include "report/audit_file.h"

#include <absl/strings/ascii.h>
#include <dirent.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace nsrebuild::report {
namespace {

using Json = nlohmann::json;

std::string read_name(const Json& document, const char* key) {
  return unescape_name(document.value(key, ""));
}

uint32_t read_time(const Json& document, const char* key) {
  return document.contains(key) && !document[key].is_null() ? document[key].get<uint32_t>() : 0;
}

rules::PathReaders read_readers(const Json& document, const char* key) {
  rules::PathReaders readers;
  if (!document.contains(key)) return readers;
  const Json& value = document[key];
  if (value.contains("uid")) readers.uid = value["uid"].get<uint32_t>();
  if (value.contains("gid")) readers.gid = value["gid"].get<uint32_t>();
  readers.is_public = value.value("is_public", false);
  return readers;
}

std::vector<rules::RestrictedPath> read_restricted_paths(const Json& array) {
  std::vector<rules::RestrictedPath> paths;
  for (const Json& element : array)
    paths.push_back({read_name(element, "path"), read_readers(element, "readers")});
  return paths;
}

rules::LostChanges read_lost_changes(const Json& document) {
  return {.ranks = document.at("ranks").get<std::vector<uint32_t>>(),
          .start_seconds = read_time(document, "start_time"),
          .end_seconds = read_time(document, "end_time"),
          .is_partial = document.at("is_partial").get<bool>(),
          .intact_subtrees = read_restricted_paths(document.at("intact_subtrees"))};
}

uint8_t parse_file_type(std::string_view name) {
  for (const uint8_t file_type : {DT_DIR, DT_REG, DT_LNK}) {
    if (name == get_type_name(file_type)) return file_type;
  }
  return DT_UNKNOWN;
}

rules::AuditRecord parse_record(std::string_view line) {
  const Json document = Json::parse(line);
  const auto code = document.at("code").get<std::string>();
  const std::optional<audit::Finding> finding = audit::parse_finding_code(code);
  const std::optional<cephfs::InodeNumber> inode = parse_inode(document.at("inode").get<std::string>());
  if (!finding) throw Error(fmt::format("this release has no finding code '{}'", escape_name(code)));
  if (!inode) throw Error("`inode` is not an inode number");
  rules::AuditRecord record{.finding = *finding,
                            .inode = *inode,
                            .file_type = parse_file_type(document.value("type", "")),
                            .size = document.value("size", uint64_t{0}),
                            .path = read_name(document, "path"),
                            .previous_path = read_name(document, "previous_path"),
                            .detail = document.value("detail", ""),
                            .lost_bytes = document.value("lost_bytes", uint64_t{0}),
                            .is_replay = document.value("is_replay", false),
                            .readers = read_readers(document, "readers"),
                            .previous_readers = read_readers(document, "previous_readers"),
                            .change_seconds = read_time(document, "change_time"),
                            .readers_version = document.value("readers_version", uint32_t{0})};
  if (document.contains("likely_ownership")) {
    evidence::Ownership& ownership = record.likely_ownership.emplace();
    char separator = 0;
    std::istringstream(document["likely_ownership"].get<std::string>()) >> ownership.uid >> separator >>
        ownership.gid >> std::oct >> ownership.permissions;
  }
  if (document.contains("pool"))
    record.data_location = {document["pool"].get<int64_t>(), read_name(document, "rados_namespace")};
  if (document.contains("lost_changes")) record.lost_changes = read_lost_changes(document["lost_changes"]);
  if (document.contains("link_paths")) record.link_paths = read_restricted_paths(document["link_paths"]);
  return record;
}

}  // namespace

void for_each_exported_record(const std::filesystem::path& path, const std::set<audit::Finding>& findings,
                              const RecordConsumer& consume) {
  if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
    throw Error(fmt::format("{} must be a regular file, because it is read several times", path.string()),
                ExitCode::kUsage);
  }
  std::ifstream file(path);
  if (!file)
    throw Error(fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)), ExitCode::kUsage);
  uint64_t line_number = 0;
  bool is_empty = true;
  for (std::string line; std::getline(file, line);) {
    ++line_number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    is_empty = false;
    // This only saves the parsing of most lines.
    if (!findings.empty() && line.starts_with('{') &&
        std::ranges::none_of(findings, [&](audit::Finding finding) {
          return line.find(audit::get_finding_info(finding).code) != std::string::npos;
        }))
      continue;
    rules::AuditRecord record;
    try {
      record = parse_record(line);
    } catch (const std::exception& error) {
      throw Error(
          fmt::format("line {} of {} is not an audit record as `nsrebuild audit` prints it, uncompressed: {}",
                      line_number, path.string(), escape_name(error.what())),
          ExitCode::kUsage);
    }
    if (findings.empty() || findings.contains(record.finding)) consume(record);
  }
  if (file.bad()) throw fmt::system_error(errno, "cannot read {}", path.string());
  if (is_empty) {
    throw Error(
        fmt::format("{} has no audit record: either the export failed, or the job had no finding to report",
                    path.string()),
        ExitCode::kUsage);
  }
}

}  // namespace nsrebuild::report

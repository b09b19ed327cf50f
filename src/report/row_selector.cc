#include "report/row_selector.h"

#include <absl/strings/str_split.h>
#include <dirent.h>

#include <charconv>

#include "base/path.h"
#include "base/text.h"

namespace nsrebuild::report {
namespace {

using audit::Finding;
using rules::AuditRecord;

constexpr size_t kMaxHintedSubtreeCount = 20;

bool is_lost_found_entry(const AuditRecord& record) {
  return audit::get_finding_info(record.finding).severity == audit::Severity::kLostFound;
}

// The details of other findings may name a second path.
bool has_only_numbers_in_detail(Finding finding) {
  return finding == Finding::kEntriesMissing || finding == Finding::kEntriesUncertain ||
         finding == Finding::kLinkCount || finding == Finding::kSizeGrown ||
         finding == Finding::kSubtreeUncertain;
}

bool is_snapshot_finding(Finding finding) {
  return finding == Finding::kSnapshotIncomplete || finding == Finding::kSnapshotUncertain ||
         finding == Finding::kSnapshotLost;
}

// Returns the directory to which a finding about a snapshot applies, and any other path unchanged.
std::string_view get_affected_directory(std::string_view path) {
  const size_t end = path.rfind("/.snap/");
  return end == std::string_view::npos ? path : path.substr(0, std::max<size_t>(end, 1));
}

bool starts_with_inode(std::string_view path) {
  cephfs::InodeNumber inode = 0;
  const std::string_view digits = path.substr(0, path.find_first_of("./"));
  return std::from_chars(digits.begin(), digits.end(), inode, 16).ptr == digits.end() &&
         cephfs::is_regular_inode(inode);
}

// Whether the path in lost+found has no names besides the last ones of the previous path.
bool repeats_previous_names(const AuditRecord& record) {
  if (!is_lost_found_path(record.path)) return false;
  // The path is /lost+found/<finding code>/<bucket>[/<bucket>...]/<inode>[.<name>][/<name>...].
  constexpr size_t kEntryIndex = 4;
  const std::vector<std::string> parts = absl::StrSplit(record.path, absl::MaxSplits('/', kEntryIndex));
  if (parts.size() <= kEntryIndex) return true;
  for (std::string entry = parts[kEntryIndex];;) {
    const size_t inode_end = entry.find_first_of("./");
    if (inode_end == std::string::npos) return true;
    const bool may_be_bucket = entry[inode_end] == '/';
    entry.erase(0, inode_end + 1);
    if (record.previous_path.ends_with("/" + entry)) return true;
    if (!may_be_bucket || !starts_with_inode(entry)) return false;
  }
}

// No user knows a path in an MDS's private directory.
std::string format_user_path(std::string_view path) { return path.starts_with('~') ? "" : escape_name(path); }

}  // namespace

bool is_of_nameless_file(const AuditRecord& record) {
  return record.finding == Finding::kNoBacktrace ||
         (record.data_location && !record.lost_changes && record.previous_path.empty() &&
          record.path.find("/no-backtrace") != std::string::npos);
}

bool RowSelector::is_reader(const rules::PathReaders& readers) const {
  switch (audience_.kind) {
    case Audience::kUser:
      return readers.uid == audience_.id;
    case Audience::kGroup:
      return readers.gid == audience_.id;
    default:
      return audience_.kind == Audience::kUnrestricted;
  }
}

bool RowSelector::is_in_scope(std::string_view path) const {
  return !context_.roots || is_within_any(path, *context_.roots);
}

bool RowSelector::is_related_to_scope(std::string_view path) const {
  const std::string_view directory = get_affected_directory(path);
  return is_in_scope(path) ||
         (path.starts_with('/') && std::ranges::any_of(*context_.roots, [&](const std::string& root) {
            return is_within_subtree(root, directory);
          }));
}

bool RowSelector::is_visible(std::string_view path, const rules::PathReaders& readers) const {
  return (is_reader(readers) || readers.is_public) && is_related_to_scope(path);
}

bool RowSelector::is_own_record(const AuditRecord& record) const {
  if ((is_reader(record.readers) && is_in_scope(record.path)) ||
      (is_reader(record.previous_readers) && is_in_scope(record.previous_path)) ||
      std::ranges::any_of(record.link_paths, [&](const rules::RestrictedPath& link) {
        return is_reader(link.readers) && is_in_scope(link.path);
      }))
    return true;
  return is_of_nameless_file(record) && find_hints(record).has_value();
}

// Whether `record` is about a directory at or above a root, and applies to what is below it.
bool RowSelector::affects_scope(const AuditRecord& record) const {
  if (record.file_type != DT_DIR) return false;
  if (record.lost_changes) {
    return is_in_scope(record.path) || std::ranges::any_of(*context_.roots, [&](const std::string& root) {
             const AuditRecord* subtree = context_.uncertain_subtrees.find_covering_subtree(root);
             return subtree != nullptr && subtree->path == record.path;
           });
  }
  if (is_snapshot_finding(record.finding))
    return record.path.find("/.snap/") != std::string::npos && is_related_to_scope(record.path);
  if (record.finding == Finding::kAttributesLost || record.finding == Finding::kOwnerInferred)
    return !is_lost_found_path(record.path) && is_related_to_scope(record.path);
  return audience_.kind == Audience::kUnrestricted &&
         (record.finding == Finding::kMoved || is_lost_found_entry(record)) &&
         is_related_to_scope(record.previous_path);
}

bool RowSelector::is_public_context(const AuditRecord& record) const {
  return (is_reader(record.readers) || record.readers.is_public) && affects_scope(record);
}

bool RowSelector::is_shared_record(const AuditRecord& record) const {
  return (record.lost_changes || record.readers.is_public) && affects_scope(record);
}

// Returns nullopt unless a hint ties the file to this report.
std::optional<NamelessHints> RowSelector::find_hints(const AuditRecord& record) const {
  const std::vector<const AuditRecord*>& subtrees = context_.uncertain_subtrees.list_fitting_subtrees(record);
  bool is_tied = !subtrees.empty() && std::ranges::all_of(subtrees, [&](const AuditRecord* subtree) {
    return is_reader(subtree->readers) && is_in_scope(subtree->path);
  });
  NamelessHints hints;
  // No record says who may see the path of a neighbor.
  if (audience_.kind == Audience::kUnrestricted) {
    is_tied |= !context_.roots;
    if (context_.neighbor_finder != nullptr) {
      const auto [lower_path, higher_path] = context_.neighbor_finder->find_neighbors(record.inode);
      const auto is_plausible = [&](const std::string& path) {
        return is_in_scope(path) &&
               (subtrees.empty() ||
                std::ranges::count(subtrees, context_.uncertain_subtrees.find_covering_subtree(path)) > 0);
      };
      if (is_plausible(lower_path)) hints.lower_neighbor_path = escape_name(lower_path);
      if (is_plausible(higher_path)) hints.higher_neighbor_path = escape_name(higher_path);
      is_tied |= !hints.lower_neighbor_path.empty();
    }
  }
  if (!is_tied) return std::nullopt;
  for (const AuditRecord* subtree : subtrees) {
    if (hints.subtree_paths.size() < kMaxHintedSubtreeCount && is_visible(subtree->path, subtree->readers)) {
      hints.subtree_paths.push_back(escape_name(subtree->path));
    } else {
      ++hints.omitted_subtree_count;
    }
  }
  return hints;
}

ReportRow RowSelector::make_row(const AuditRecord& record) const {
  ReportRow row{record};
  if (is_of_nameless_file(record)) row.hints = find_hints(record);
  row.is_own = is_reader(record.readers);
  const bool is_previous_visible = is_visible(record.previous_path, record.previous_readers);
  if (is_previous_visible || record.previous_path.empty())
    row.previous_path = format_user_path(record.previous_path);
  if (is_visible(record.path, record.readers) || record.path.empty() || record.path.starts_with('~') ||
      row.hints || (is_previous_visible && repeats_previous_names(record)))
    row.path = format_user_path(record.path);
  for (const auto& [path, readers] : record.link_paths) {
    if (!is_visible(path, readers) || !is_in_scope(path)) continue;
    if (row.path || (is_previous_visible && !record.previous_path.empty())) {
      row.link_paths.push_back(escape_name(path));
    } else {
      row.path = escape_name(path);
      row.previous_path = "";
    }
  }
  if (const auto blocked = context_.blocked_counts.find(record.path);
      record.finding == Finding::kAttributesLost && blocked != context_.blocked_counts.end() &&
      (is_reader(record.readers) || record.readers.is_public))
    row.blocked_count = blocked->second;
  if ((audience_.kind == Audience::kUnrestricted && !context_.roots) ||
      has_only_numbers_in_detail(record.finding))
    row.detail = record.detail;
  if (const auto& location = record.data_location) {
    const auto name = context_.pool_names.find(location->pool);
    row.pool = name == context_.pool_names.end() ? std::to_string(location->pool) : escape_name(name->second);
  }
  if (record.finding != Finding::kNoBacktrace) row.hints.reset();
  if (!record.lost_changes) return row;
  for (const auto& [path, readers] : record.lost_changes->intact_subtrees) {
    if (is_visible(path, readers)) row.intact_paths.push_back(escape_name(path));
  }
  return row;
}

std::optional<ReportRow> RowSelector::select_row(const AuditRecord& record) {
  if (!is_own_record(record) && !is_public_context(record)) {
    if (record.lost_changes && record.path.starts_with('/') && affects_scope(record))
      hidden_subtrees_.push_back(context_.uncertain_subtrees.find_covering_subtree(record.path));
    return std::nullopt;
  }
  if (audience_.kind != Audience::kUnrestricted && is_reader(record.readers)) {
    const AuditRecord* subtree = context_.uncertain_subtrees.find_covering_subtree(record.path);
    if (subtree != nullptr && !subtree->readers.is_public && !is_reader(subtree->readers))
      enclosing_subtrees_.insert(subtree);
  }
  return make_row(record);
}

std::vector<ReportRow> RowSelector::list_enclosing_rows() const {
  std::vector<ReportRow> rows;
  for (const AuditRecord* subtree : enclosing_subtrees_) {
    rows.push_back(make_row(*subtree));
    rows.back().path = escape_name(subtree->path);
  }
  std::set<uint32_t> start_times;
  for (const AuditRecord* subtree : hidden_subtrees_) {
    if (!enclosing_subtrees_.contains(subtree) &&
        start_times.insert(subtree->lost_changes->start_seconds).second)
      rows.push_back(make_row(*subtree));
  }
  return rows;
}

}  // namespace nsrebuild::report

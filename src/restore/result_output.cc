#include "restore/result_output.h"

#include <csv.h>
#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "report/audit_log.h"
#include "restore/acl.h"
#include "restore/field_values.h"

namespace nsrebuild::restore {
namespace {

using Json = nlohmann::ordered_json;
using InodeList = std::vector<const LostInode*>;

constexpr size_t kMaxShownInodeCount = 10;

bool has_change(const LostInode& lost) {
  return lost.change && lost.state != LostInode::kExcluded &&
         !(lost.is_listed_as_locked() && lost.change->planned.has_same_access(lost.change->prior));
}

ReasonInfo describe_reason(const LostInode& lost) {
  return get_reason_info(lost.is_listed_as_locked() ? Reason::kListedAsLocked : lost.reason);
}

// Somebody else has decided about such an inode.
bool is_left_alone(const LostInode& lost) {
  return lost.state == LostInode::kExcluded &&
         (lost.reason == Reason::kChanged || lost.reason == Reason::kDeleted ||
          lost.reason == Reason::kMovedAside);
}

bool is_closed(const LostInode& lost) {
  return !has_change(lost) && !is_left_alone(lost) &&
         (lost.state == LostInode::kLocked || lost.state == LostInode::kExcluded ||
          lost.is_listed_as_locked());
}

InodeList list_inodes(const LostInodes& inodes, bool (*predicate)(const LostInode&)) {
  InodeList list;
  for (const auto& [number, lost] : inodes) {
    if (predicate(lost)) list.push_back(&lost);
  }
  std::ranges::sort(list, {}, [](const LostInode* lost) {
    return std::tuple(lost->is_in_lost_found(), ~lost->file_count, std::string_view(lost->path));
  });
  return list;
}

std::string get_type_name(const LostInode& lost) {
  const bool is_replaced = has_change(lost) && !lost.change.value().planned.symlink_target.empty();
  return std::string(report::get_type_name(IFTODT(is_replaced ? S_IFLNK : lost.file_type)));
}

std::string format_ownership(const Attributes& attributes) {
  return report::format_ownership({attributes.uid, attributes.gid, attributes.permissions});
}

std::string format_acl(const Attributes& attributes) {
  return format_acl_entries(attributes.access_acl, attributes.permissions, attributes.default_acl);
}

// A spreadsheet must take it neither for a formula nor for a number.
std::string escape_link_target(std::string_view target) {
  if (target.empty() || target[0] == '/' || target.starts_with("../") ||
      std::isalpha(uint8_t(target[0])) != 0)
    return escape_name(target);
  return fmt::format("\\x{:02x}{}", uint8_t(target[0]), escape_name(target.substr(1)));
}

void print_row(const std::vector<std::string>& fields) {
  for (const std::string& field : fields) {
    if (field.find_first_of(",\";") == std::string::npos) {
      fmt::print("{}", field);
    } else {
      csv_fwrite(stdout, field.data(), field.size());
    }
    fmt::print("{}", &field == &fields.back() ? "\r\n" : ",");
  }
}

// Returns the first rows of `list`.
std::string format_rows(const InodeList& list) {
  std::string text;
  for (const LostInode* lost : std::span(list).first(std::min(list.size(), kMaxShownInodeCount))) {
    text += fmt::format("  {:>10}  {:<18}  {}\n", lost->file_count,
                        has_change(*lost) ? format_ownership(lost->change.value().planned)
                                          : std::string(describe_reason(*lost).code),
                        escape_name(lost->path));
  }
  return text;
}

std::string format_reasons(const InodeList& list) {
  std::map<std::pair<std::string_view, std::string_view>, uint64_t> counts;
  for (const LostInode* lost : list) {
    const ReasonInfo info = describe_reason(*lost);
    ++counts[{info.code, info.description}];
  }
  std::string text;
  for (const auto& [info, count] : counts)
    text += fmt::format("  {:>10}  {:<18}  {}\n", count, info.first, info.second);
  return text;
}

Json make_attributes_json(const Attributes& attributes) {
  Json document = {{"ownership", format_ownership(attributes)}};
  if (attributes.has_acl()) document["acl"] = format_acl(attributes);
  if (attributes.mtime_ns) document["mtime"] = format_time(*attributes.mtime_ns);
  if (!attributes.symlink_target.empty()) document["link_target"] = escape_name(attributes.symlink_target);
  for (const auto& [name, value] : attributes.xattrs)
    document["xattrs"][escape_name(name)] = escape_name(value);
  return document;
}

ReasonInfo describe_action(EntryChange::Kind kind) {
  if (kind == EntryChange::kCreate)
    return {"recreate", "A directory, empty file, symlink or special file gets a new inode."};
  if (kind == EntryChange::kLink) return {"link", "A hard link returns."};
  return {"move", "A file leaves lost+found."};
}

bool has_action(const LostEntry& entry) {
  return entry.change && entry.change->outcome != ChangeRecord::kSkipped && !entry.has_failed;
}

ReasonInfo describe_entry(const LostEntry& entry) {
  return has_action(entry) ? describe_action(entry.change.value().entry.value().kind)
                           : get_reason_info(entry.reason);
}

Json make_entries_json(const LostEntries& entries) {
  Json rows = Json::array();
  for (const LostEntry& entry : entries) {
    if (entry.is_finished) continue;
    rows.push_back({{"inode", report::format_inode(entry.inode)},
                    {"path", escape_name(entry.path)},
                    {"type", report::get_type_name(IFTODT(entry.file_type))},
                    {has_action(entry) ? "action" : "reason", describe_entry(entry).code}});
  }
  return rows;
}

Json make_list_json(const InodeList& list) {
  Json rows = Json::array();
  for (const LostInode* lost : list) {
    Json& row = rows.emplace_back(Json{{"inode", report::format_inode(lost->inode)},
                                       {"path", escape_name(lost->path)},
                                       {"type", get_type_name(*lost)},
                                       {"file_count", lost->file_count}});
    if (has_change(*lost)) {
      row.update(make_attributes_json(lost->change.value().planned));
      row["detail"] = lost->change.value().detail;
    } else {
      row["reason"] = describe_reason(*lost).code;
    }
  }
  return rows;
}

}  // namespace

void print_csv(const LostInodes& inodes, const LostEntries& entries) {
  print_row({"inode", "path", "type", "files", "owner", "group", "mode", "mtime", "escaped_link_target",
             "acl", "reason", "hint"});
  for (const LostInode* lost :
       list_inodes(inodes, [](const LostInode& other) { return has_change(other) || is_closed(other); })) {
    std::vector<std::string> row = {report::format_inode(lost->inode), escape_name(lost->path),
                                    get_type_name(*lost), std::to_string(lost->file_count)};
    if (has_change(*lost)) {
      const Attributes& planned = lost->change.value().planned;
      row.insert(
          row.end(),
          {std::to_string(planned.uid), std::to_string(planned.gid),
           fmt::format("{:04o}", planned.permissions), planned.mtime_ns ? format_time(*planned.mtime_ns) : "",
           escape_link_target(planned.symlink_target), format_acl(planned), lost->change->detail, ""});
    } else {
      row.insert(row.end(),
                 {"", "", "", "", "", "", std::string(describe_reason(*lost).code),
                  lost->hint ? report::format_likely_owner(lost->hint->uid, lost->hint->gid) : ""});
    }
    print_row(row);
  }
  for (const LostEntry& entry : entries) {
    if (entry.is_finished) continue;
    print_row({report::format_inode(entry.inode), escape_name(entry.path),
               std::string(report::get_type_name(IFTODT(entry.file_type))), "", "", "", "", "", "", "",
               std::string(describe_entry(entry).code), ""});
  }
}

std::string format_entries(const LostEntries& entries, bool lists_creations) {
  std::map<std::tuple<bool, std::string_view, std::string_view>, uint64_t> counts;
  std::string empty_files;
  for (const LostEntry& entry : entries) {
    if (entry.is_finished) continue;
    const ReasonInfo info = describe_entry(entry);
    ++counts[{!has_action(entry), info.code, info.description}];
    if (lists_creations && S_ISREG(entry.file_type) &&
        info.code == describe_action(EntryChange::kCreate).code)
      empty_files += fmt::format("  {}\n", escape_name(entry.path));
  }
  std::string text =
      counts.empty() ? "" : "Names of the backup that the repair lacks (--format json lists them):\n";
  for (const auto& [key, count] : counts)
    text += fmt::format("  {:>10}  {:<18}  {}\n", count, std::get<1>(key), std::get<2>(key));
  return empty_files.empty()
             ? text
             : text + "Recreated empty files, which a workflow may take for markers:\n" + empty_files;
}

std::string format_plan(const LostInodes& inodes) {
  const InodeList changes = list_inodes(inodes, has_change);
  return fmt::format("Of {} inodes with lost attributes, {} can be changed now.{}\n{}", inodes.size(),
                     changes.size(),
                     changes.empty() ? "" : " Those with the most files:", format_rows(changes));
}

std::string format_result(const LostInodes& inodes) {
  const InodeList closed = list_inodes(inodes, is_closed);
  const InodeList left_alone = list_inodes(inodes, is_left_alone);
  const size_t changed_count = list_inodes(inodes, has_change).size();
  std::string text;
  for (const LostInode* lost : list_inodes(inodes, [](const LostInode& other) {
         return has_change(other) && other.status.size < other.backup_size;
       })) {
    if (text.empty()) text = "Shorter than in the backup, so their ends may be lost (bytes now and then):\n";
    text +=
        fmt::format("  {:>10}  {:>18}  {}\n", lost->status.size, lost->backup_size, escape_name(lost->path));
  }
  text += fmt::format("Inodes changed: {}. Restored earlier: {}.\n", changed_count,
                      inodes.size() - changed_count - closed.size() - left_alone.size());
  if (!left_alone.empty())
    text += fmt::format("Left alone: {}\n{}", left_alone.size(), format_reasons(left_alone));
  if (closed.empty()) return text + "No inode with lost attributes is still closed.\n";
  return text +
         fmt::format("Still closed: {}\n{}Those with the most files:\n{}", closed.size(),
                     format_reasons(closed), format_rows(closed)) +
         "--dry-run lists them all as CSV. Fill in owner, group and mode, and give that file to --listing.\n"
         "Its hint is the likely uid:gid. In a shared project, choose a mode that admits the group.\n";
}

Json make_result_json(const LostInodes& inodes, const LostEntries& entries) {
  return {{"lost_inode_count", inodes.size()},
          {"changes", make_list_json(list_inodes(inodes, has_change))},
          {"closed", make_list_json(list_inodes(inodes, is_closed))},
          {"left_alone", make_list_json(list_inodes(inodes, is_left_alone))},
          {"entries", make_entries_json(entries)}};
}

void print_log(const ChangeLog& log) {
  log.for_each_record([](uint64_t inode, std::optional<ChangeRecord> record) {
    Json document = {{"inode", report::format_inode(inode)}, {"outcome", "damaged"}};
    if (record) {
      document.update({{"outcome", record->outcome == ChangeRecord::kApplied   ? "applied"
                                   : record->outcome == ChangeRecord::kSkipped ? "skipped"
                                                                               : "pending"},
                       {"path", escape_name(record->path)},
                       {"time", format_time(record->time_ns)},
                       {"source", record->source},
                       {"detail", record->detail},
                       {"prior", make_attributes_json(record->prior)},
                       {"planned", make_attributes_json(record->planned)}});
    }
    if (record && record->entry) {
      const EntryChange& entry = *record->entry;
      document["action"] = describe_action(entry.kind).code;
      document.erase("prior");
      if (entry.kind != EntryChange::kCreate) document.erase("planned");
      if (entry.kind == EntryChange::kMove) document["previous_path"] = escape_name(entry.lost_found_path);
      if (entry.created_inode != 0) document["created_inode"] = report::format_inode(entry.created_inode);
    }
    fmt::print("{}\n", document.dump());
  });
}

}  // namespace nsrebuild::restore

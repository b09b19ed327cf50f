#include "report/audit_json.h"

#include <dirent.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "report/audit_log.h"

namespace nsrebuild::report {
namespace {

using Json = nlohmann::ordered_json;

std::string format_source_object(const evidence::Claim& claim) {
  switch (claim.source) {
    case evidence::Source::kJournal:
      return claim.source_object == evidence::kEarlierJobRank ? "earlier job"
                                                              : fmt::format("rank {}", claim.source_object);
    case evidence::Source::kDentry:
      return cephfs::format_object_name(claim.parent, claim.source_object);
    case evidence::Source::kOwnBacktrace:
      return fmt::format("pool {}", claim.source_object);
    default:
      return cephfs::format_object_name(claim.source_object, 0);
  }
}

Json make_claim_json(const evidence::Claim& claim) {
  return {{"parent", format_inode(claim.parent)},
          {"name", escape_name(claim.name)},
          {"version", claim.version},
          {"source", evidence::get_source_name(claim.source)},
          {"source_object", format_source_object(claim)}};
}

Json make_readers_json(const rules::PathReaders& readers) {
  Json document = Json::object();
  if (readers.uid) document["uid"] = *readers.uid;
  if (readers.gid) document["gid"] = *readers.gid;
  if (readers.is_public) document["is_public"] = true;
  return document;
}

Json make_restricted_paths_json(const std::vector<rules::RestrictedPath>& paths) {
  Json array = Json::array();
  for (const auto& [path, readers] : paths)
    array.push_back({{"path", escape_name(path)}, {"readers", make_readers_json(readers)}});
  return array;
}

}  // namespace

Json make_time_json(uint32_t seconds) { return seconds == 0 ? Json() : Json(seconds); }

Json make_lost_changes_json(const rules::LostChanges& changes) {
  return {{"ranks", changes.ranks},
          {"start_time", make_time_json(changes.start_seconds)},
          {"end_time", make_time_json(changes.end_seconds)},
          {"is_partial", changes.is_partial},
          {"intact_subtrees", make_restricted_paths_json(changes.intact_subtrees)}};
}

Json make_record_json(const rules::AuditRecord& record) {
  Json document = {{"code", audit::get_finding_info(record.finding).code},
                   {"inode", format_inode(record.inode)}};
  if (record.inode != 0) document["type"] = get_type_name(record.file_type);
  if (record.file_type == DT_REG) document["size"] = record.size;
  if (!record.path.empty()) document["path"] = escape_name(record.path);
  if (!record.previous_path.empty()) document["previous_path"] = escape_name(record.previous_path);
  if (!record.link_paths.empty()) document["link_paths"] = make_restricted_paths_json(record.link_paths);
  if (!record.detail.empty()) document["detail"] = record.detail;
  if (record.lost_bytes > 0) document["lost_bytes"] = record.lost_bytes;
  if (record.likely_ownership) document["likely_ownership"] = format_ownership(*record.likely_ownership);
  if (record.is_replay) document["is_replay"] = true;
  if (record.readers != rules::PathReaders{}) document["readers"] = make_readers_json(record.readers);
  if (record.previous_readers != rules::PathReaders{})
    document["previous_readers"] = make_readers_json(record.previous_readers);
  if (record.readers_version != 0) document["readers_version"] = record.readers_version;
  if (record.change_seconds != 0) document["change_time"] = record.change_seconds;
  if (const auto& location = record.data_location) {
    document["pool"] = location->pool;
    if (!location->rados_namespace.empty())
      document["rados_namespace"] = escape_name(location->rados_namespace);
  }
  if (record.lost_changes) document["lost_changes"] = make_lost_changes_json(*record.lost_changes);
  if (record.claims.empty() && !record.winner) return document;
  Json& claims = document["claims"] = Json::array();
  for (const evidence::Claim& claim : record.claims) claims.push_back(make_claim_json(claim));
  document["winner"] = record.winner ? make_claim_json(*record.winner) : Json();
  if (record.other_inode != 0) document["winner_inode"] = format_inode(record.other_inode);
  document["rule"] = evidence::get_rule_name(record.rule);
  return document;
}

}  // namespace nsrebuild::report

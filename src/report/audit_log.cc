#include "report/audit_log.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <dirent.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/path.h"
#include "base/text.h"

namespace nsrebuild::report {
namespace {

using Json = nlohmann::ordered_json;

bool matches_filter(const merge::AuditRecord& record, const AuditFilter& filter) {
  return (filter.findings.empty() || filter.findings.contains(record.finding)) &&
         (!filter.path || is_within_subtree(record.path, *filter.path) ||
          is_within_subtree(record.previous_path, *filter.path));
}

std::string format_source_object(const merge::Claim& claim) {
  switch (claim.source) {
    case merge::Source::kJournal:
      return claim.source_object == merge::kEarlierJobRank ? "earlier job"
                                                           : fmt::format("rank {}", claim.source_object);
    case merge::Source::kDentry:
      return cephfs::format_object_name(claim.parent, claim.source_object);
    case merge::Source::kOwnBacktrace:
      return fmt::format("pool {}", claim.source_object);
    default:
      return cephfs::format_object_name(claim.source_object, 0);
  }
}

Json make_claim_json(const merge::Claim& claim) {
  return {{"parent", format_inode(claim.parent)},
          {"name", escape_name(claim.name)},
          {"version", claim.version},
          {"source", merge::get_source_name(claim.source)},
          {"source_object", format_source_object(claim)}};
}

}  // namespace

void for_each_audit_record(engine::DatasetReader& plan, const AuditFilter& filter,
                           const std::function<void(const merge::AuditRecord&)>& consume) {
  engine::KeyRange range;
  if (filter.inode) range = {merge::get_inode_key(*filter.inode), merge::get_inode_key(*filter.inode)};
  for (auto cursor = plan.open_cursor(merge::kAuditDataset, range); cursor->is_valid(); cursor->advance()) {
    const auto record = deserialize<merge::AuditRecord>(cursor->get_payload());
    if (matches_filter(record, filter)) consume(record);
  }
}

Json make_record_json(const merge::AuditRecord& record) {
  Json document = {{"code", audit::get_finding_info(record.finding).code},
                   {"inode", format_inode(record.inode)}};
  if (record.inode != 0) document["type"] = get_type_name(record.file_type);
  if (record.file_type == DT_REG) document["size"] = record.size;
  if (!record.path.empty()) document["path"] = escape_name(record.path);
  if (!record.previous_path.empty()) document["previous_path"] = escape_name(record.previous_path);
  if (!record.detail.empty()) document["detail"] = record.detail;
  if (record.lost_bytes > 0) document["lost_bytes"] = record.lost_bytes;
  if (record.likely_ownership) document["likely_ownership"] = format_ownership(*record.likely_ownership);
  if (record.claims.empty() && !record.winner) return document;
  Json& claims = document["claims"] = Json::array();
  for (const merge::Claim& claim : record.claims) claims.push_back(make_claim_json(claim));
  document["winner"] = record.winner ? make_claim_json(*record.winner) : Json();
  if (record.other_inode != 0) document["winner_inode"] = format_inode(record.other_inode);
  document["rule"] = merge::get_rule_name(record.rule);
  return document;
}

std::string format_inode(cephfs::InodeNumber inode) { return fmt::format("{:#x}", inode); }

std::optional<cephfs::InodeNumber> parse_inode(std::string_view text) {
  const absl::string_view digits(text.data(), text.size());
  cephfs::InodeNumber inode = 0;
  // Only the regular inodes of rank 255 have as many hex digits as any regular inode has decimal digits.
  const bool is_hex = absl::SimpleHexAtoi(digits, &inode) &&
                      (absl::StartsWithIgnoreCase(digits, "0x") || cephfs::is_regular_inode(inode));
  cephfs::InodeNumber decimal = 0;
  const bool is_decimal = absl::SimpleAtoi(digits, &decimal);
  if (is_decimal && (!is_hex || cephfs::is_regular_inode(decimal))) return decimal;
  return is_hex ? std::optional(inode) : std::nullopt;
}

std::string_view get_type_name(uint8_t file_type) {
  switch (file_type) {
    case DT_DIR:
      return "directory";
    case DT_REG:
      return "file";
    case DT_LNK:
      return "symlink";
    default:
      return "special";
  }
}

std::string format_ownership(const merge::Ownership& ownership) {
  return fmt::format("{}:{} {:04o}", ownership.uid, ownership.gid, ownership.permissions);
}

}  // namespace nsrebuild::report

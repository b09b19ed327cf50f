#include "planner/directory_row.h"

#include <absl/algorithm/container.h>

#include "rules/attributes.h"
#include "rules/resolve.h"

namespace nsrebuild::planner {
namespace {

DirectoryRow::State get_row_state(const rules::Resolution& resolution) {
  if (!resolution.is_directory()) return DirectoryRow::kAbsent;
  if (resolution.presence == rules::Presence::kReferenced) return DirectoryRow::kReferenced;
  if (resolution.is_retained_stray()) return DirectoryRow::kRetainedStray;
  return resolution.presence == rules::Presence::kJournalOnly ? DirectoryRow::kJournalOnly
                                                              : DirectoryRow::kLive;
}

// Whether some backtrace may give the directory another link, or a later version, than `link`.
bool is_disputed(const evidence::InodeEvidence& evidence, const evidence::Claim& link) {
  return evidence.reuse || absl::c_any_of(evidence.claims, [&](const evidence::Claim& claim) {
           return claim.parent != link.parent || claim.name != link.name || claim.version > link.version;
         });
}

// Sets the hint of `row`. Returns the first ancestor whose link it lacks.
InodeNumber copy_hint(const evidence::InodeEvidence& evidence, int64_t metadata_pool, DirectoryRow& row) {
  InodeNumber ancestor = row.link.parent;
  const evidence::OwnBacktrace* backtrace =
      rules::find_newest_backtrace(evidence, [&](const evidence::OwnBacktrace& candidate) {
        return candidate.object_pool == metadata_pool && candidate.parent == ancestor;
      });
  if (backtrace == nullptr || evidence.reuse) return ancestor;
  std::string_view rest = backtrace->upper_links;
  while (!rest.empty() && cephfs::is_regular_inode(ancestor))
    ancestor = evidence::consume_link(rest, ancestor).parent;
  row.hint = backtrace->upper_links.substr(0, backtrace->upper_links.size() - rest.size());
  row.has_hint = !row.hint.empty();
  return ancestor;
}

bool is_regular(const DirectoryRow& row) {
  return row.state == DirectoryRow::kLive && row.link.parent != 0 && !row.may_close_cycle &&
         !row.has_lost_attributes && !row.has_name_encoding && !row.is_encrypted && row.layout.pool < 0;
}

}  // namespace

std::vector<uint64_t> list_inode_keys(std::span<const InodeNumber> inodes) {
  std::vector<uint64_t> keys;
  absl::c_transform(inodes, std::back_inserter(keys), evidence::get_inode_key);
  absl::c_sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

DirectoryRow make_directory_row(const rules::Resolution& resolution) {
  DirectoryRow row{.state = get_row_state(resolution)};
  if (resolution.is_directory() && !resolution.lost_reason) row.link = *resolution.location;
  row.absence_proof = resolution.absence_proof;
  row.is_deleted = resolution.lost_reason == audit::Finding::kDeleted;
  if (resolution.summary && resolution.summary->directory) {
    row.ownership = resolution.summary->directory->ownership;
    row.has_name_encoding = (resolution.summary->flags & evidence::InodeSummary::kNameEncoding) != 0;
    row.is_encrypted = (resolution.summary->flags & evidence::InodeSummary::kEncrypted) != 0;
    row.first = resolution.summary->first;
  } else {
    row.has_lost_attributes = true;
  }
  if (resolution.is_directory()) row.layout = rules::get_directory_layout(resolution);
  for (const evidence::FragmentSummary& fragment : resolution.directory.fragments) {
    if (!row.ownership) row.ownership = fragment.common_owner;
    row.has_mixed_owners |= fragment.common_owner && fragment.common_owner->uid != row.ownership->uid;
    if (!row.has_lost_attributes) continue;
    row.has_name_encoding |= fragment.has_alternate_names || fragment.has_encrypted_files;
    row.is_encrypted |= fragment.has_encrypted_files;
  }
  return row;
}

DirectoryRow emit_resolved_row(const evidence::InodeEvidence& evidence, const rules::Resolution& resolution,
                               int64_t metadata_pool, engine::TaskContext& context) {
  const uint64_t key = evidence::get_inode_key(resolution.inode);
  DirectoryRow row = make_directory_row(resolution);
  const bool is_hint_complete = !cephfs::is_regular_inode(copy_hint(evidence, metadata_pool, row)) &&
                                cephfs::is_regular_inode(resolution.inode);
  row.may_close_cycle =
      is_disputed(evidence, row.link) || (!is_hint_complete && row.link.parent >= resolution.inode);
  if (is_regular(row) || row.has_hint) context.get_output(kDirectoryRowsDataset).append_record(key, row);
  row.hint.clear();
  if (!is_regular(row)) context.get_output(kIrregularRowsDataset).append_record(key, row);
  return row;
}

DirectoryRow read_directory_row(engine::GroupReader<DirectoryRow>& irregular_rows, uint64_t key,
                                const rules::Resolution& resolution) {
  if (std::optional<DirectoryRow> row = irregular_rows.read_last(key)) return std::move(*row);
  return resolution.is_directory() ? make_directory_row(resolution) : DirectoryRow{};
}

}  // namespace nsrebuild::planner

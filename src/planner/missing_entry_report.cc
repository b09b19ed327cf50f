#include "planner/missing_entry_report.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "planner/path_readers.h"

namespace nsrebuild::planner {
namespace {

// The number of ancestors of a bucket of lost+found, the root included.
constexpr size_t kBucketDepth = 3;

// The buckets in a bucket take the numbers that follow its own, which no other inode can have.
bool is_nested_bucket(const Ancestor& directory) {
  const evidence::Claim& link = directory.row->link;
  return directory.inode - link.parent <= kBucketsPerDirectory + 1 &&
         link.name == fmt::format("{:x}", directory.inode);
}

// The buckets of a replaced job, and their parents, count entries that this job puts into its own buckets.
// `chain` ends with the root.
bool is_lost_found_structure(std::span<const Ancestor> chain) {
  const size_t depth = chain.size() - 1;
  if (depth == 0 || chain.front().row->ownership.value_or(evidence::Ownership{}).uid != 0 ||
      !absl::c_all_of(chain.first(depth - std::min(depth, kBucketDepth)), is_nested_bucket))
    return false;
  const std::string& top_name = chain[depth - 1].row->link.name;
  return (top_name == "lost+found" || top_name.starts_with("lost+found.")) &&
         (depth == 1 || audit::parse_finding_code(chain[depth - 2].row->link.name));
}

// Returns the finding for which the first directory of `chain` or an ancestor is in lost+found.
std::optional<Finding> find_lost_reason(std::span<const Ancestor> chain, std::string_view path) {
  if (!path.starts_with("/lost+found") || chain.size() <= kBucketDepth) return std::nullopt;
  return audit::parse_finding_code(chain[chain.size() - kBucketDepth].row->link.name);
}

uint64_t read_earlier_uncertain_count(InodeNumber directory, engine::TaskContext& context) {
  uint64_t count = 0;
  const uint64_t key = get_inode_key(directory);
  for (auto cursor = context.open_cursor(kUncertainEntriesDataset, {key, key}); cursor->is_valid();
       cursor->advance())
    count = std::max(count, cursor->get_record());
  return count;
}

}  // namespace

uint64_t parse_entry_count(const rules::AuditRecord& record) {
  return std::strtoull(record.detail.c_str(), nullptr, 10);
}

void emit_entry_deficit(const rules::MissingEntries& missing, std::span<const Ancestor> chain,
                        const Ancestry& ancestry, engine::TaskContext& context, Emitter& emitter) {
  if (missing.entry_count + missing.uncounted_entry_count == 0 && !missing.is_count_lost) return;
  if (chain.back().inode != cephfs::kRootInode) return;
  EntryDeficit deficit{format_path(chain, ""), missing,
                       find_directory_readers(ancestry, chain.front().inode)};
  const std::optional<Finding> lost_reason = find_lost_reason(chain, deficit.path);
  if (is_lost_found_structure(chain) || chain.front().row->is_deleted || lost_reason == Finding::kDeleted ||
      lost_reason == Finding::kLeaked) {
    return;
  }
  // Only a lost journal entry can hide a rename.
  if (!emitter.get_settings().incomplete_journal_ranks.empty())
    context.add_counter(kUncountedEntryCounter, missing.uncounted_entry_count);
  deficit.missing.may_be_deleted |= lost_reason == Finding::kUnlinked;
  if (missing.entry_count > 0 || missing.is_count_lost)
    emitter.emit_record(kTotalsDataset, chain.front().inode, TotalsRecord{std::move(deficit)});
}

void report_entry_deficit(InodeNumber directory, const EntryDeficit& deficit, engine::TaskContext& context,
                          Emitter& emitter, LossCounter& losses) {
  const auto& [path, missing, readers] = deficit;
  if (missing.is_count_lost) losses.add_loss(plan::LossKind::kUncounted, path, {1});
  if (missing.entry_count == 0) return;
  const bool is_shown =
      rules::shows_missing_entries(missing, emitter.get_parameters().uncounted_entry_count) &&
      missing.entry_count > read_earlier_uncertain_count(directory, context);
  const Finding finding = is_shown ? Finding::kEntriesMissing : Finding::kEntriesUncertain;
  losses.add_loss(is_shown ? plan::LossKind::kMissing : plan::LossKind::kUncertainEntries, path,
                  {missing.entry_count, missing.bytes});
  emitter.emit_audit_record(
      {.finding = finding,
       .inode = directory,
       .file_type = DT_DIR,
       .path = path,
       .detail = fmt::format("{} entries {}, {} of them directories", missing.entry_count,
                             is_shown ? "missing" : "moved, deleted or missing",
                             missing.entry_count - missing.file_count),
       .readers = readers});
  append_project_summary({.name = get_project_name(path, true),
                          .finding_counts = {{finding, 1}},
                          .missing_entry_count = is_shown ? missing.entry_count : 0},
                         context);
}

}  // namespace nsrebuild::planner

#include "planner/journal_traces.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "engine/groups.h"
#include "planner/dirfrag_reader.h"
#include "planner/replay_check.h"
#include "planner/stages.h"
#include "scan/journal_coverage.h"

namespace nsrebuild::planner {
namespace {

// Key: get_birth_key(). Each task writes only its first records of a rank, which include the first of all.
constexpr Dataset<InodeNumber> kStoredBirthsDataset{"stored_births"};
constexpr size_t kMaxBirthCount = 64;
// The mtimes of the files without a backtrace. A stage has no minima, so the oldest one is complemented.
constexpr std::string_view kFirstWriteMaximum = "first_nameless_write/";
constexpr std::string_view kLastWriteMaximum = "last_nameless_write/";

uint64_t get_birth_key(cephfs::Rank rank, uint32_t seconds) { return uint64_t{rank} << 32 | ~seconds; }

std::string format_maximum_name(std::string_view prefix, cephfs::Rank rank) {
  return fmt::format("{}{}", prefix, rank);
}

}  // namespace

void JournalTraceRecorder::record_resolution(const rules::Resolution& resolution) {
  const auto is_incomplete = [&](cephfs::Rank rank) {
    return absl::c_linear_search(settings_.incomplete_journal_ranks, rank);
  };
  if (settings_.incomplete_journal_ranks.empty() || !cephfs::is_regular_inode(resolution.inode)) return;
  const cephfs::Rank rank = cephfs::get_inode_rank(resolution.inode);
  if (const uint32_t seconds = evidence::make_time(resolution.file.mtime_ns).seconds;
      resolution.lost_reason == Finding::kNoBacktrace && seconds != 0 && is_incomplete(rank)) {
    context_.raise_maximum(format_maximum_name(kFirstWriteMaximum, rank), UINT32_MAX - seconds);
    context_.raise_maximum(format_maximum_name(kLastWriteMaximum, rank), seconds);
  }
  if (!resolution.is_directory() || !resolution.summary) return;
  if (resolution.backtrace.status == rules::BacktraceState::kReadable && is_incomplete(rank)) {
    auto& births = births_[rank];
    births.emplace(get_birth_key(rank, resolution.summary->birth_seconds), serialize(resolution.inode));
    if (births.size() > kMaxBirthCount) births.erase(std::prev(births.end()));
  }
  if ((resolution.summary->flags & evidence::InodeSummary::kExportPinned) == 0) return;
  const auto pin = static_cast<cephfs::Rank>(
      read_dentry_source(context_.get_store(), settings_.metadata_pool, resolution.inode, resolution.source)
          .store.inode.export_pin);
  if (is_incomplete(pin))
    context_.get_output(kExportPinsDataset).append_record(get_inode_key(resolution.inode), pin);
}

void JournalTraceRecorder::flush_births() {
  for (const auto& [rank, births] : std::exchange(births_, {})) {
    for (const auto& [key, payload] : births)
      context_.get_output(kStoredBirthsDataset).append_record(key, deserialize<InodeNumber>(payload));
  }
}

std::vector<DirectoryBirth> list_stored_births(engine::Coordinator& runner, cephfs::Rank rank,
                                               int64_t metadata_pool) {
  std::vector<DirectoryBirth> births;
  std::vector<store::ReadRequest> requests;
  for (auto cursor = runner.open_cursor(kStoredBirthsDataset,
                                        {get_birth_key(rank, UINT32_MAX), get_birth_key(rank, 0)});
       cursor->is_valid() && births.size() < kMaxBirthCount; cursor->advance()) {
    births.push_back({cursor->get_record(), ~static_cast<uint32_t>(cursor->get_key())});
    requests.push_back({.object = get_dirfrag_object(metadata_pool, {births.back().inode})});
  }
  const std::vector<store::ReadResult> results = runner.get_store().read_batch(requests);
  std::vector<DirectoryBirth> plausible_births;
  for (size_t index = 0; index < births.size(); ++index) {
    if (births[index].seconds <= evidence::make_time(results[index].mtime_ns).seconds)
      plausible_births.push_back(births[index]);
  }
  return plausible_births;
}

std::vector<plan::DamagedJournal> date_damaged_journals(engine::DatasetReader& reader,
                                                        const engine::StageResult& resolved,
                                                        const std::vector<evidence::JournalReport>& reports) {
  std::vector<plan::DamagedJournal> journals;
  for (const evidence::JournalReport& report : reports) {
    if (report.is_purge_queue || (!report.is_header_lost && report.lost_ranges.empty() &&
                                  !is_older_journal_copy(resolved, report.rank)))
      continue;
    const auto get_seconds = [&](std::string_view prefix) {
      return static_cast<uint32_t>(get_count(resolved.maxima, format_maximum_name(prefix, report.rank)));
    };
    plan::DamagedJournal& journal = journals.emplace_back(plan::DamagedJournal{.rank = report.rank});
    journal.start_seconds = engine::GroupReader(reader, scan::kJournalCoverageDataset, {})
                                .read_last(report.rank)
                                .value_or(scan::JournalCoverage{})
                                .complete_seconds;
    journal.last_write_seconds = get_seconds(kLastWriteMaximum);
    if (journal.last_write_seconds == 0) continue;
    journal.first_write_seconds = UINT32_MAX - get_seconds(kFirstWriteMaximum);
  }
  std::ranges::sort(journals, {}, &plan::DamagedJournal::rank);
  return journals;
}

}  // namespace nsrebuild::planner

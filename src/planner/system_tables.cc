#include "planner/system_tables.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cephfs/inode_table.h"
#include "engine/groups.h"
#include "planner/replay_check.h"
#include "planner/stages.h"
#include "scan/journal_diagnosis.h"

namespace nsrebuild::planner {
namespace {

constexpr uint64_t kNewDirectoryInodeCount = uint64_t{1} << 20;
constexpr uint64_t kMountInodeCount = uint64_t{1} << 28;
// Clients may still hold numbers that a lost journal had preallocated. Ceph's journal reset skips as many.
constexpr uint64_t kSkippedInodeCount = 10'000'000;

using InodeTables = std::map<cephfs::Rank, cephfs::InodeTable>;

void check_journal(const evidence::JournalReport& report, engine::DatasetReader& reader,
                   std::vector<rules::FindingNote>& findings) {
  scan::JournalDiagnosis diagnosis;
  if (!report.is_purge_queue) {
    diagnosis = engine::GroupReader(reader, scan::kJournalDiagnosesDataset, {})
                    .read_last(report.rank)
                    .value_or(diagnosis);
  }
  if (const auto& range = diagnosis.torn_range) {
    findings.push_back(
        {Finding::kJournalTorn, fmt::format("rank {}: the entry at bytes {:#x}-{:#x} is incomplete",
                                            report.rank, range->first, range->second)});
  }
  if (!report.is_header_lost && report.lost_ranges.empty()) return;
  std::string detail = fmt::format("rank {}: {} entries salvaged", report.rank, report.entry_count);
  if (diagnosis.foreign_rank) detail += fmt::format(", entries of rank {} ignored", *diagnosis.foreign_rank);
  if (report.is_header_lost) detail += ", header lost";
  for (const auto& [begin, end] : report.lost_ranges)
    detail += fmt::format(", bytes {:#x}-{:#x} lost", begin, end);
  findings.push_back(
      {report.is_purge_queue ? Finding::kPurgeQueueDamaged : Finding::kJournalDamaged, detail});
}

uint64_t count_free_inodes(const cephfs::InodeTable& table) {
  uint64_t free_count = 0;
  for (const cephfs::InodeRange range : table.free_ranges) free_count += range.length;
  return free_count;
}

// A stored free list is kept, since it also excludes inodes that were allocated and left no evidence.
cephfs::InodeTable load_inode_table(const evidence::InodeTableReport& report, InodeNumber free_inode_in_use,
                                    std::vector<rules::FindingNote>& findings) {
  const cephfs::InodeRange rank_range = cephfs::get_rank_inode_range(report.rank);
  cephfs::InodeTable table;
  for (const auto& [start, length] : report.free_ranges) table.free_ranges.push_back({start, length});
  const bool is_usable = report.is_readable && count_free_inodes(table) >= 4 * kMountInodeCount &&
                         table.free_ranges.front().start >= rank_range.start &&
                         table.free_ranges.back().start + table.free_ranges.back().length <=
                             rank_range.start + rank_range.length;
  if (!is_usable) {
    findings.push_back({Finding::kInodeTable, fmt::format("rank {}: unreadable", report.rank)});
    return cephfs::make_inode_table(report.rank);
  }
  if (free_inode_in_use != 0) {
    findings.push_back({Finding::kInodeTable, fmt::format("rank {}: inode {:#x} is listed as free",
                                                          report.rank, free_inode_in_use)});
  }
  return table;
}

// Whole blocks are marked, which costs few of a rank's 2^40 numbers and keeps the free lists short.
void mark_used_blocks(engine::DatasetReader& reader, InodeTables& tables) {
  for (auto cursor = reader.open_cursor(kUsedInodeBlocksDataset, {}); cursor->is_valid();
       cursor->seek_forward(cursor->get_key() + 1)) {
    const cephfs::InodeRange block{cursor->get_key() << kInodeBlockBits, uint64_t{1} << kInodeBlockBits};
    if (const auto table = tables.find(cephfs::get_inode_rank(block.start)); table != tables.end())
      table->second.mark_used(block);
  }
}

// Reserves fewer than `count` numbers if no free range is that long: a client can create objects with any
// numbers.
cephfs::InodeRange reserve_inodes(cephfs::InodeTable& table, uint64_t count) {
  const auto range =
      absl::c_max_element(table.free_ranges, [&](cephfs::InodeRange left, cephfs::InodeRange right) {
        return std::min(left.length, count) < std::min(right.length, count);
      });
  if (range == table.free_ranges.end()) throw Error("an inode table has no free number", ExitCode::kRefused);
  const cephfs::InodeRange reserved{range->start, std::min(range->length, count)};
  table.mark_used(reserved);
  return reserved;
}

}  // namespace

void plan_system_tables(engine::DatasetReader& reader, const engine::StageResult& resolved,
                        plan::PlanSummary& summary, StageParameters& parameters) {
  std::vector<rules::FindingNote>& findings = parameters.system_findings;
  InodeTables tables;
  engine::GroupReader(reader, evidence::kSystemEvidenceDataset, {})
      .read_group(0, [&](evidence::SystemEvidence&& record) {
        if (const auto* journal = std::get_if<evidence::JournalReport>(&record)) {
          check_journal(*journal, reader, findings);
          summary.journals.push_back(*journal);
        } else if (const auto* table = std::get_if<evidence::InodeTableReport>(&record)) {
          tables[table->rank] =
              load_inode_table(*table, get_free_inode_in_use(resolved, table->rank), findings);
        }
      });

  cephfs::InodeTable& first_table = tables.try_emplace(0, cephfs::make_inode_table(0)).first->second;
  // A rank that has lost all of its own objects is known from its inodes. A number beyond a rank without any
  // is corrupt, and the next job would take a table for proof of its rank.
  for (cephfs::Rank rank = tables.rbegin()->first + 1;
       get_count(resolved.maxima, get_highest_inode_maximum(rank)) > 0; ++rank)
    tables.emplace(rank, cephfs::make_inode_table(rank));
  mark_used_blocks(reader, tables);
  parameters.new_directory_inodes = reserve_inodes(first_table, kNewDirectoryInodeCount);
  summary.mount_inodes = reserve_inodes(first_table, kMountInodeCount);
  for (auto& [rank, table] : tables) {
    reserve_inodes(table, kSkippedInodeCount);
    summary.free_inodes[rank] = std::move(table.free_ranges);
  }
}

}  // namespace nsrebuild::planner

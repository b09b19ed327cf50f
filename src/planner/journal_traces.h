// Collects what the inodes tell about the subtrees and the time span of a damaged journal.
#pragma once

#include <set>

#include "engine/job.h"
#include "engine/stage.h"
#include "evidence/settings.h"
#include "plan/plan.h"
#include "rules/resolution.h"

namespace nsrebuild::planner {

// Key: a directory that is pinned to a rank with an incomplete journal. That rank.
constexpr Dataset<cephfs::Rank> kExportPinsDataset{"export_pins"};

class JournalTraceRecorder {
 public:
  JournalTraceRecorder(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  void record_resolution(const rules::Resolution& resolution);
  // Call it before each checkpoint.
  void flush_births();

 private:
  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  // By rank, the keys and the payloads of its first records for kStoredBirthsDataset.
  std::map<cephfs::Rank, std::set<std::pair<uint64_t, std::string>>> births_;
};

struct DirectoryBirth {
  cephfs::InodeNumber inode = 0;
  uint32_t seconds = 0;
};
// Returns the newest directories that have a backtrace and a number of `rank`, newest first. An MDS writes
// that backtrace when it trims the creation's segment. Omits those with a btime after that write.
std::vector<DirectoryBirth> list_stored_births(engine::Coordinator& runner, cephfs::Rank rank,
                                               int64_t metadata_pool);

// Returns each rank that has kJournalDamaged, ascending, without nameless_file_count. Its start_seconds is
// that of the journal's first gap, or 0. `resolved` is the
// result of the stage that has run the recorders.
std::vector<plan::DamagedJournal> date_damaged_journals(engine::DatasetReader& reader,
                                                        const engine::StageResult& resolved,
                                                        const std::vector<evidence::JournalReport>& reports);

}  // namespace nsrebuild::planner

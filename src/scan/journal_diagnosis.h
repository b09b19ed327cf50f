// What the scan has found out about a journal besides its evidence::JournalReport. That struct is part of the
// stored plan summary, so it cannot gain fields.
#pragma once

#include <optional>
#include <string_view>
#include <utility>

#include "base/dataset.h"
#include "base/serialize.h"
#include "cephfs/types.h"

namespace nsrebuild::scan {

struct JournalDiagnosis {
  // Only the header excludes the entries that a reset has discarded.
  bool may_have_discarded_entries = false;
  // The stream offsets of a torn last entry, if the journal has no other damage. The report omits them.
  std::optional<std::pair<uint64_t, uint64_t>> torn_range;
  std::optional<cephfs::Rank> foreign_rank;  // See LogReader::read_events.
  bool has_reset_leftovers = false;          // See LogReader::has_reset_leftovers.
  static constexpr size_t kRequiredFieldCount = 3;
  NSREBUILD_FIELDS(may_have_discarded_entries, torn_range, foreign_rank, has_reset_leftovers)
};
// Key: the rank.
constexpr Dataset<JournalDiagnosis> kJournalDiagnosesDataset{"journal_diagnoses"};

// Key: the rank. A result of LogReader::find_reverted_end, which a job stores for its successors.
constexpr Dataset<uint64_t> kRevertedJournalsDataset{"reverted_journals"};

}  // namespace nsrebuild::scan

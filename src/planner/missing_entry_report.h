// Reports the entries that damaged directories counted and that no evidence names.
#pragma once

#include <span>

#include "planner/emitter.h"
#include "planner/losses.h"

namespace nsrebuild::planner {

// Further buckets of lost+found go one level down. The margin is for the buckets of other recoveries.
constexpr size_t kBucketsPerDirectory = 1000;

// The sum of rules::MissingEntries::uncounted_entry_count.
constexpr std::string_view kUncountedEntryCounter = "uncounted_entries";

// By directory, the entry count of a replaced job's finding kEntriesUncertain.
constexpr Dataset<uint64_t> kUncertainEntriesDataset{"earlier_uncertain_entries"};

// `record` has the finding kEntriesMissing or kEntriesUncertain. Only the start of its detail has the count.
uint64_t parse_entry_count(const rules::AuditRecord& record);

// For trace_paths: emits the EntryDeficit of the first directory of `chain`, unless that was deleted.
void emit_entry_deficit(const rules::MissingEntries& missing, std::span<const Ancestor> chain,
                        const Ancestry& ancestry, engine::TaskContext& context, Emitter& emitter);

// For sum_statistics, when kUncountedEntryCounter is known: emits the findings and adds the losses.
// kUncertainEntriesDataset must be a side input.
void report_entry_deficit(InodeNumber directory, const EntryDeficit& deficit, engine::TaskContext& context,
                          Emitter& emitter, LossCounter& losses);

}  // namespace nsrebuild::planner

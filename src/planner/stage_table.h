// The stages of the planner, and the datasets that each reads. Their names are stored in jobs.
#pragma once

#include "check/dentry_values.h"
#include "check/snapshot_entries.h"
#include "planner/lost_objects.h"
#include "planner/missing_entry_report.h"
#include "planner/object_writers.h"
#include "planner/published_directories.h"
#include "planner/renumbering.h"
#include "planner/snapshots/snapshot_records.h"
#include "planner/stage_sequence.h"
#include "planner/stages/check_purged_files.h"
#include "planner/stages/check_snapshot_entries.h"
#include "planner/stages/classify_absent_objects.h"
#include "planner/unjournaled_changes.h"
#include "rules/files/file_data.h"
#include "scan/expired_purges.h"
#include "scan/journal_coverage.h"
#include "scan/journal_diagnosis.h"
#include "scan/replay_outcome.h"

namespace nsrebuild::planner {

// resolve_inodes has the system evidence as an input so that it runs even on empty pools. The evidence is
// also a side input, because SupersededLinkFinder reads that of other inodes.
const Stage kResolveInodes{
    "resolve-inodes",
    "resolve",
    resolve_inodes,
    {evidence::kEvidenceDataset, evidence::kSystemEvidenceDataset},
    {evidence::kEvidenceDataset, rules::kErasureCodedPoolsDataset, kObjectWritersDataset,
     scan::kJournalDiagnosesDataset, scan::kReplayOutcomesDataset, scan::kJournalCoverageDataset},
    {kLostObjectsDataset, scan::kExpiredPurgesDataset},
    1,
    true};
const Stage kRenumberInodes{"renumber-inodes",
                            "resolve",
                            renumber_inodes,
                            {kDisplacedInodesDataset},
                            {rules::kErasureCodedPoolsDataset, scan::kReplayOutcomesDataset},
                            {},
                            10};
const Stage kCheckObjects{"check-objects",
                          "resolve",
                          check_objects,
                          {kIncompleteFilesDataset},
                          {kDirectoryRowsDataset, scan::kJournalCoverageDataset},
                          {kResolutionsDataset, scan::kExpiredPurgesDataset, kLostObjectsDataset},
                          10};
const Stage kRequireParents{
    "require-parents", "resolve", require_parents, {kRequiredParentsDataset}, {kDirectoryRowsDataset}, {}, 2};
const Stage kVerifyClaims{.name = "verify-claims",
                          .progress_label = "resolve",
                          .function = verify_claims,
                          .inputs = {kUnverifiedClaimsDataset},
                          .side_inputs = {kDirectoryRowsDataset, kResolutionsDataset},
                          .record_cost_us = 10};
const Stage kResolveNameConflicts{
    "settle-names",
    "resolve",
    resolve_name_conflicts,
    {kNamesDataset},
    {kDirectoryRowsDataset, scan::kJournalCoverageDataset, scan::kJournalDiagnosesDataset},
    {kResolutionsDataset, kDirectoryRowsDataset, kPublishedDirectoriesDataset},
    10};
const Stage kResolveListedNames{
    .name = "settle-listed-names",
    .progress_label = "resolve",
    .function = resolve_listed_names,
    .inputs = {kListedNamesDataset},
    .side_inputs = {kDirectoryRowsDataset, scan::kJournalCoverageDataset, scan::kJournalDiagnosesDataset},
    .joined_inputs = {kResolutionsDataset, kDirectoryRowsDataset, kPublishedDirectoriesDataset},
    .record_cost_us = 10};
const Stage kResolveDeferredNames{
    "settle-deferred-names", "resolve", resolve_deferred_names, {kDeferredNamesDataset}, {}, {}, 2};
const Stage kCutCycles{
    "cut-cycles", "connect", cut_cycles, {kChildDepthsDataset}, {kDirectoryRowsDataset, kUpperRowsDataset},
    {},           1};
const Stage kListDisplacedFiles{.name = "list-displaced-files",
                                .progress_label = "connect",
                                .function = list_displaced_files,
                                .inputs = {kLinkDecisionsDataset},
                                .joined_inputs = {kResolutionsDataset, check::kDatalessFilesDataset},
                                .record_cost_us = 1};
const Stage kCheckPurgedFiles{.name = "check-purged-files",
                              .progress_label = "connect",
                              .function = check_purged_files,
                              .inputs = {check::kDatalessFilesDataset},
                              .side_inputs = {kDirectoryRowsDataset, scan::kJournalCoverageDataset},
                              .joined_inputs = {kResolutionsDataset, kLinkDecisionsDataset,
                                                kDisplacedFilesDataset, scan::kExpiredPurgesDataset},
                              .record_cost_us = 50};
const Stage kPlaceInodes{"place-inodes",
                         "connect",
                         place_inodes,
                         {kResolutionsDataset, kLinkDecisionsDataset},
                         {kDirectoryRowsDataset, kUpperRowsDataset, rules::kErasureCodedPoolsDataset,
                          scan::kJournalCoverageDataset, kResolutionsDataset},
                         {kReturnedNamesDataset, kUnjournaledNamesDataset},
                         2};
// The further side inputs of place_inodes if the filesystem has snapshots.
const std::vector<std::string_view> kRealmDatasets = {kRealmRecordsDataset, kDirectorySnapshotsDataset,
                                                      kJournaledRemovalsDataset};
const Stage kCheckSnapshots{
    "check-snapshots",
    "connect",
    check_snapshots,
    {kDirectorySnapshotsDataset, kSnapshotMarksDataset, evidence::kClonedSnapIdsDataset},
    {},
    {},
    1};
const Stage kFillLostFound{
    "fill-lost-found",
    "connect",
    fill_lost_found,
    {},
    {},
    {kLostInodesDataset, kEntryChangesDataset, kResolutionsDataset, kDirectoryRowsDataset},
    2};
const Stage kInferAttributes{
    .name = "infer-attributes",
    .progress_label = "connect",
    .function = infer_attributes,
    .inputs = {kRebuiltDirectoriesDataset},
    .side_inputs = {kDirectoryRowsDataset, kResolutionsDataset, kEntryChangesDataset},
    .record_cost_us = 2000};
const Stage kTracePaths{"trace-paths",
                        "connect",
                        trace_paths,
                        {kEntryChangesDataset, kPathRequestsDataset, kSpreadRequestsDataset},
                        {kDirectoryRowsDataset, kUpperRowsDataset},
                        {kResolutionsDataset, kDepartedEntriesDataset},
                        4};
const Stage kSumStatistics{"sum-statistics",
                           "connect",
                           sum_statistics,
                           {kTotalsDataset, kOtherPathsDataset},
                           {kUncertainEntriesDataset},
                           {kResolutionsDataset, kDirectoryRowsDataset},
                           3};
const Stage kRouteChanges{"route-changes",
                          "plan",
                          route_changes,
                          {kEntryChangesDataset},
                          {},
                          {kResolutionsDataset, kDirectoryRowsDataset},
                          3};
const Stage kBuildObjects{"build-objects", "plan", build_objects, {kObjectEditsDataset}, {}, {}, 30};
const Stage kCheckDentries{
    "check-dentries", "plan", check_dentry_counts, {kDentryBalancesDataset}, {}, {}, 1};
const Stage kCheckSnapshotEntries{
    .name = "check-snapshot-entries",
    .progress_label = "plan",
    .function = check_snapshot_entries,
    .inputs = {check::kDentryFactsDataset},
    .side_inputs = {check::kInodeFactsDataset, check::kRootOnlyRangesDataset, plan::kSnapshotsDataset},
    .record_cost_us = 2};
const Stage kReleaseChanges{.name = "release-changes",
                            .progress_label = "plan",
                            .function = release_checked_changes,
                            .inputs = {kUncheckedChangesDataset},
                            .joined_inputs = {check::kCorrectionsDataset},
                            .record_cost_us = 30};
const Stage kReportViolations{.name = "report-violations",
                              .progress_label = "plan",
                              .function = report_entry_violations,
                              .inputs = {check::kEntryViolationsDataset},
                              .side_inputs = {rules::kAuditDataset, kDirectoryRowsDataset},
                              .joined_inputs = {plan::kSnapshotsDataset},
                              .record_cost_us = 10};

}  // namespace nsrebuild::planner

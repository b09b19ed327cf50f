// The planner's stages, in the order in which build_plan runs them, with the datasets that connect them.
#pragma once

#include "engine/stage.h"
#include "planner/deleted_directories.h"
#include "planner/losses.h"
#include "planner/renumbering.h"
#include "planner/snapshots/snapshot_records.h"
#include "planner/stages.h"
#include "planner/stages/classify_absent_objects.h"

namespace nsrebuild::planner {

// The system evidence is an input so that the stage runs even on empty pools.
inline const engine::StageSpec kResolveInodes{
    .name = "resolve_inodes",
    .progress_label = "resolve",
    .inputs = {evidence::kEvidenceDataset, evidence::kSystemEvidenceDataset},
    .outputs = {kResolutionsDataset, kPendingInodesDataset, kDirectoryRowsDataset, kIrregularRowsDataset,
                kNamesDataset, kRequiredParentsDataset, kEntryChangesDataset, kPathRequestsDataset,
                kDisplacedInodesDataset, kIncompleteFilesDataset, kIncompleteDirectoriesDataset,
                kUsedInodeBlocksDataset, kRealmRecordsDataset, kDirectorySnapshotsDataset,
                kSnapshotMarksDataset},
    .has_bulk_input = true,
};

inline const engine::StageSpec kRenumberInodes{
    .name = "renumber_inodes",
    .progress_label = "resolve",
    .inputs = {kDisplacedInodesDataset},
    .outputs = {kResolutionsDataset, kPendingInodesDataset, kIrregularRowsDataset, kNamesDataset,
                kRequiredParentsDataset, kPathRequestsDataset, kIncompleteFilesDataset,
                kIncompleteDirectoriesDataset, kUsedInodeBlocksDataset, kRealmRecordsDataset,
                kDirectorySnapshotsDataset, kSnapshotMarksDataset},
    .record_cost_us = 10,
};

// Its one task gets the findings as its parameters.
inline const engine::StageSpec kReportSystemFindings{
    .name = "report_system_findings",
    .progress_label = "connect",
    .outputs = {rules::kAuditDataset},
};

inline const engine::StageSpec kClassifyAbsentObjects{
    .name = "classify_absent_objects",
    .progress_label = "resolve",
    .inputs = {kIncompleteFilesDataset},
    .outputs = {kLinkDecisionsDataset},
    .record_cost_us = 10,
};

inline const engine::StageSpec kRequireParents{
    .name = "require_parents",
    .progress_label = "resolve",
    .inputs = {kRequiredParentsDataset},
    .side_inputs = {kIrregularRowsDataset},
    .joined_inputs = {kIrregularRowsDataset},
    .outputs = {kLinkDecisionsDataset, kNamesDataset, kIrregularRowsDataset},
    .record_cost_us = 2,
};

inline const engine::StageSpec kResolveNameConflicts{
    .name = "resolve_name_conflicts",
    .progress_label = "resolve",
    .inputs = {kNamesDataset},
    .joined_inputs = {kResolutionsDataset, kIrregularRowsDataset},
    .outputs = {kLinkDecisionsDataset, kIrregularRowsDataset, kEntryChangesDataset, kPathRequestsDataset,
                kDepartedEntriesDataset, kDeferredNamesDataset, kJournaledRemovalsDataset},
    .record_cost_us = 10,
};

inline const engine::StageSpec kResolveDeferredNames{
    .name = "resolve_deferred_names",
    .progress_label = "resolve",
    .inputs = {kDeferredNamesDataset},
    .outputs = {kLinkDecisionsDataset, kIrregularRowsDataset},
    .record_cost_us = 2,
};

// AncestorJoins names these two, and their datasets of requests and gathered rows.
inline const engine::StageSpec kRequestAncestors{
    .name = "request_ancestors",
    .progress_label = "connect",
    .inputs = {kIrregularRowsDataset},
};

inline const engine::StageSpec kGatherAncestors{
    .name = "gather_ancestors",
    .progress_label = "connect",
    .joined_inputs = {kIrregularRowsDataset},
};

inline const engine::StageSpec kCutCycles{
    .name = "cut_cycles",
    .progress_label = "connect",
    .inputs = {kIrregularRowsDataset},
    .side_inputs = {kDirectoryRowsDataset, kIrregularRowsDataset},
    .outputs = {kLinkDecisionsDataset},
    .record_cost_us = 50,
};

// Without snapshots, it needs only the rows as side inputs, and those only if the journals are complete.
inline const engine::StageSpec kPlaceInodes{
    .name = "place_inodes",
    .progress_label = "connect",
    .inputs = {kPendingInodesDataset, kLinkDecisionsDataset},
    .side_inputs = {kDirectoryRowsDataset, kIrregularRowsDataset, kRealmRecordsDataset,
                    kDirectorySnapshotsDataset},
    .joined_inputs = {kResolutionsDataset, kJournaledRemovalsDataset},
    .outputs = {kEntryChangesDataset, kPathRequestsDataset, kSpreadRequestsDataset, kObjectEditsDataset,
                kLostInodesDataset, kIrregularRowsDataset, kRebuiltDirectoriesDataset, kDentryBalancesDataset,
                kSnapshotMarksDataset, plan::kSnapshotsDataset, rules::kAuditDataset},
    .record_cost_us = 10,
};

inline const engine::StageSpec kCheckSnapshots{
    .name = "check_snapshots",
    .progress_label = "connect",
    .inputs = {kDirectorySnapshotsDataset, kSnapshotMarksDataset, evidence::kClonedSnapIdsDataset},
    .outputs = {kPathRequestsDataset},
};

inline const engine::StageSpec kFillLostFound{
    .name = "fill_lost_found",
    .progress_label = "connect",
    .inputs = {kLostInodesDataset},
    .outputs = {kEntryChangesDataset, kPathRequestsDataset, kResolutionsDataset, kIrregularRowsDataset,
                kDentryBalancesDataset},
    .record_cost_us = 5,
};

inline const engine::StageSpec kInferAttributes{
    .name = "infer_attributes",
    .progress_label = "connect",
    .inputs = {kRebuiltDirectoriesDataset},
    .side_inputs = {kDirectoryRowsDataset, kIrregularRowsDataset, kResolutionsDataset, kEntryChangesDataset},
    .outputs = {kEntryChangesDataset, kPathRequestsDataset, kObjectEditsDataset, kIrregularRowsDataset},
    .record_cost_us = 2000,
};

inline const engine::StageSpec kTracePaths{
    .name = "trace_paths",
    .progress_label = "connect",
    .inputs = {kEntryChangesDataset, kPathRequestsDataset, kSpreadRequestsDataset},
    .side_inputs = {kDirectoryRowsDataset, kIrregularRowsDataset},
    .joined_inputs = {kResolutionsDataset, kDepartedEntriesDataset},
    .outputs = {plan::kPlannedDirectoriesDataset, kObjectEditsDataset, kSourceRequestsDataset, kTotalsDataset,
                kLossesDataset, kProjectFindingsDataset, rules::kAuditDataset},
    .record_cost_us = 15,
};

inline const engine::StageSpec kSumStatistics{
    .name = "sum_statistics",
    .progress_label = "connect",
    .inputs = {kTotalsDataset},
    .joined_inputs = {kResolutionsDataset, kIrregularRowsDataset},
    .outputs = {kObjectEditsDataset, kLossesDataset, kProjectFindingsDataset, rules::kAuditDataset},
    .record_cost_us = 15,
};

inline const engine::StageSpec kReadDentrySources{
    .name = "read_dentry_sources",
    .progress_label = "connect",
    .inputs = {kSourceRequestsDataset},
    .outputs = {kObjectEditsDataset},
    .record_cost_us = 30,
};

inline const engine::StageSpec kBuildObjects{
    .name = "build_objects",
    .progress_label = "plan",
    .inputs = {kObjectEditsDataset},
    .outputs = {plan::kObjectChangesDataset, kDentryBalancesDataset},
    .record_cost_us = 30,
};

inline const engine::StageSpec kCheckDentryCounts{
    .name = "check_dentry_counts",
    .progress_label = "plan",
    .inputs = {kDentryBalancesDataset},
    .outputs = {plan::kMovesDataset},
    .record_cost_us = 2,
};

}  // namespace nsrebuild::planner

// Finds the PGs that lost objects, and the files that lack an object there: see rules/files/absent_objects.h.
// Also finds the files whose objects an MDS has removed: see rules/files/purged_files.h.
#pragma once

#include "engine/stage.h"
#include "planner/emitter.h"
#include "planner/superseded_links.h"
#include "rules/files/absent_objects.h"

namespace nsrebuild::planner {

// Key: the inode.
constexpr Dataset<rules::IncompleteFile> kIncompleteFilesDataset{"incomplete_files"};
// The verdicts of check_objects that give a finding and change no object.
constexpr std::string_view kReadOnlyVerdictCounter = "read_only_verdicts";
// The nonempty files whose contents are in their dentries.
constexpr std::string_view kInlineFileCounter = "inline_files";

// For resolve_inodes: emits the inode if it lacks an object, and counts what that says about a PG.
// It also counts kInlineFileCounter.
void emit_incomplete_file(const evidence::InodeEvidence& evidence, const rules::Resolution& resolution,
                          SupersededLinkFinder& link_finder, engine::TaskContext& context, Emitter& emitter);

// Sets parameters.damaged_pgs from the counters of resolve_inodes. Returns whether check_objects can find
// anything.
bool find_damaged_pgs(const engine::StageResult& resolved, StageParameters& parameters);

// Whether the PG of the file's data object `index` is one of parameters.damaged_pgs, or was one of
// parameters.pool_gaps.
bool is_in_damaged_pg(const StageParameters& parameters, const cephfs::FileLayout& layout, InodeNumber inode,
                      uint64_t index);

}  // namespace nsrebuild::planner

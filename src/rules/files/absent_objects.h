// The rule that tells a file's lost objects from its holes.
//
// RADOS records neither. But the MDS creates object 0 of every file for the backtrace, so its absence proves
// a loss once that write is known to have happened, and it marks the object's PG as one that lost objects.
#pragma once

#include <absl/functional/function_ref.h>

#include <bit>

#include "base/dataset.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/files/purged_files.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

struct PoolOccupancy {
  uint32_t pg_count = 0;
  uint64_t object_count = 0;
  std::vector<uint32_t> empty_pgs;  // PG indexes, ascending.
  NSREBUILD_FIELDS(pg_count, object_count, empty_pgs)
};
using PoolOccupancies = std::map<int64_t, PoolOccupancy>;  // By data pool.
// One record, under key 0.
constexpr Dataset<PoolOccupancies> kPoolOccupanciesDataset{"pool_occupancies"};

// By data pool, the ranges of positions that have no file object and are too long for that to be chance. A
// lost PG leaves one, whatever pg_num has become since. Each is a first position and a last one.
using PoolGaps = std::map<int64_t, std::map<uint32_t, uint32_t>>;
// One record, under key 0.
constexpr Dataset<PoolGaps> kPoolGapsDataset{"pool_gaps"};

// Returns the first position of the range that contains `position`.
std::optional<uint32_t> find_pool_gap(const PoolGaps& gaps, int64_t pool, uint32_t position);

// With n objects per PG, some PG is empty by chance with probability pg_count * e^-n: here below 0.001.
inline bool expects_no_empty_pg(uint64_t object_count, uint64_t pg_count) {
  return object_count / pg_count >= 6 + uint64_t(std::bit_width(pg_count));
}

// The state of the object that holds a file's backtrace.
enum class BacktraceObject : uint8_t {
  kPresent,
  kUnwritten,     // Absent, and a journal shows that the MDS may not have created it yet.
  kAbsent,        // Absent, and a lost journal entry may have shown that.
  kLost,          // It existed.
  kEmptied,       // Present, but no object has data: see Settings::may_have_emptied_files.
  kLostWithSize,  // As kLost, and neither attributes nor another object show whether it had data.
};

// A non-directory that lacks its backtrace object or an object within its size.
struct IncompleteFile {
  evidence::CompactLayout layout;
  uint64_t size = 0;                     // 0 if its contents are not in objects.
  evidence::IndexRanges object_indexes;  // Of the objects in `layout` that exist.
  BacktraceObject backtrace_object = BacktraceObject::kPresent;
  std::optional<evidence::StoredPrimary>
      dentry;                    // Set for a file that is otherwise intact: see LinkDecision.
  bool has_loss_marker = false;  // If set, object_indexes omits an empty backtrace object.
  // Object 0 has neither data nor a backtrace, as `cephfs-data-scan scan_extents` recreates it. It counts as
  // absent.
  bool is_first_object_recreated = false;
  PurgeTrace purge_trace = PurgeTrace::kNone;
  std::vector<EntryLocation> links;  // Set with purge_trace.
  NSREBUILD_FIELDS(layout, size, object_indexes, backtrace_object, dentry, has_loss_marker,
                   is_first_object_recreated, purge_trace, links)

  // In a RADOS namespace, the object with the backtrace says nothing about the data's object 0. Neither do
  // further absent objects, which may be lost too.
  bool may_lack_first_object() const;

  // A file without contents in objects has nothing to lose but its name.
  bool may_have_finding() const {
    return size > 0 || purge_trace != PurgeTrace::kNone || backtrace_object == BacktraceObject::kAbsent ||
           backtrace_object == BacktraceObject::kLostWithSize;
  }
};

// Returns nullopt if the inode has all of its objects, or is a directory or a deleted file.
std::optional<IncompleteFile> find_incomplete_file(const InodeEvidence& evidence,
                                                   const Resolution& resolution, const Settings& settings);

// For a file whose unlink no lost journal entry can have had: its objects show no purge, only holes or
// losses.
void exclude_lost_unlink(IncompleteFile& file);

// Returns the index from which a file's objects are not examined. It bounds the time for a corrupt size.
// Stored objects do not count, so only a file that lacks over 2^24 objects reaches it.
uint64_t get_examined_index_limit(const evidence::IndexRanges& stored_indexes);

// `is_in_damaged_pg` tells whether the PG of the data object with an index is known to have lost objects.
// `stored_marker` is the value of kLossMarkerXattr, if the file has it.
// Returns nullopt if nothing suggests that an absent object is not a hole.
std::optional<FindingNote> classify_absent_objects(const IncompleteFile& file,
                                                   absl::FunctionRef<bool(uint64_t)> is_in_damaged_pg,
                                                   std::string_view stored_marker = {});

// Whether `note` reports only an object 0 that the MDS had yet to create, if the journals are complete.
// Nothing then tells it from the holes of any other sparse file.
bool is_leading_hole(const FindingNote& note);

// Returns the value of kLossMarkerXattr for a file that lacks all of its objects. `finding` is what later
// recoveries report: kDataMissing or kDataUncertain.
std::string format_total_loss_marker(Finding finding);

}  // namespace nsrebuild::rules

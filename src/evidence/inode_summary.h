// What the evidence records keep of an inode's attributes and statistics.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/serialize.h"
#include "cephfs/dirfrag.h"
#include "cephfs/frag.h"
#include "cephfs/snapshot.h"
#include "evidence/snap_ids.h"

namespace nsrebuild::evidence {

// What an entry contributes to the statistics of its fragment, or the sum over several entries.
struct Usage {
  int64_t entry_files = 0;  // Direct entries: non-directories and remote links.
  int64_t entry_directories = 0;
  int64_t bytes = 0;  // Recursive, from accounted_rstat.
  int64_t files = 0;
  int64_t directories = 0;
  int64_t snapshots = 0;
  uint32_t ctime_ceiling = 0;  // The newest rctime, rounded up to a second. Sums take the maximum.
  NSREBUILD_FIELDS(entry_files, entry_directories, bytes, files, directories, snapshots, ctime_ceiling)

  bool operator==(const Usage&) const = default;
  Usage& operator+=(const Usage& other);
  Usage& operator-=(const Usage& other);  // Leaves ctime_ceiling unchanged.
};

// A snapshot id at or above this limit is damage.
constexpr cephfs::SnapId kSnapIdLimit = uint64_t{1} << 40;

cephfs::Time make_time(uint64_t nanoseconds);
uint64_t count_nanoseconds(cephfs::Time time);
uint32_t round_up_seconds(cephfs::Time time);
bool have_same_counts(const cephfs::NestStat& left, const cephfs::NestStat& right);

// Returns the contribution of a primary or remote head dentry.
Usage get_dentry_usage(const cephfs::Dentry& dentry);

// A layout whose striping and namespace are omitted where they are the defaults.
struct CompactLayout {
  int64_t pool = -1;
  std::optional<cephfs::FileLayout> custom;
  NSREBUILD_FIELDS(pool, custom)
  bool operator==(const CompactLayout&) const = default;
};
CompactLayout compact_layout(const cephfs::FileLayout& layout);
cephfs::FileLayout expand_layout(const CompactLayout& layout);

struct Ownership {
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t permissions = 0;
  NSREBUILD_FIELDS(uid, gid, permissions)
  auto operator<=>(const Ownership&) const = default;
};

struct DirectorySummary {
  uint8_t dir_hash = 0;
  cephfs::FragTree frag_tree;
  cephfs::FragStat dirstat;
  cephfs::NestStat rstat;
  Ownership ownership;
  std::vector<cephfs::SnapInfo> snapshots;
  uint64_t xattr_version = 0;
  NSREBUILD_FIELDS(dir_hash, frag_tree, dirstat, rstat, ownership, snapshots, xattr_version)
};

struct OldInodeSummary {
  SnapRange range;
  uint64_t data_size = 0;  // The size of a file whose contents are in objects, otherwise 0.
  NSREBUILD_FIELDS(range, data_size)
};

// The snap realm and the old_inodes of an inode that has either.
struct RealmSummary {
  SnapId oldest_snap_id = 0;     // The lowest `first` that the inode records.
  SnapId last_old_inode_id = 0;  // 0 if it has no old_inodes.
  SnapId parent_since = 0;       // It has its parent realm's snapshots from this id on.
  SnapIds past_parent_snap_ids;
  bool is_global = false;                   // Its parent realm is the global one, which has all snapshots.
  std::vector<OldInodeSummary> old_inodes;  // Ascending. Adjacent ones of one size are merged.
  NSREBUILD_FIELDS(oldest_snap_id, last_old_inode_id, parent_since, past_parent_snap_ids, is_global,
                   old_inodes)
};

// What a regular file with client_ranges records about its writes.
struct OpenFileSummary {
  uint64_t mtime_ns = 0;
  uint64_t ctime_ns = 0;             // The lowest that is known for this time_warp_seq.
  bool has_explicit_mtime = false;   // time_warp_seq is not 0: a client has set its times.
  std::vector<uint64_t> writer_ids;  // The global ids in client_ranges.
  NSREBUILD_FIELDS(mtime_ns, ctime_ns, has_explicit_mtime, writer_ids)
};

// The attributes that the decision rules need. The rest stay in the dentry until the plan copies them.
struct InodeSummary {
  enum Flag : uint32_t {
    kTruncatePending = 1,    // truncate_pending != 0
    kTruncateUntrimmed = 2,  // truncate_from != 0: data beyond `size` is truncated data.
    kInlineData = 4,
    kPendingStatistics = 8,     // rstat differs from accounted_rstat.
    kWrongStatistics = 16,      // A non-directory whose rstat is not that of one file of `size` bytes.
    kInvalidFirst = 32,         // The dentry's `first` is not a plausible snapshot id.
    kNeededBySnapshots = 64,    // As a stray, the MDS keeps this inode for past snapshots.
    kNameEncoding = 128,        // A directory with cephfs::has_name_encoding().
    kOpenForWriting = 256,      // It has client_ranges.
    kEncrypted = 512,           // A directory with an fscrypt context.
    kInjected = 1024,           // Its attributes are the defaults of cephfs-data-scan.
    kPartialLayout = 2048,      // A directory with an unusable layout. `layout` is the repaired one.
    kVersionAboveFnode = 4096,  // Of a stored dentry, whose dirfrag's fnode has a lower version.
    kExportPinned = 8192,       // A directory with `ceph.dir.pin`.
    kInvalidSnapshotFields =
        1 << 16,               // See evidence/snapshot_validation.h. The summary has corrected values.
    kAccessRecords = 1 << 23,  // A directory with an ACL, or with an old_inode that grants other access.
    kLostOwnership = 1 << 24,  // See InheritedDentry::has_lost_ownership.
    // See InheritedDentry::kLostAttributes.
    kSubstituteAttributes = 1 << 25,
  };
  // From this bit on, `flags` has the 6 group and other bits of a directory's mode that its ACL denies to
  // some of those users.
  static constexpr unsigned kAclDeniedShift = 17;
  uint32_t get_acl_denied_bits() const { return flags >> kAclDeniedShift & 077; }

  uint64_t version = 0;
  uint8_t file_type = 0;  // (mode & S_IFMT) >> 12, which equals d_type.
  uint32_t flags = 0;
  int32_t link_count = 0;
  uint64_t size = 0;
  uint32_t truncate_sequence = 0;
  CompactLayout layout;
  uint32_t ctime_ceiling = 0;  // Of ctime, rstat and accounted_rstat.
  // accounted_rstat, unless the inode is a non-directory that accounts for one file of `size` bytes.
  std::optional<cephfs::NestStat> accounted_rstat;
  uint64_t newest_snap_id = 0;  // The highest snapshot id that `first` or the snap realm implies; 0 for <= 1.
  uint64_t realm_sequence = 0;  // The snap realm's seq, or 0.
  SnapId first = cephfs::kFirstSnapId;  // Of the dentry.
  std::optional<RealmSummary> versions;
  std::optional<DirectorySummary> directory;
  std::string symlink_target;
  uint32_t birth_seconds = 0;                // Of btime. It tells apart two inodes that have one number.
  std::optional<OpenFileSummary> open_file;  // Set with kOpenForWriting.
  uint32_t birth_nanoseconds = 0;
  uint32_t uid = 0;
  NSREBUILD_FIELDS(version, file_type, flags, link_count, size, truncate_sequence, layout, ctime_ceiling,
                   accounted_rstat, newest_snap_id, realm_sequence, first, versions, directory,
                   symlink_target, birth_seconds, open_file, birth_nanoseconds, uid)
};

// Returns OldInodeSummary::data_size.
uint64_t get_data_size(const cephfs::Inode& inode);
// `dentry` must be primary. Throws cephfs::DecodeError if its snap realm is corrupt.
InodeSummary summarize_inode(const cephfs::Dentry& dentry);
// Equals get_dentry_usage() of the summarized dentry, except that ctime_ceiling may be higher.
Usage get_summary_usage(const InodeSummary& summary);

}  // namespace nsrebuild::evidence

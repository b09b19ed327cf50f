// The stored records of a backup: see docs/backup-format.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cephfs/types.h"
#include "job/state_pointer.h"

namespace nsrebuild::backup {

using cephfs::InodeNumber;

constexpr uint32_t kFormatVersion = 2;

struct DentryName {
  InodeNumber parent = 0;
  std::string name;
  NSREBUILD_FIELDS(parent, name)
  auto operator<=>(const DentryName&) const = default;
};

struct JournalPosition {
  cephfs::Rank rank = 0;
  uint64_t offset = 0;
  NSREBUILD_FIELDS(rank, offset)
};

// The part of an inode's history that was still in a journal.
struct JournalState {
  std::optional<JournalPosition> creation;
  std::optional<JournalPosition> update;  // Of the newest record, unless a dirfrag had that version.
  uint64_t version = 0;                   // Of the newest record, like `ctime`.
  cephfs::Time ctime;
  NSREBUILD_FIELDS(creation, update, version, ctime)
};

struct InodeRecord {
  uint32_t mode = 0;  // With the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t device = 0;
  uint64_t size = 0;  // 0 unless it is a regular file.
  cephfs::Time mtime;
  cephfs::Time btime;
  std::vector<DentryName> names;  // The primary dentry first, unless that is a stray. The root has none.
  std::string symlink_target;
  // With the ACLs. Quotas, pins and a directory's layout are in the form that setxattr accepts.
  std::map<std::string, std::string> xattrs;
  bool has_encoded_name = false;  // It is encrypted or case-folded, so no client can create it by that name.
  std::optional<JournalState> journal;
  NSREBUILD_FIELDS(mode, uid, gid, device, size, mtime, btime, names, symlink_target, xattrs,
                   has_encoded_name, journal)
};

// Each is a multiset of records under evidence::get_inode_key() of an inode.
enum Table : uint8_t {
  kInodeTable,      // The InodeRecord.
  kChildTable,      // Key: a directory. The number of each inode without data whose first name is in it.
  kJournaledTable,  // Empty. The inode's record has a JournalState.
  kTableCount,
};

// An object with all records of one table in a range of keys.
struct SegmentInfo {
  uint64_t first_key = 0;
  uint64_t last_key = 0;
  uint64_t byte_count = 0;
  std::string checksum;  // The object's first bytes, which also name it.
  NSREBUILD_FIELDS(first_key, last_key, byte_count, checksum)
};

// A lost monitor store changes a filesystem's id, but none of these.
struct FilesystemIdentity {
  int64_t metadata_pool = -1;
  int64_t first_data_pool = -1;
  std::optional<cephfs::Time> root_btime;  // Absent if it is unknown.
  NSREBUILD_FIELDS(metadata_pool, first_data_pool, root_btime)

  // A pool can be replaced, and a lost root gets a new btime. The first data pool has the backtraces.
  bool matches(const FilesystemIdentity& other) const {
    if (!root_btime || !other.root_btime) return first_data_pool == other.first_data_pool;
    return root_btime == other.root_btime &&
           (metadata_pool == other.metadata_pool || first_data_pool == other.first_data_pool);
  }
};

struct Manifest {
  uint32_t version = kFormatVersion;
  std::string filesystem_name;
  FilesystemIdentity filesystem;
  int64_t start_time_ns = 0;
  int64_t end_time_ns = 0;
  job::JobSeries job_series;
  uint64_t job_number = 0;  // Of the newest job of `job_series` at the start, or 0.
  uint64_t inode_count = 0;
  uint64_t corrupt_dentry_count = 0;
  std::map<Table, std::vector<SegmentInfo>> segments;  // In key order.
  // Version 1 lacks the following fields.
  uint64_t damaged_directory_count = 0;  // A dirfrag of each is absent, or has no readable fnode.
  // Added to the start time in the id, so that it follows the ids of the earlier backups whatever the clocks.
  int64_t id_offset_ns = 0;
  // Of the jobs that existed at the start. They identify a job, whose number is reused after a lost counter.
  std::set<int64_t> job_start_times_ns;
  static constexpr size_t kRequiredFieldCount = 10;
  NSREBUILD_FIELDS(version, filesystem_name, filesystem, start_time_ns, end_time_ns, job_series, job_number,
                   inode_count, corrupt_dentry_count, segments, damaged_directory_count, id_offset_ns,
                   job_start_times_ns)

  std::string get_id() const;  // A time in UTC. Ids sort in the order in which the backups were made.
  void order_after(const Manifest& earlier);
  // Whether damage has kept entries out of it.
  bool is_partial() const { return corrupt_dentry_count > 0 || damaged_directory_count > 0; }
  std::vector<SegmentInfo> list_segments() const;
  uint64_t count_bytes() const;
};

bool is_valid_id(std::string_view text);

// Returns nullopt if `stored` is damaged. Throws Error(kRefused) for a newer version.
std::optional<Manifest> decode_manifest(std::string_view stored);

}  // namespace nsrebuild::backup

// The audit log of restore-attributes, in the job's RADOS namespace. A change is stored before the MDS gets
// it.
#pragma once

#include <functional>
#include <span>

#include "restore/attributes.h"
#include "store/object_store.h"

namespace nsrebuild::restore {

constexpr uint32_t kChangeLogVersion = 1;

// The detail of a record from a backup that has the repair's own values, and is from after an earlier job.
constexpr char kPossiblyLockedDetail[] = "an earlier job may have left it like this";

// Orders the sources, the weakest first.
struct Precedence {
  enum Kind : uint8_t { kInference, kBackup, kListing };

  // `origin` is a ChangeRecord::source.
  static Precedence parse(std::string_view origin, bool is_guess);

  Kind kind = kInference;
  std::string backup_id;
  auto operator<=>(const Precedence&) const = default;
};

// Gives an inode of a backup a name back.
struct EntryChange {
  enum Kind : uint8_t {
    kCreate,  // As a new inode with the planned attributes.
    kLink,
    kMove,  // Out of lost+found.
  };

  Kind kind = kCreate;
  uint64_t parent = 0;  // In the backup.
  std::string name;
  uint64_t depth = 0;
  uint32_t file_type = 0;  // The bits of S_IFMT.
  uint32_t device = 0;
  int64_t parent_mtime_ns = 0;
  std::string lost_found_path;
  uint64_t created_inode = 0;  // Set with the outcome.
  NSREBUILD_FIELDS(kind, parent, name, depth, file_type, device, parent_mtime_ns, lost_found_path,
                   created_inode)
};

struct ChangeRecord {
  enum Outcome : uint8_t { kPending, kApplied, kSkipped };

  uint32_t version = kChangeLogVersion;
  uint64_t inode = 0;
  uint32_t sequence = 0;  // Counts the inode's records, from 0.
  std::string path;       // In the repaired tree.
  std::string source;     // Proposal::origin. That of a backup starts with "backup <id> ".
  bool is_guess = false;
  std::string detail;
  int64_t time_ns = 0;
  Attributes prior;  // Its xattrs are those that the change removes.
  Attributes planned;
  Outcome outcome = kPending;
  int64_t prior_ctime_ns = 0;
  std::optional<EntryChange> entry;  // Its `sequence` is 0, and its `path` is the backup's.
  NSREBUILD_FIELDS(version, inode, sequence, path, source, is_guess, detail, time_ns, prior, planned, outcome,
                   prior_ctime_ns, entry)

  Precedence get_precedence() const { return Precedence::parse(source, is_guess); }
};

class ChangeLog {
 public:
  // `require_job` precedes each write of records, and throws if the log's job has been deleted.
  ChangeLog(store::ObjectStore& store, store::PoolId pool, std::string rados_namespace,
            std::function<void()> require_job = nullptr)
      : store_(store),
        pool_(pool),
        rados_namespace_(std::move(rados_namespace)),
        require_job_(std::move(require_job)) {}

  // An inode's records come in order. A damaged one is nullopt. Throws Error(kRefused) for a newer version.
  void for_each_record(const std::function<void(uint64_t inode, std::optional<ChangeRecord>)>& consume) const;
  // Throws Error if another command has stored a record with the same inode and sequence.
  void append_records(std::span<const ChangeRecord> records) const;
  void store_outcomes(std::span<const ChangeRecord> records) const;

  // Whether a record has been written since the last export.
  bool needs_export() const;
  // Calls `write_out`, which must store all records durably. A concurrent write leaves needs_export() true.
  void export_records(const std::function<void()>& write_out) const;

 private:
  store::ObjectId get_marker_object() const { return {pool_, rados_namespace_, "attribute_log.unexported"}; }
  store::ObjectId get_shard_object(uint64_t inode) const;
  void write_records(std::span<const ChangeRecord> records, bool requires_absence) const;

  store::ObjectStore& store_;
  store::PoolId pool_;
  std::string rados_namespace_;
  std::function<void()> require_job_;
};

}  // namespace nsrebuild::restore

// The backups of one filesystem. Each has a RADOS namespace with its segments and a manifest, which is empty
// until one guarded write completes the backup. A deletion removes the manifest first.
#pragma once

#include <span>

#include "backup/format.h"
#include "store/object_store.h"

namespace nsrebuild::backup {

struct BackupListing {
  enum State : uint8_t { kComplete, kIncomplete, kDamaged, kNewerFormat };

  std::string id;
  State state = kIncomplete;
  Manifest manifest;              // For kComplete.
  uint64_t manifest_version = 0;  // Of the object, or 0 if it is absent.
};

// A copyable handle. Every method is thread-safe.
class BackupPool {
 public:
  BackupPool(store::ObjectStore& store, store::PoolId pool) : store_(&store), pool_(pool) {}

  store::PoolId get_pool() const { return pool_; }

  std::vector<BackupListing> list_backups() const;  // Oldest first.
  BackupListing read_listing(const std::string& id) const;
  // Throws Error(kRefused) unless the backup is complete.
  Manifest read_manifest(const std::string& id) const;

  // Returns the value that commit_backup needs. A complete backup with `id` stays complete.
  uint64_t begin_backup(const std::string& id) const;
  // Throws Error if the backup has been deleted since begin_backup.
  void commit_backup(const Manifest& manifest, uint64_t manifest_version) const;
  // Returns false, with nothing deleted, if the manifest has changed since `listing`.
  bool delete_backup(const BackupListing& listing) const;
  // It also ends a backup or an import that is still running.
  void delete_incomplete_backups() const;

  // `stored` is the whole object. Idempotent.
  void write_segment(const std::string& id, const SegmentInfo& segment, std::string stored) const;
  // A segment that is absent or damaged is nullopt.
  std::vector<std::optional<std::string>> read_segments(const std::string& id,
                                                        std::span<const SegmentInfo> segments) const;

 private:
  store::ObjectId get_manifest_object(const std::string& id) const { return {pool_, id, "manifest"}; }
  store::ObjectId get_segment_object(const std::string& id, const SegmentInfo& segment) const;

  store::ObjectStore* store_;
  store::PoolId pool_;
};

// Whether `stored` is the undamaged object of `segment`.
bool is_segment_intact(const SegmentInfo& segment, std::string_view stored);

}  // namespace nsrebuild::backup

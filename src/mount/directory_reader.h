// Reads dentries, listings and base inodes, each from one view. Thread-safe.
#pragma once

#include <deque>

#include "mount/dentry_cache.h"

namespace nsrebuild::mount {

// Stands for a base inode in a call of a DentryBarrier. No entry has this name.
constexpr std::string_view kBaseInodeName = ".";

class DirectoryReader {
 public:
  // Completes the interrupted changes to a dentry, or with an empty name to any. Its result differs after
  // each interruption.
  using DentryBarrier = std::function<uint64_t(InodeNumber directory, std::string_view name)>;

  // Readers that share a `cache` see each other's invalidations.
  DirectoryReader(store::ObjectReader& store, ViewResolver& views, store::PoolId metadata_pool,
                  std::shared_ptr<DentryCache> cache)
      : store_(store), views_(views), metadata_pool_(metadata_pool), cache_(std::move(cache)) {}

  // Throws EIO if the dentry is undecodable, or may have been lost with its dirfrag. `view_kind`, unless it
  // is null, receives the kind of the view that was read.
  std::optional<cephfs::Dentry> find_dentry(const Node& directory, std::string_view name,
                                            ViewKind* view_kind = nullptr);
  // Returns ".", ".." and the surviving entries. Throws EIO if the directory is damaged and none survives.
  Listing list_directory(const Node& directory);
  // Throws ENOTEMPTY if the directory has an entry, and EIO if it is damaged. Does not use the cache.
  void require_empty(const Node& directory);
  // Returns the time of the latest change to the entries that the directory's inode does not include, or 0.
  cephfs::Time read_unaccounted_mtime(const Node& directory);
  // Returns the inode that the plan writes at the location of `node`, if any. Requires a plan.
  std::optional<cephfs::Inode> find_planned_inode(const Node& node);
  // A base inode that is lost or undecodable is replaced by one that only root can access.
  cephfs::InodeStore read_base_inode(InodeNumber inode);

  // find_dentry and read_base_inode call `barrier` before and after they read, and list_directory before. Set
  // it before other threads read.
  void set_dentry_barrier(DentryBarrier barrier) { dentry_barrier_ = std::move(barrier); }

  void invalidate_directory(InodeNumber directory) { cache_->invalidate_directory(directory); }
  void invalidate_all_directories() { cache_->invalidate_all_directories(); }
  const std::shared_ptr<DentryCache>& get_cache() const { return cache_; }

 private:
  struct FragmentScan;
  using EntryConsumer = std::function<void(const ListedEntry&)>;

  // These return std::nullopt, null or false if the view changed during the read.
  std::optional<std::string> read_dentry(const View& view, std::string_view name);
  std::optional<std::string> read_base_inode_data(ViewKind kind, InodeNumber inode);
  bool scan_directory(const View& view, const EntryConsumer& consume);

  // Caches and consumes the valid head dentries of `page`. Returns false if the page is damaged.
  bool consume_page(const View& view, cephfs::Frag frag, const DentryCache::Stamp& stamp,
                    store::ReadResult& page, const EntryConsumer& consume);
  void prefetch_listings(const View& view);
  void queue_for_prefetch(const std::vector<InodeNumber>& directories);

  store::ObjectReader& store_;
  ViewResolver& views_;
  store::PoolId metadata_pool_;
  std::shared_ptr<DentryCache> cache_;
  DentryBarrier dentry_barrier_ = [](InodeNumber, std::string_view) { return 0; };

  // The key of each dirfrag that the latest uncached lookup found.
  BoundedCache<std::string, std::string> last_read_keys_{1 << 20};
  std::mutex prefetch_mutex_;
  std::deque<InodeNumber> prefetch_queue_;  // Subdirectories not yet listed, in depth-first order.
  engine::Duration listed_at_{};
};

}  // namespace nsrebuild::mount

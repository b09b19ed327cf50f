// Cached dentries and listings of small directories. Thread-safe.
#pragma once

#include <array>
#include <atomic>

#include "mount/listing.h"
#include "mount/view_resolver.h"

namespace nsrebuild::mount {

class DentryCache {
 public:
  // Taken before the read whose result is inserted with it.
  struct Stamp {
    ViewKind kind = ViewKind::kCurrent;
    uint64_t write_count = 0;
    engine::Duration read_at{};
    engine::Duration lifetime = kCacheTimeout;
  };
  using ListingPtr = std::shared_ptr<const std::string>;  // Consecutive serialized ListedEntry records.

  explicit DentryCache(engine::Runtime& runtime) : runtime_(runtime) {}

  Stamp make_stamp(ViewKind kind, InodeNumber directory) {
    return {kind, get_write_count(directory), runtime_.get_monotonic_time()};
  }
  // Call after writing to `directory`.
  void invalidate_directory(InodeNumber directory) { ++get_write_count(directory); }
  void invalidate_all_directories() {
    for (std::atomic<uint64_t>& write_count : write_counts_) ++write_count;
  }

  // An empty value records that the dentry is absent.
  void insert_dentry(const Stamp& stamp, InodeNumber directory, std::string_view name, std::string value) {
    const size_t heap_bytes = name.size() + value.size();
    dentries_.insert_value({stamp.kind, directory, std::string(name)},
                           {extend_lifetime(stamp), std::move(value)}, heap_bytes);
  }
  std::optional<std::string> find_dentry(ViewKind kind, InodeNumber directory, std::string_view name) {
    auto cached = dentries_.find_value({kind, directory, std::string(name)});
    if (!cached || !is_valid(cached->first, kind, directory)) return std::nullopt;
    return std::move(cached->second);
  }

  void insert_listing(const Stamp& stamp, InodeNumber directory, const ListingPtr& listing) {
    listings_.insert_value(directory, {extend_lifetime(stamp), listing}, listing->size());
  }
  ListingPtr find_listing(ViewKind kind, InodeNumber directory) {
    const auto cached = listings_.find_value(directory);
    return cached && is_valid(cached->first, kind, directory) ? cached->second : nullptr;
  }

 private:
  std::atomic<uint64_t>& get_write_count(InodeNumber directory) {
    return write_counts_[directory % write_counts_.size()];
  }
  // Before a plan, each read is confirmed by a search for the job. On a slow cluster that outlasts
  // kCacheTimeout, and nothing would ever be cached.
  Stamp extend_lifetime(Stamp stamp) {
    constexpr int kLifetimePerReadTime = 20;
    constexpr std::chrono::minutes kMaxLifetime{5};
    if (stamp.kind != ViewKind::kBeforePlan) return stamp;
    stamp.lifetime = std::clamp<engine::Duration>(
        kLifetimePerReadTime * (runtime_.get_monotonic_time() - stamp.read_at), kCacheTimeout, kMaxLifetime);
    return stamp;
  }
  // The old view of a plan never changes. Before a plan, another tool may repair the objects.
  bool is_valid(const Stamp& stamp, ViewKind kind, InodeNumber directory) {
    return stamp.kind == kind && stamp.write_count == get_write_count(directory) &&
           (kind == ViewKind::kPrior || runtime_.get_monotonic_time() - stamp.read_at < stamp.lifetime);
  }

  engine::Runtime& runtime_;
  std::array<std::atomic<uint64_t>, 1021> write_counts_{};
  BoundedCache<std::tuple<ViewKind, InodeNumber, std::string>, std::pair<Stamp, std::string>> dentries_{
      192 << 20};
  BoundedCache<InodeNumber, std::pair<Stamp, ListingPtr>> listings_{16 << 20};
};

}  // namespace nsrebuild::mount

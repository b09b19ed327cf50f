#include "backup/backup_pool.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <set>

#include "base/text.h"
#include "engine/envelope.h"

namespace nsrebuild::backup {

bool is_segment_intact(const SegmentInfo& segment, std::string_view stored) {
  return stored.size() > engine::kChecksumBytes && stored.starts_with(segment.checksum) &&
         engine::compute_checksum(stored.substr(engine::kChecksumBytes)) == segment.checksum;
}

store::ObjectId BackupPool::get_segment_object(const std::string& id, const SegmentInfo& segment) const {
  return {pool_, id,
          fmt::format("segment.{:016x}.{}", segment.first_key, absl::BytesToHexString(segment.checksum))};
}

std::vector<BackupListing> BackupPool::list_backups() const {
  std::set<std::string> ids;
  store_->list_objects(pool_, {}, [&](const store::ListPage& page) {
    for (const store::ObjectId& object : page.objects) ids.insert(object.rados_namespace);
    return true;
  });
  std::vector<BackupListing> listings;
  for (const std::string& id : ids) {
    if (is_valid_id(id)) listings.push_back(read_listing(id));
  }
  return listings;
}

BackupListing BackupPool::read_listing(const std::string& id) const {
  const store::ReadResult stored = store_->read_object({get_manifest_object(id), store::ByteRange{}});
  BackupListing listing{.id = id, .manifest_version = stored.exists ? stored.version : 0};
  if (stored.data.empty()) return listing;
  try {
    std::optional<Manifest> manifest = decode_manifest(stored.data);
    listing.state = manifest && manifest->get_id() == id ? BackupListing::kComplete : BackupListing::kDamaged;
    if (listing.state == BackupListing::kComplete) listing.manifest = std::move(manifest).value();
  } catch (const Error&) {
    listing.state = BackupListing::kNewerFormat;
  }
  return listing;
}

Manifest BackupPool::read_manifest(const std::string& id) const {
  BackupListing listing = is_valid_id(id) ? read_listing(id) : BackupListing{};
  if (listing.state == BackupListing::kComplete) return std::move(listing.manifest);
  throw Error(
      fmt::format("backup '{}' {}; `nsrebuild backup --list` shows the others", escape_name(id),
                  listing.state == BackupListing::kDamaged       ? "has a damaged manifest"
                  : listing.state == BackupListing::kNewerFormat ? "is from a newer release of nsrebuild"
                  : listing.manifest_version != 0                ? "is incomplete"
                                                                 : "does not exist"),
      ExitCode::kRefused);
}

uint64_t BackupPool::begin_backup(const std::string& id) const {
  return store_->write_object({.object = get_manifest_object(id)}).version;
}

void BackupPool::commit_backup(const Manifest& manifest, uint64_t manifest_version) const {
  const store::WriteRequest request{.object = get_manifest_object(manifest.get_id()),
                                    .require_exists = true,
                                    .require_version = manifest_version,
                                    .replace_data = engine::encode_record(manifest)};
  if (!store_->write_object(request).applied)
    throw Error(fmt::format("another command has deleted the incomplete backup {}", manifest.get_id()));
}

bool BackupPool::delete_backup(const BackupListing& listing) const {
  const store::ObjectId manifest_object = get_manifest_object(listing.id);
  if (listing.manifest_version != 0 && !store_
                                            ->write_object({.object = manifest_object,
                                                            .require_exists = true,
                                                            .require_version = listing.manifest_version,
                                                            .remove = true})
                                            .applied)
    return false;
  store_->list_objects(pool_, {}, [&](store::ListPage& page) {
    std::vector<store::WriteRequest> removals;
    for (store::ObjectId& object : page.objects) {
      if (object.rados_namespace == listing.id)
        removals.push_back({.object = std::move(object), .remove = true});
    }
    store_->write_batch(removals);
    return true;
  });
  return true;
}

void BackupPool::delete_incomplete_backups() const {
  for (const BackupListing& listing : list_backups()) {
    if (listing.state == BackupListing::kIncomplete) delete_backup(listing);
  }
}

void BackupPool::write_segment(const std::string& id, const SegmentInfo& segment, std::string stored) const {
  store_->write_object({.object = get_segment_object(id, segment), .replace_data = std::move(stored)});
}

std::vector<std::optional<std::string>> BackupPool::read_segments(
    const std::string& id, std::span<const SegmentInfo> segments) const {
  std::vector<store::ReadRequest> requests;
  for (const SegmentInfo& segment : segments)
    requests.push_back({get_segment_object(id, segment), store::ByteRange{}});
  std::vector<std::optional<std::string>> objects;
  for (store::ReadResult& result : store_->read_batch(requests)) {
    const bool is_intact = is_segment_intact(segments[objects.size()], result.data);
    objects.push_back(is_intact ? std::optional(std::move(result.data)) : std::nullopt);
  }
  return objects;
}

}  // namespace nsrebuild::backup

#include "device/digest_batches.h"

#include <cerrno>
#include <chrono>

#include "scan/object_visitor.h"
#include "store/object_digest.h"

namespace nsrebuild::device {
namespace {

// A batch ends at the first position after one of these is reached.
constexpr uint64_t kMaxBatchObjectCount = 16384;
constexpr std::chrono::seconds kMaxBatchDuration{1};

// Returns nothing if the object is undecodable, or changes while it is read.
std::optional<store::ObjectDigest> digest_object(bluestore::PgCursor& cursor,
                                                 const bluestore::ListedObject& object) {
  const std::optional<std::string_view> header = cursor.read_omap_header();
  if (!header) return std::nullopt;
  store::ObjectDigest digest(object.key.name, object.info.user_version, object.info.size);
  bluestore::visit_xattrs(object.onode, std::bind_front(&store::ObjectDigest::add_xattr, &digest));
  digest.add_omap_header(*header);
  const bool is_complete = cursor.read_omap([&](std::string_view key, std::string_view value) {
    digest.add_omap_entry(key, value);
    return true;
  });
  return is_complete ? std::optional(digest) : std::nullopt;
}

}  // namespace

void build_digest_batches(bluestore::PgCursor& cursor, const scan::BatchRequest& request,
                          const std::function<bool(scan::Batch&)>& consume) {
  const store::HashRange range = cursor.get_first_state().range;
  if (request.range.first < range.first || request.range.last > range.last)
    throw store::StoreError("the PG has split", ERANGE);
  // The comparison names the object that a copy lacks.
  cursor.disable_count_check();
  scan::Batch batch{.first_position = request.range.first};
  auto deadline = std::chrono::steady_clock::now() + kMaxBatchDuration;
  uint32_t position = request.range.first;
  while (const bluestore::ListedObject* object = cursor.read_next_object()) {
    const bluestore::OnodeKey& key = object->key;
    if (std::exchange(position, key.position) != key.position &&
        (batch.listed_count >= kMaxBatchObjectCount || std::chrono::steady_clock::now() > deadline)) {
      batch.next_position = position;
      if (!consume(batch)) return;
      batch = {.first_position = position};
      deadline = std::chrono::steady_clock::now() + kMaxBatchDuration;
    }
    ++batch.listed_count;
    const scan::ObjectKind kind =
        scan::classify_object(request.is_metadata_pool, key.rados_namespace, key.name).kind;
    if (key.has_locator || kind == scan::ObjectKind::kUnrecognized || object->info.is_whiteout) continue;
    if (const std::optional<store::ObjectDigest> digest = digest_object(cursor, *object)) {
      if (kind == scan::ObjectKind::kDirfrag) batch.counts.checksum += digest->get_checksum();
      const bool has_unchecked_data =
          kind >= scan::ObjectKind::kBaseInode && object->info.size > 0 && !object->info.has_data_digest;
      append_serialized(batch.records,
                        scan::DigestRecord{position, key.name, digest->get_value(),
                                           has_unchecked_data ? cursor.read_data_crc() : std::nullopt,
                                           object->info.user_version});
    } else {
      batch.deferred_objects.push_back({request.pool, key.rados_namespace, key.name});
    }
  }
  batch.next_position = uint64_t{request.range.last} + 1;
  consume(batch);
}

}  // namespace nsrebuild::device

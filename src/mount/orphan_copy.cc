#include "mount/orphan_copy.h"

#include "engine/envelope.h"
#include "evidence/plausibility.h"
#include "mount/node.h"
#include "mount/outside_write.h"
#include "store/omap_paging.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kKeysPerRead = 256;

store::ObjectId get_orphan_copy_object(const store::ObjectId& orphan_directory) {
  return {orphan_directory.pool, orphan_directory.rados_namespace, "copy." + orphan_directory.name};
}

bool is_valid_orphan(const std::string& key, const std::string& value) {
  const std::optional<cephfs::Dentry> dentry = try_decode_orphan(value);
  return dentry &&
         key == cephfs::format_dentry_key(cephfs::format_stray_dentry_name(dentry->store.inode.number),
                                          cephfs::kHeadSnapId);
}

// For valid orphans without a checksum. Each change raises the version, so values with equal versions differ
// only by corruption. The higher link count is the safe one, because an MDS purges an inode without links.
bool has_lost_links(const std::string& value, const std::string& copy) {
  const cephfs::Inode inode = cephfs::decode_dentry(value).store.inode;
  const cephfs::Inode copied_inode = cephfs::decode_dentry(copy).store.inode;
  return inode.version == copied_inode.version && inode.nlink < copied_inode.nlink;
}

void restore_orphan_directory(store::ObjectStore& store, const job::ControlObject& control_object,
                              const store::ObjectId& orphan_directory) {
  std::map<std::string, std::string> copies;
  const auto flush_copies = [&] {
    store::ReadRequest request{.object = orphan_directory};
    for (const auto& [key, value] : copies) request.omap_keys.push_back(key);
    for (const auto& [key, value] : store.read_object(request).omap) {
      if (is_valid_orphan(key, value) && !has_lost_links(value, copies.at(key))) copies.erase(key);
    }
    if (copies.empty()) return;
    record_lost_object(control_object, orphan_directory);
    store.write_object({.object = orphan_directory, .set_omap = std::exchange(copies, {})});
  };
  store::for_each_omap_entry(store, get_orphan_copy_object(orphan_directory), "",
                             [&](const std::string& key, std::string& value) {
                               if (is_valid_orphan(key, value)) copies.emplace(key, std::move(value));
                               if (copies.size() == kKeysPerRead) flush_copies();
                             });
  if (!copies.empty()) flush_copies();
  bool is_intact = true;
  store::for_each_omap_entry(
      store, orphan_directory, "",
      [&](const std::string& key, const std::string& value) { is_intact &= is_valid_orphan(key, value); });
  if (!is_intact) record_lost_object(control_object, orphan_directory);
}

}  // namespace

std::string encode_orphan(cephfs::Dentry dentry) {
  dentry.trailing_bytes.clear();
  const std::string value = cephfs::encode_dentry(dentry);
  return value + engine::compute_checksum(value);
}

std::optional<cephfs::Dentry> try_decode_orphan(std::string_view value) {
  cephfs::Dentry dentry;
  if (!evidence::try_decode_dentry(value, cephfs::kHeadSnapId, dentry) || !dentry.is_primary())
    return std::nullopt;
  if (dentry.trailing_bytes.size() != engine::kChecksumBytes) return dentry;
  value.remove_suffix(engine::kChecksumBytes);
  if (std::exchange(dentry.trailing_bytes, {}) != engine::compute_checksum(value)) return std::nullopt;
  return dentry;
}

std::vector<store::ObjectId> list_orphan_objects(const engine::JobLocation& location) {
  std::vector<store::ObjectId> objects;
  for (uint32_t index = 0; index < kOrphanDirectoryCount; ++index) {
    objects.push_back(get_orphan_directory_object(location, kFirstOrphanDirectory + index));
    objects.push_back(get_orphan_copy_object(objects.back()));
  }
  return objects;
}

void copy_orphans(const job::FilesystemWriter& writer, const store::ObjectId& orphan_directory,
                  const std::map<std::string, std::string>& entries) {
  writer.update_objects({{get_orphan_copy_object(orphan_directory)}},
                        [&](size_t /*index*/, const store::ReadResult& /*object*/) {
                          return store::WriteRequest{.set_omap = entries, .ignores_full_flag = true};
                        });
}

void restore_orphans(store::ObjectStore& store, const engine::JobLocation& location) {
  for (uint32_t index = 0; index < kOrphanDirectoryCount; ++index)
    restore_orphan_directory(store, {store, location},
                             get_orphan_directory_object(location, kFirstOrphanDirectory + index));
}

}  // namespace nsrebuild::mount

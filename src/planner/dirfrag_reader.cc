#include "planner/dirfrag_reader.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/text.h"

namespace nsrebuild::planner {

store::ObjectId get_dirfrag_object(int64_t metadata_pool, cephfs::DirfragId dirfrag) {
  return {metadata_pool, "", cephfs::format_object_name(dirfrag.inode, dirfrag.frag.value)};
}

const std::string* find_omap_value(const store::ReadResult& result, std::string_view key) {
  const auto found =
      absl::c_partition_point(result.omap, [&](const auto& entry) { return entry.first < key; });
  return found != result.omap.end() && found->first == key ? &found->second : nullptr;
}

cephfs::Dentry decode_stored_head(const store::ObjectId& object, const store::ReadResult& result,
                                  const std::string& name, bool is_base_inode) {
  if (is_base_inode) return cephfs::make_primary_dentry(cephfs::decode_base_inode(result.data));
  const std::string* value = find_omap_value(result, cephfs::format_dentry_key(name));
  if (value == nullptr) {
    throw Error(
        fmt::format("dentry '{}' disappeared from object {} after the scan; nothing may write to the "
                    "filesystem's pools during a job",
                    escape_name(name), object.name));
  }
  return cephfs::decode_dentry(*value);
}

cephfs::Dentry read_stored_primary(store::ObjectReader& reader, int64_t metadata_pool,
                                   cephfs::InodeNumber inode, const evidence::DentryAddress& address) {
  const bool is_base_inode = address.parent == 0;
  const store::ReadRequest request =
      is_base_inode
          ? store::ReadRequest{{metadata_pool, "", cephfs::format_base_inode_object_name(inode)},
                               store::ByteRange{}}
          : store::ReadRequest{.object = get_dirfrag_object(metadata_pool, {address.parent, address.frag}),
                               .omap_keys = {cephfs::format_dentry_key(address.name)}};
  return decode_stored_head(request.object, reader.read_object(request), address.name, is_base_inode);
}

cephfs::Dentry read_dentry_source(store::ObjectReader& reader, int64_t metadata_pool,
                                  cephfs::InodeNumber inode, const rules::DentrySource& source) {
  return source.address ? read_stored_primary(reader, metadata_pool, inode, *source.address)
                        : cephfs::decode_dentry(source.encoded_dentry);
}

store::ReadRequest& ReadBatch::get_request(const store::ObjectId& object) {
  const auto [entry, is_new] = indexes_.emplace(object, requests_.size());
  if (is_new) requests_.push_back({.object = object});
  return requests_[entry->second];
}

void ReadBatch::execute(store::ObjectReader& reader) {
  for (store::ReadRequest& request : requests_) {
    std::vector<std::string>& keys = request.omap_keys;
    absl::c_sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  }
  results_ = reader.read_batch(requests_);
}

}  // namespace nsrebuild::planner

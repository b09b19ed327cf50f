// Batched reads of chosen keys of dirfrags. The filesystem is fenced, so they hold what the scan saw.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cephfs/frag.h"
#include "evidence/records.h"
#include "rules/resolution.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

store::ObjectId get_dirfrag_object(int64_t metadata_pool, cephfs::DirfragId dirfrag);

// Returns the value of `key` in result.omap, or null.
const std::string* find_omap_value(const store::ReadResult& result, std::string_view key);

// `result` has the key of `name`, or the data if `object` is that of a base inode. Throws if the key is
// absent.
cephfs::Dentry decode_stored_head(const store::ObjectId& object, const store::ReadResult& result,
                                  const std::string& name, bool is_base_inode);

// Reads the primary dentry of `inode` that the scan found at `address`.
cephfs::Dentry read_stored_primary(store::ObjectReader& reader, int64_t metadata_pool,
                                   cephfs::InodeNumber inode, const evidence::DentryAddress& address);

// Reads or decodes the primary dentry of `inode` that `source` has.
cephfs::Dentry read_dentry_source(store::ObjectReader& reader, int64_t metadata_pool,
                                  cephfs::InodeNumber inode, const rules::DentrySource& source);

// Returns a function that converts to a rules::DentryReader for `inode`.
inline auto make_dentry_reader(store::ObjectReader& reader, int64_t metadata_pool,
                               cephfs::InodeNumber inode) {
  return [&reader, metadata_pool, inode](const rules::DentrySource& source) {
    return read_dentry_source(reader, metadata_pool, inode, source);
  };
}

// Combines what several callers need from the same object into one read.
class ReadBatch {
 public:
  store::ReadRequest& get_request(const store::ObjectId& object);
  void execute(store::ObjectReader& reader);
  // `object` must have been requested before execute().
  const store::ReadResult& get_result(const store::ObjectId& object) const {
    return results_[indexes_.at(object)];
  }

 private:
  std::map<store::ObjectId, size_t> indexes_;
  std::vector<store::ReadRequest> requests_;
  std::vector<store::ReadResult> results_;
};

}  // namespace nsrebuild::planner

// A client of the running MDS, through libcephfs's C interface. It addresses inodes by number and resolves no
// path, so it follows no symlink. Every method is thread-safe, and waits while a rank is down.
//
// Absence is a result. Everything else throws StoreError.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "store/rados.h"

struct ceph_mount_info;
struct Inode;

namespace nsrebuild::store {

class RadosClient;

struct InodeStatus {
  uint64_t inode = 0;
  uint32_t mode = 0;  // With the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  // The others are set only with StatusFields::kAll.
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  int64_t btime_ns = 0;
};

// kAll makes the clients that write to the inode flush their state.
enum class StatusFields { kOwnership, kAll };

// A reference to one inode, whatever names it has. It must not outlive its MdsClient.
class MdsInode {
 public:
  // Returns false to end the listing.
  using EntryConsumer = std::function<bool(const InodeStatus&)>;

  uint64_t get_number() const { return number_; }
  InodeStatus read_status(StatusFields fields) const;
  std::string read_xattr(const char* name) const;  // Empty if it is absent.
  void write_xattr(const char* name, std::string_view value) const;
  void create_xattr(const char* name, std::string_view value) const;  // Does nothing if it exists.
  void remove_xattr(const char* name) const;
  void set_mtime(int64_t mtime_ns) const;
  // One atomic update. If the inode has an access ACL, a second one then adapts it to `permissions`.
  void set_attributes(uint32_t uid, uint32_t gid, uint32_t permissions,
                      std::optional<int64_t> mtime_ns) const;

  // The others are for a directory.
  void for_each_entry(StatusFields fields, const EntryConsumer& consume) const;
  void for_each_name(StatusFields fields,
                     const std::function<bool(std::string_view name, const InodeStatus&)>& consume) const;
  std::optional<InodeStatus> find_entry(const std::string& name) const;
  // These two do nothing if `name` is absent. The first then returns false, and libcephfs 16 blocks forever
  // on a lookup of `new_name`.
  bool rename_entry(const std::string& name, const std::string& new_name) const;
  void unlink_entry(const std::string& name) const;
  // These three do nothing if `name` exists. `mode` has any file type but that of a symlink.
  std::optional<MdsInode> create_entry(const std::string& name, uint32_t mode, uint32_t device) const;
  std::optional<MdsInode> create_symlink(const std::string& name, const std::string& target, uint32_t uid,
                                         uint32_t gid) const;
  bool link_entry(const std::string& name, const MdsInode& target) const;

 private:
  friend class MdsClient;
  MdsInode(ceph_mount_info* mount, ::Inode* handle, uint64_t number);
  int check_result(int result, std::string_view action, int tolerated_error = 0) const;

  ceph_mount_info* mount_;
  std::shared_ptr<::Inode> handle_;
  uint64_t number_;
};

class MdsClient {
 public:
  // Acts as root, and ignores quotas. Unless `session_name` is empty, it first ends this key's earlier
  // session of that name, whose caps would block other clients until the session timeout. Throws
  // Error(kRefused) if the MDS rejects the key.
  MdsClient(const ConnectionOptions& options, const std::string& filesystem_name,
            const std::string& session_name, std::chrono::seconds mount_timeout);
  ~MdsClient();

  // Returns nullopt if the inode is purged, or `number` is 0. One that is only unlinked has a link_count of
  // 0.
  std::optional<MdsInode> open_inode(uint64_t number) const;
  // While the metadata pool is, the MDS reports each inode that it has not cached as purged.
  bool is_pool_full(int64_t pool) const;
  // Returns when the MDS has journaled every earlier change.
  void sync_changes() const;

 private:
  std::unique_ptr<RadosClient> rados_;  // Its configuration is the mount's.
  std::shared_ptr<ceph_mount_info> mount_;
};

}  // namespace nsrebuild::store

#define _FILE_OFFSET_BITS 64  // NOLINT(bugprone-reserved-identifier): libcephfs.h requires it.

#include "store/mds_client.h"

#include <cephfs/libcephfs.h>
#include <dirent.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <nlohmann/json.hpp>
#include <system_error>

#include "store/rados_client.h"

// libcephfs.h defines it only for C.
struct inodeno_t {  // NOLINT(readability-identifier-naming)
  uint64_t value;
};

namespace nsrebuild::store {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

timespec make_timespec(int64_t time_ns) {
  return {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond};
}

unsigned get_statx_mask(StatusFields fields) {
  return fields == StatusFields::kAll
             ? CEPH_STATX_BASIC_STATS | CEPH_STATX_BTIME
             : CEPH_STATX_INO | CEPH_STATX_MODE | CEPH_STATX_UID | CEPH_STATX_GID | CEPH_STATX_NLINK;
}

InodeStatus convert_status(const struct ceph_statx& status) {
  const auto convert_time = [](timespec time) { return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec; };
  return {status.stx_ino,
          status.stx_mode,
          status.stx_uid,
          status.stx_gid,
          status.stx_nlink,
          status.stx_size,
          convert_time(status.stx_mtime),
          convert_time(status.stx_ctime),
          convert_time(status.stx_btime)};
}

[[noreturn]] void throw_mds_error(int result, std::string_view action) {
  const char* advice =
      result == -ESHUTDOWN ? "; a later command or the MDS has evicted this client"
      : result == -EDQUOT  ? "; raise the quota above it, and repeat the command"
      : result == -EXDEV   ? "; no link or rename enters a subvolume, so copy the file"
      : result == -EACCES || result == -EPERM || result == -EROFS
          ? "; the key needs the MDS capability 'allow rwp' of `nsrebuild create-keys`, without root_squash"
          : "";
  throw StoreError(fmt::format("cannot {}: {}{}", action, std::generic_category().message(-result), advice),
                   -result);
}

// Ceph refuses to change some of them after it has connected.
ConnectionOptions add_client_options(ConnectionOptions options, const std::string& filesystem_name) {
  options.config_overrides.insert({{"client_fs", filesystem_name},
                                   {"client_mount_uid", "0"},
                                   {"client_mount_gid", "0"},
                                   {"client_permissions", "false"},
                                   {"fuse_default_permissions", "true"},  // The same, for the calls by inode.
                                   {"client_acl_type", "posix_acl"}});
  return options;
}

void shut_down_mount(ceph_mount_info* mount) {
  ceph_unmount(mount);
  ceph_release(mount);
}

}  // namespace

MdsInode::MdsInode(ceph_mount_info* mount, ::Inode* handle, uint64_t number)
    : mount_(mount), handle_(handle, std::bind_front(ceph_ll_put, mount)), number_(number) {}

int MdsInode::check_result(int result, std::string_view action, int tolerated_error) const {
  if (result < 0 && result != -tolerated_error)
    throw_mds_error(result, fmt::format("{} inode {:#x}", action, number_));
  return result;
}

InodeStatus MdsInode::read_status(StatusFields fields) const {
  struct ceph_statx status = {};
  const int result =
      ceph_ll_getattr(mount_, handle_.get(), &status, get_statx_mask(fields), 0, ceph_mount_perms(mount_));
  return check_result(result, "read", ESTALE) < 0 ? InodeStatus{.inode = number_} : convert_status(status);
}

std::string MdsInode::read_xattr(const char* name) const {
  thread_local std::string buffer(size_t{1} << 16, '\0');  // XATTR_SIZE_MAX
  const int length =
      ceph_ll_getxattr(mount_, handle_.get(), name, buffer.data(), buffer.size(), ceph_mount_perms(mount_));
  return buffer.substr(0, std::max(check_result(length, "read an xattr of", ENODATA), 0));
}

void MdsInode::write_xattr(const char* name, std::string_view value) const {
  check_result(
      ceph_ll_setxattr(mount_, handle_.get(), name, value.data(), value.size(), 0, ceph_mount_perms(mount_)),
      "set an xattr of");
}

void MdsInode::create_xattr(const char* name, std::string_view value) const {
  check_result(ceph_ll_setxattr(mount_, handle_.get(), name, value.data(), value.size(), XATTR_CREATE,
                                ceph_mount_perms(mount_)),
               "set an xattr of", EEXIST);
}

void MdsInode::remove_xattr(const char* name) const {
  check_result(ceph_ll_removexattr(mount_, handle_.get(), name, ceph_mount_perms(mount_)),
               "remove an xattr of", ENODATA);
}

void MdsInode::set_mtime(int64_t mtime_ns) const {
  struct ceph_statx status = {.stx_mtime = make_timespec(mtime_ns)};
  check_result(ceph_ll_setattr(mount_, handle_.get(), &status, CEPH_SETATTR_MTIME, ceph_mount_perms(mount_)),
               "change");
}

void MdsInode::set_attributes(uint32_t uid, uint32_t gid, uint32_t permissions,
                              std::optional<int64_t> mtime_ns) const {
  struct ceph_statx status = {.stx_uid = uid, .stx_gid = gid, .stx_mode = static_cast<uint16_t>(permissions)};
  int mask = CEPH_SETATTR_UID | CEPH_SETATTR_GID | CEPH_SETATTR_MODE;
  if (mtime_ns) {
    status.stx_mtime = make_timespec(*mtime_ns);
    mask |= CEPH_SETATTR_MTIME;
  }
  check_result(ceph_ll_setattr(mount_, handle_.get(), &status, mask, ceph_mount_perms(mount_)), "change");
}

void MdsInode::for_each_entry(StatusFields fields, const EntryConsumer& consume) const {
  for_each_name(fields, [&](std::string_view, const InodeStatus& status) { return consume(status); });
}

void MdsInode::for_each_name(
    StatusFields fields,
    const std::function<bool(std::string_view name, const InodeStatus&)>& consume) const {
  ceph_dir_result* opened = nullptr;
  if (check_result(ceph_ll_opendir(mount_, handle_.get(), &opened, ceph_mount_perms(mount_)), "open",
                   ENOENT) < 0)
    return;
  const std::shared_ptr<ceph_dir_result> stream(opened, std::bind_front(ceph_ll_releasedir, mount_));
  struct dirent entry = {};
  struct ceph_statx status = {};
  while (check_result(ceph_readdirplus_r(mount_, opened, &entry, &status, get_statx_mask(fields), 0, nullptr),
                      "list", ENOENT) > 0) {
    const std::string_view name = entry.d_name;
    if (name != "." && name != ".." && !consume(name, convert_status(status))) return;
  }
}

std::optional<InodeStatus> MdsInode::find_entry(const std::string& name) const {
  ::Inode* child = nullptr;
  struct ceph_statx status = {};
  const int result = ceph_ll_lookup(mount_, handle_.get(), name.c_str(), &child, &status,
                                    get_statx_mask(StatusFields::kOwnership), 0, ceph_mount_perms(mount_));
  if (check_result(result, "look up a name in", ENOENT) < 0) return std::nullopt;
  ceph_ll_put(mount_, child);
  return convert_status(status);
}

bool MdsInode::rename_entry(const std::string& name, const std::string& new_name) const {
  return check_result(ceph_ll_rename(mount_, handle_.get(), name.c_str(), handle_.get(), new_name.c_str(),
                                     ceph_mount_perms(mount_)),
                      "rename an entry of", ENOENT) >= 0;
}

void MdsInode::unlink_entry(const std::string& name) const {
  check_result(ceph_ll_unlink(mount_, handle_.get(), name.c_str(), ceph_mount_perms(mount_)),
               "unlink an entry of", ENOENT);
}

std::optional<MdsInode> MdsInode::create_entry(const std::string& name, uint32_t mode,
                                               uint32_t device) const {
  ::Inode* child = nullptr;
  struct ceph_statx status = {};
  const UserPerm* owner = ceph_mount_perms(mount_);
  const int result =
      S_ISDIR(mode)
          ? ceph_ll_mkdir(mount_, handle_.get(), name.c_str(), mode, &child, &status, 0, 0, owner)
          : ceph_ll_mknod(mount_, handle_.get(), name.c_str(), mode, device, &child, &status, 0, 0, owner);
  if (check_result(result, "create an entry in", EEXIST) < 0) return std::nullopt;
  return MdsInode(mount_, child, status.stx_ino);
}

bool MdsInode::link_entry(const std::string& name, const MdsInode& target) const {
  return check_result(ceph_ll_link(mount_, target.handle_.get(), handle_.get(), name.c_str(),
                                   ceph_mount_perms(mount_)),
                      "create a hard link in", EEXIST) >= 0;
}

std::optional<MdsInode> MdsInode::create_symlink(const std::string& name, const std::string& target,
                                                 uint32_t uid, uint32_t gid) const {
  const std::shared_ptr<UserPerm> owner(ceph_userperm_new(uid, gid, 0, nullptr), ceph_userperm_destroy);
  ::Inode* child = nullptr;
  struct ceph_statx status = {};
  const int result = ceph_ll_symlink(mount_, handle_.get(), name.c_str(), target.c_str(), &child, &status, 0,
                                     0, owner.get());
  if (check_result(result, "create a symlink in", EEXIST) < 0) return std::nullopt;
  return MdsInode(mount_, child, status.stx_ino);
}

MdsClient::MdsClient(const ConnectionOptions& options, const std::string& filesystem_name,
                     const std::string& session_name, std::chrono::seconds mount_timeout)
    : rados_(std::make_unique<RadosClient>(add_client_options(options, filesystem_name))) {
  ceph_mount_info* mount = nullptr;
  const auto check_step = [](int result, std::string_view action) {
    if (result < 0) throw_mds_error(result, action);
  };
  check_step(ceph_create_with_context(&mount, static_cast<CephContext*>(rados_->get_rados().cct())),
             "create a CephFS client");
  mount_.reset(mount, shut_down_mount);
  check_step(ceph_conf_set(mount, "client_mount_timeout", std::to_string(mount_timeout.count()).c_str()),
             "set client_mount_timeout");
  // Only clients enforce quotas, and what returns was within them. Early releases lack the option.
  ceph_conf_set(mount, "client_quota", "false");
  check_step(ceph_init(mount), "start a CephFS client");
  if (!session_name.empty()) {
    const std::string uuid = session_name + "-" + rados_->get_name();
    // After any failure, the earlier session merely lasts until its timeout.
    ceph_start_reclaim(mount, uuid.c_str(), CEPH_RECLAIM_RESET);
    ceph_finish_reclaim(mount);
    ceph_set_uuid(mount, uuid.c_str());
  }
  if (const int result = ceph_mount(mount, "/"); result < 0) {
    throw Error(fmt::format("cannot mount filesystem '{}' as {}: {}; every rank must be active, and the key "
                            "needs the MDS capability 'allow rwp'",
                            filesystem_name, rados_->get_name(), std::generic_category().message(-result)),
                ExitCode::kRefused);
  }
}

MdsClient::~MdsClient() = default;

std::optional<MdsInode> MdsClient::open_inode(uint64_t number) const {
  if (number == 0) return std::nullopt;
  ::Inode* handle = nullptr;
  const int result = ceph_ll_lookup_inode(mount_.get(), {number}, &handle);
  // An inode that is being purged can give EINVAL.
  if (result == -ESTALE || result == -ENOENT || result == -EINVAL) return std::nullopt;
  if (result < 0) throw_mds_error(result, fmt::format("look up inode {:#x}", number));
  return MdsInode(mount_.get(), handle, number);
}

bool MdsClient::is_pool_full(int64_t pool) const {
  constexpr uint64_t kFullFlag = 1 << 1;
  return std::ranges::any_of(rados_->run_monitor_query({{"prefix", "osd pool ls"}, {"detail", "detail"}}),
                             [&](const nlohmann::json& entry) {
                               return entry.at("pool_id") == pool &&
                                      (entry.at("flags").get<uint64_t>() & kFullFlag) != 0;
                             });
}

void MdsClient::sync_changes() const {
  if (const int result = ceph_sync_fs(mount_.get()); result < 0) throw_mds_error(result, "sync the changes");
}

}  // namespace nsrebuild::store

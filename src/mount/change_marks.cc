#include "mount/change_marks.h"

#include <fmt/format.h>

#include "store/omap_paging.h"

namespace nsrebuild::mount {
namespace {

constexpr char kDirectoryRenameKey[] = "has_directory_rename";
constexpr char kDirectoryAccessKey[] = "has_directory_access_change";
// The mounts of earlier jobs did not write that key.
constexpr uint32_t kFirstMarkingRevision = 6;

std::string format_removal_prefix(cephfs::InodeNumber inode) { return fmt::format("removed/{:x}/", inode); }

void write_mark(const job::RecoveryJob& job, const std::string& key, const std::string& value) {
  job.get_store().write_object({.object = job.get_control_object().get_object_id(),
                                .require_exists = true,
                                .set_omap = {{key, value}},
                                .ignores_full_flag = true});
}

bool has_mark(const job::RecoveryJob& job, const std::string& key) {
  return !job.get_store()
              .read_object({.object = job.get_control_object().get_object_id(), .omap_keys = {key}})
              .omap.empty();
}

}  // namespace

void mark_removed_objects(const job::RecoveryJob& job, cephfs::ObjectId first) {
  write_mark(job, fmt::format("{}{:x}", format_removal_prefix(first.inode), first.index),
             serialize(first.index));
}

bool is_marked_as_removed(store::ObjectReader& store, const store::ObjectId& control_object,
                          cephfs::ObjectId id) {
  bool is_removed = false;
  store::for_each_omap_entry(store, control_object, format_removal_prefix(id.inode),
                             [&](const std::string&, std::string_view value) {
                               is_removed |= deserialize<uint64_t>(value) <= id.index;
                             });
  return is_removed;
}

void mark_directory_rename(const job::RecoveryJob& job) { write_mark(job, kDirectoryRenameKey, ""); }

bool has_directory_rename(const job::RecoveryJob& job) { return has_mark(job, kDirectoryRenameKey); }

void mark_directory_access_change(const job::RecoveryJob& job) { write_mark(job, kDirectoryAccessKey, ""); }

bool may_have_directory_access_change(const job::RecoveryJob& job) {
  if (job.get_parameters().planner_revision < kFirstMarkingRevision)
    return job.get_control_object().read_control().has_client_writes;
  return has_mark(job, kDirectoryAccessKey);
}

}  // namespace nsrebuild::mount

// Links each lost inode in its bucket, as <inode in hex>.<last known name>.
#include <fmt/format.h>

#include "planner/emitter.h"
#include "planner/stages.h"
#include "planner/stages/check_dentry_counts.h"

namespace nsrebuild::planner {
namespace {

constexpr evidence::Ownership kRootOnly{0, 0, S_IRWXU};

std::string format_entry_name(InodeNumber inode, std::string_view last_known_name) {
  std::string name = fmt::format("{:x}", inode);
  if (last_known_name == name || last_known_name.starts_with(name + ".")) {
    name = last_known_name;  // An earlier job has put the inode in lost+found.
  } else if (!last_known_name.empty()) {
    name.append(".").append(last_known_name);
  }
  std::replace_if(
      name.begin(), name.end(), [](char byte) { return byte == '/' || byte == '\0'; }, '_');
  return name.substr(0, cephfs::kMaxNameLength);
}

class LostFoundBuilder {
 public:
  explicit LostFoundBuilder(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        layout_(emitter_.get_parameters().lost_found),
        cursor_(context.open_cursor(kLostInodesDataset, context.get_range())) {}

  // A directory is created by the task that has the first key of its first bucket.
  void link_lost_inodes() {
    const engine::KeyRange range = context_.get_range();
    for (const LostReason& reason : layout_.reasons) {
      for (uint64_t index = 0; index < reason.bucket_count; ++index) {
        const engine::KeyRange keys = reason.get_bucket_keys(index);
        if (keys.last < range.first || keys.first > range.last) continue;
        if (keys.first >= range.first) {
          if (!context_.checkpoint(keys.first)) return;
          create_directories(reason, index);
        }
        fill_bucket(reason.get_bucket(index), keys.last);
      }
    }
  }

 private:
  void create_directories(const LostReason& reason, uint64_t bucket_index) {
    if (bucket_index == 0 && &reason == &layout_.reasons.front()) create_directory(layout_.top);
    if (bucket_index == 0) create_directory(reason.directory);
    if (reason.count_groups() > 0 && bucket_index % LostReason::kBucketsPerGroup == 0)
      create_directory(reason.get_group(bucket_index));
    create_directory(reason.get_bucket(bucket_index));
  }

  void create_directory(const LostFoundDirectory& directory) {
    if (!directory.is_new) return;
    const InodeNumber inode = directory.inode;
    emitter_.emit_record(
        kResolutionsDataset, inode,
        rules::Resolution{.inode = inode, .presence = rules::Presence::kExists, .file_type = DT_DIR});
    emitter_.emit_entry_change(inode, DirectoryMark{true, true});
    emit_new_directory_balance(inode, emitter_);
    context_.add_counter(kDirectoryCounter, 1);
    // Existing snapshots must not show the new directory.
    rules::PrimaryLink link{
        .dentry = rules::PutPrimary{.inode = inode,
                                    .file_type = DT_DIR,
                                    .usage = {.entry_directories = 1},
                                    .version = 1,
                                    .first = emitter_.get_parameters().snapshot_history.last_snap_id + 1,
                                    .dir_hash = cephfs::kJenkinsDirHash},
        .writes_backtrace = true};
    link.findings = {.record = {.inode = inode, .file_type = DT_DIR},
                     .notes = {{Finding::kLostFoundCreated}}};
    link_inode(directory.parent, directory.path, {std::move(link), {.ownership = kRootOnly}});
  }

  void link_inode(InodeNumber parent, const std::string& path, LostInode lost) {
    const std::string name = path.substr(path.rfind('/') + 1);
    const InodeNumber inode = lost.link.dentry->inode;
    const uint64_t version = lost.link.dentry->version;
    if (lost.link.dentry->file_type == DT_DIR) {
      lost.row.revision = DirectoryRow::kPlaced;
      lost.row.state = DirectoryRow::kLive;
      lost.row.link = {parent, name, version};
      emitter_.emit_revised_row(inode, lost.row);
    }
    lost.link.findings.record.path = path;
    emitter_.emit_primary_link(inode, parent, name, version, std::move(lost.link), lost.row.ownership);
  }

  void fill_bucket(const LostFoundDirectory& bucket, uint64_t last_key) {
    for (; cursor_->is_valid() && cursor_->get_key() <= last_key; cursor_->advance()) {
      auto lost = deserialize<LostInode>(cursor_->get_payload());
      const std::string name = format_entry_name(lost.link.dentry->inode, lost.link.dentry->name);
      link_inode(bucket.inode, bucket.path + "/" + name, std::move(lost));
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  const LostFoundLayout& layout_;
  std::unique_ptr<engine::Cursor> cursor_;
};

}  // namespace

void fill_lost_found(engine::TaskContext& context) { LostFoundBuilder(context).link_lost_inodes(); }

}  // namespace nsrebuild::planner

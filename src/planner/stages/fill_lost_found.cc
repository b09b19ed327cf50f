// Links each lost inode at /lost+found/<reason>/<bucket>/<inode hex>.<last known name>. A bucket is named by
// its own inode number, so it never collides with that of an earlier recovery.
#include <fmt/format.h>

#include "engine/groups.h"
#include "planner/dirfrag_reader.h"
#include "planner/emitter.h"
#include "planner/missing_entry_report.h"
#include "planner/stages.h"
#include "rules/fragments.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kEntriesPerBucket = rules::kMaxEntriesPerFragment;
constexpr evidence::Ownership kRootOnly{0, 0, S_IRWXU};

struct Directory {
  InodeNumber inode = 0;
  std::string path;
  bool is_new = false;
  size_t added_count = 0;
};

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
      : context_(context), emitter_(context), free_inodes_(emitter_.get_parameters().new_directory_inodes) {}

  void link_lost_inodes() {
    for (const rules::FindingNote& note : emitter_.get_parameters().system_findings) {
      emitter_.emit_audit_record({.finding = note.finding, .detail = note.detail});
    }
    for (const rules::FindingGroup& findings : emitter_.get_parameters().subtree_findings)
      emitter_.emit_findings({findings});
    const auto cursor = context_.open_cursor(kLostInodesDataset, {});
    if (!cursor->is_valid()) return;
    Directory root{cephfs::kRootInode};
    Directory lost_found = open_directory(root, "lost+found");
    while (cursor->is_valid()) fill_reason(lost_found, *cursor);
  }

 private:
  template <class Record>
  engine::GroupReader<Record> open_key(Dataset<Record> dataset, InodeNumber inode) {
    return {context_, dataset, {get_inode_key(inode), get_inode_key(inode)}};
  }

  // Returns the inode that has `name` in `parent` after the repairs, or 0.
  InodeNumber find_entry(InodeNumber parent, const std::string& name) {
    const std::string omap_key = cephfs::format_dentry_key(name);
    InodeNumber added = 0;
    bool is_removed = false;
    open_key(kEntryChangesDataset, parent).read_group(get_inode_key(parent), [&](EntryChange&& change) {
      if (const auto* removal = std::get_if<rules::RemoveEntry>(&change))
        is_removed |= removal->omap_key == omap_key;
      if (const auto* put = std::get_if<rules::PutPrimary>(&change); put && put->name == name)
        added = put->inode;
      if (const auto* put = std::get_if<rules::PutRemote>(&change); put && put->name == name)
        added = put->inode;
    });
    if (added != 0) return added;
    const auto resolution = open_key(kResolutionsDataset, parent).read_last(get_inode_key(parent));
    const cephfs::Frag leaf = rules::find_name_leaf(resolution.value().directory, name);
    const store::ReadResult stored = context_.get_store().read_object(
        {.object = get_dirfrag_object(emitter_.get_settings().metadata_pool, {parent, leaf}),
         .omap_keys = {omap_key}});
    return is_removed || stored.omap.empty()
               ? 0
               : cephfs::decode_dentry(stored.omap.front().second).get_inode_number();
  }

  // The MDS lets no client remove or rename a directory inside the lost+found of cephfs-data-scan.
  bool is_reusable_directory(InodeNumber inode) {
    if (inode == cephfs::kLostAndFoundInode) return false;
    const uint64_t key = get_inode_key(inode);
    const auto row = RowReader(context_, {key, key}).read_last(key);
    return row && row->accepts_entries() &&
           (row->has_lost_attributes || row->ownership.value_or(evidence::Ownership{}).uid == 0);
  }

  // Reuses a directory of root's that has `name`. If something else has it, a numeric suffix is added.
  Directory open_directory(Directory& parent, const std::string& name) {
    for (unsigned attempt = 0;; ++attempt) {
      const std::string candidate = attempt == 0 ? name : fmt::format("{}.{}", name, attempt);
      const InodeNumber existing = parent.is_new ? 0 : find_entry(parent.inode, candidate);
      if (existing == 0) return create_directory(parent, candidate);
      if (is_reusable_directory(existing)) return {existing, parent.path + "/" + candidate};
    }
  }

  Directory create_bucket(Directory& parent) {
    return create_directory(parent, fmt::format("{:x}", free_inodes_.start));
  }

  Directory create_directory(Directory& parent, const std::string& name) {
    if (free_inodes_.length-- == 0)
      throw Error("lost+found needs more directories than the plan reserved inodes for");
    const InodeNumber inode = free_inodes_.start++;
    emitter_.emit_record(
        kResolutionsDataset, inode,
        rules::Resolution{.inode = inode, .presence = rules::Presence::kExists, .file_type = DT_DIR});
    emitter_.emit_entry_change(inode, DirectoryMark{true, true});
    emitter_.emit_record(kDentryBalancesDataset, inode, DentryBalance{.primary_count = -1});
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
    link_inode(parent, name, {std::move(link), {.ownership = kRootOnly}});
    return {inode, parent.path + "/" + name, true};
  }

  void link_inode(Directory& parent, const std::string& name, LostInode lost) {
    const InodeNumber inode = lost.link.dentry->inode;
    const uint64_t version = lost.link.dentry->version;
    if (lost.link.dentry->file_type == DT_DIR) {
      lost.row.revision = DirectoryRow::kPlaced;
      lost.row.state = DirectoryRow::kLive;
      lost.row.link = {parent.inode, name, version};
      emitter_.emit_row(inode, lost.row);
    }
    lost.link.findings.record.path = parent.path + "/" + name;
    emitter_.emit_primary_link(inode, parent.inode, name, version, std::move(lost.link), lost.row.ownership);
    ++parent.added_count;
  }

  void fill_reason(Directory& lost_found, engine::RecordCursor<LostInode>& cursor) {
    const uint64_t reason = cursor.get_key() >> kLostReasonShift;
    Directory parent =
        open_directory(lost_found, std::string(audit::get_finding_info(static_cast<Finding>(reason)).code));
    Directory bucket = create_bucket(parent);
    for (; cursor.is_valid() && cursor.get_key() >> kLostReasonShift == reason; cursor.advance()) {
      if (bucket.added_count == kEntriesPerBucket) {
        if (parent.added_count == kBucketsPerDirectory) parent = create_bucket(parent);
        bucket = create_bucket(parent);
      }
      auto lost = cursor.get_record();
      const std::string name = format_entry_name(lost.link.dentry->inode, lost.link.dentry->name);
      link_inode(bucket, name, std::move(lost));
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  cephfs::InodeRange free_inodes_;
};

}  // namespace

void fill_lost_found(engine::TaskContext& context) { LostFoundBuilder(context).link_lost_inodes(); }

}  // namespace nsrebuild::planner

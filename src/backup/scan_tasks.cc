// The tasks that read the metadata pool while its MDS daemons write to it.
#include "backup/inode_record.h"
#include "backup/tasks.h"
#include "cephfs/journal_location.h"
#include "evidence/inode_key.h"
#include "scan/encoding_refusal.h"
#include "scan/pool_walker.h"
#include "scan/scan.h"
#include "store/omap_paging.h"

namespace nsrebuild::backup {
namespace {

using evidence::get_inode_key;

class BackupVisitor : public scan::ObjectVisitor {
 public:
  explicit BackupVisitor(engine::TaskContext& context)
      : context_(context), observations_(context.get_output(kObservationsDataset)) {}

  bool tolerates_deletion() const override { return true; }

  std::unique_ptr<scan::DirfragVisitor> begin_dirfrag(cephfs::DirfragId dirfrag,
                                                      const scan::ObjectAttributes& /*attributes*/,
                                                      std::string_view header) override {
    return std::make_unique<EntryVisitor>(*this, dirfrag, evidence::try_decode_fnode(header));
  }

  void visit_base_inode(InodeNumber inode, std::string_view data) override {
    if (inode != cephfs::kRootInode) return;
    if (std::optional<cephfs::InodeStore> root = evidence::try_decode_base_inode(inode, data)) {
      write_primary({}, cephfs::make_primary_dentry(std::move(*root)));
    } else {
      context_.add_counter(kCorruptDentriesCounter, 1);
    }
  }

  // The metadata pool has none of the former, and a backup needs none of the latter.
  void visit_data_object(cephfs::ObjectId, std::string_view, const scan::ObjectAttributes*) override {}
  void visit_other_object(scan::ObjectKind, std::string_view) override {}

 private:
  class EntryVisitor : public scan::DirfragVisitor {
   public:
    EntryVisitor(BackupVisitor& owner, cephfs::DirfragId dirfrag, const std::optional<cephfs::Fnode>& fnode)
        : owner_(owner), directory_(dirfrag.inode), fnode_version_(fnode ? fnode->version : 0) {
      if (fnode && dirfrag.frag.is_valid()) covered_frag_ = dirfrag.frag;
    }

    void visit_entry(std::string_view omap_key, std::string_view value) override {
      const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
      if (key && !key->is_head()) return;
      cephfs::Dentry& dentry = owner_.dentry_;
      if (!key || !cephfs::is_valid_dentry_name(key->name) ||
          !evidence::try_decode_dentry(value, key->last, dentry)) {
        owner_.context_.add_counter(kCorruptDentriesCounter, 1);
      } else if (dentry.is_primary()) {
        owner_.write_primary({directory_, std::string(key->name)}, dentry);
      } else if (dentry.is_remote()) {
        owner_.context_.get_output(kStoredLinksDataset)
            .append_record(get_inode_key(directory_),
                           StoredLink{std::string(key->name), dentry.remote_inode, fnode_version_});
      }
    }
    void finish_dirfrag() override {
      if (covered_frag_) owner_.write_coverage(directory_, *covered_frag_);
    }

   private:
    BackupVisitor& owner_;
    InodeNumber directory_;
    uint64_t fnode_version_;
    std::optional<cephfs::Frag> covered_frag_;
  };

  void write_coverage(InodeNumber directory, const Coverage& coverage) {
    context_.get_output(kCoverageDataset).append_record(get_inode_key(directory), coverage);
  }

  void write_primary(DentryName location, const cephfs::Dentry& dentry) {
    const cephfs::Inode& inode = dentry.store.inode;
    if (inode.is_directory()) write_coverage(inode.number, DirectoryDentry{location, inode.version});
    observations_.append_record(
        get_inode_key(inode.number),
        Observation{StoredInode{inode.version, make_inode_record(std::move(location), dentry)}});
  }

  engine::TaskContext& context_;
  engine::RecordOutput<Observation> observations_;
  cephfs::Dentry dentry_;  // It keeps its capacity.
};

}  // namespace

engine::StageSpec make_repeated_stage(const char* function, uint32_t index) {
  return {.name = index == 0 ? function : fmt::format("{}_{}", function, index + 1),
          .function = function,
          .progress_label = "scan"};
}

std::string format_expire_counter(cephfs::Rank rank) { return fmt::format("expire_position_{}", rank); }

void refuse_damaged_journal(cephfs::Rank rank, std::string_view location) {
  throw Error(
      fmt::format("{} of the journal of rank {} is damaged, so no backup is stored or deleted; run `ceph "
                  "tell mds.FS:{} flush journal` before that MDS restarts",
                  location, rank, rank),
      ExitCode::kRefused);
}

bool read_dirfrag(engine::TaskContext& context, store::PoolId pool, cephfs::DirfragId dirfrag,
                  std::string_view header) {
  const store::ObjectId object{pool, "", cephfs::format_object_name(dirfrag.inode, dirfrag.frag.value)};
  BackupVisitor visitor(context);
  const std::unique_ptr<scan::DirfragVisitor> entries = visitor.begin_dirfrag(dirfrag, {}, header);
  store::for_each_omap_entry(context.get_store(), object, "",
                             [&](std::string& key, std::string& value) { entries->visit_entry(key, value); });
  if (context.get_store().read_object({.object = object, .omap_header = true}).omap_header.empty())
    return false;
  entries->finish_dirfrag();
  return true;
}

// A listing of the pool would take as long as the scan, while the journal moves on.
void list_journal_objects(engine::TaskContext& context) {
  const auto pool = deserialize<store::PoolId>(context.get_stage_parameters());
  const auto rank = static_cast<cephfs::Rank>(context.get_range().first);
  const auto get_object = [&](InodeNumber inode, uint64_t index) {
    return store::ObjectId{pool, "", cephfs::format_object_name(inode, index)};
  };
  const auto decode_first_object = [&](InodeNumber inode, const auto& decode) {
    const store::ObjectId object = get_object(inode, 0);
    const std::string data = context.get_store().read_object({object, store::ByteRange{}}).data;
    decltype(decode(data)) value;
    if (!scan::try_decode_object(object, [&] { value = decode(data); }))
      refuse_damaged_journal(rank, "object " + object.name);
    return value;
  };
  const InodeNumber inode =
      cephfs::locate_journal(
          rank, decode_first_object(cephfs::get_journal_pointer_inode(rank), cephfs::decode_journal_pointer))
          .inode;
  const cephfs::JournalHeader header = decode_first_object(inode, cephfs::decode_journal_header);
  const uint64_t object_size = header.layout.object_size;
  context.add_counter(format_expire_counter(rank), header.expire_position);
  // The header's write position lags.
  for (uint64_t index = header.expire_position / object_size;; ++index) {
    const store::ObjectId object = get_object(inode, index);
    if (context.get_store().read_object({object}).exists) {
      context.get_output(scan::kSystemObjectsDataset).append_payload(get_inode_key(inode), object.name);
    } else if (index > header.write_position / object_size) {
      return;
    }
  }
}

void scan_dirfrags(engine::TaskContext& context) {
  BackupVisitor visitor(context);
  scan::PoolWalker walker(context, visitor, [&](uint64_t listed_count) {
    context.add_counter(scan::kListedObjectsCounter, listed_count);
  });
  const engine::KeyRange range = context.get_range();
  walker.walk_range({static_cast<uint32_t>(range.first), static_cast<uint32_t>(range.last)});
}

}  // namespace nsrebuild::backup

#include "planner/lost_found_layout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "engine/groups.h"
#include "planner/records.h"
#include "planner/stage_sequence.h"
#include "rules/fragments.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::planner {
namespace {

constexpr unsigned kHashBits = 56;
// Of several buckets. One exceeds rules::kMaxEntriesPerFragment only at 22 standard deviations.
constexpr uint64_t kMeanEntriesPerBucket = 8000;

LostFoundDirectory make_numbered_directory(const LostFoundDirectory& parent, InodeNumber inode) {
  return {inode, parent.inode, fmt::format("{}/{:x}", parent.path, inode), true};
}

class LayoutPlanner {
 public:
  LayoutPlanner(engine::DatasetReader& datasets, store::ObjectReader& reader, store::PoolId metadata_pool,
                InodeRange free_inodes)
      : datasets_(datasets), reader_(reader), metadata_pool_(metadata_pool), free_inodes_(free_inodes) {}

  // Reuses a directory of root's that has `name`. If something else has it, a numeric suffix is added.
  LostFoundDirectory open_directory(const LostFoundDirectory& parent, std::string_view name) {
    for (unsigned attempt = 0;; ++attempt) {
      const std::string candidate = attempt == 0 ? std::string(name) : fmt::format("{}.{}", name, attempt);
      const std::string path = parent.path + "/" + candidate;
      const InodeNumber existing = parent.is_new ? 0 : find_entry(parent.inode, candidate);
      if (existing == 0) return {allocate_inodes(1), parent.inode, path, true};
      if (is_reusable_directory(existing)) return {existing, parent.inode, path};
    }
  }

  InodeNumber allocate_inodes(uint64_t count) {
    if (free_inodes_.length < count)
      throw Error("lost+found needs more directories than the plan reserved inodes for");
    free_inodes_.length -= count;
    return std::exchange(free_inodes_.start, free_inodes_.start + count);
  }

 private:
  template <class Record>
  engine::GroupReader<Record> open_key(std::string_view dataset, InodeNumber inode) {
    return {datasets_, dataset, {get_inode_key(inode), get_inode_key(inode)}};
  }

  // Returns the inode that has `name` in `parent` after the repairs, or 0.
  InodeNumber find_entry(InodeNumber parent, const std::string& name) {
    const std::string omap_key = cephfs::format_dentry_key(name);
    InodeNumber added = 0;
    bool is_removed = false;
    open_key<EntryChange>(kEntryChangesDataset, parent)
        .read_group(get_inode_key(parent), [&](EntryChange&& change) {
          if (const auto* removal = std::get_if<rules::RemoveEntry>(&change))
            is_removed |= removal->omap_key == omap_key;
          if (const auto* put = std::get_if<rules::PutPrimary>(&change); put && put->name == name)
            added = put->inode;
          if (const auto* put = std::get_if<rules::PutRemote>(&change); put && put->name == name)
            added = put->inode;
        });
    if (added != 0) return added;
    const auto resolution =
        open_key<rules::Resolution>(kResolutionsDataset, parent).read_last(get_inode_key(parent));
    const cephfs::Frag leaf = rules::find_name_leaf(resolution.value().directory, name);
    const store::ReadResult stored = reader_.read_object(
        {.object = tree::get_dirfrag_object(metadata_pool_, {parent, leaf}), .omap_keys = {omap_key}});
    return is_removed || stored.omap.empty()
               ? 0
               : cephfs::decode_dentry(stored.omap.front().second).get_inode_number();
  }

  // The MDS lets no client remove or rename a directory inside the lost+found of cephfs-data-scan.
  bool is_reusable_directory(InodeNumber inode) {
    if (inode == cephfs::kLostAndFoundInode) return false;
    const uint64_t key = get_inode_key(inode);
    auto irregular_rows = open_key<DirectoryRow>(kIrregularRowsDataset, inode);
    const DirectoryRow row = read_directory_row(
        irregular_rows, key,
        open_key<rules::Resolution>(kResolutionsDataset, inode).read_last(key).value_or(rules::Resolution{}));
    const bool has_attributes = row.ownership && row.ownership->permissions != 0;
    return row.accepts_entries() && (!has_attributes || row.ownership->uid == 0);
  }

  engine::DatasetReader& datasets_;
  store::ObjectReader& reader_;
  store::PoolId metadata_pool_;
  InodeRange free_inodes_;
};

}  // namespace

uint64_t get_lost_inode_key(Finding reason, InodeNumber inode) {
  return uint64_t{static_cast<uint8_t>(reason)} << kHashBits |
         XXH3_64bits(&inode, sizeof(inode)) >> (64 - kHashBits);
}

std::string get_lost_inode_counter(Finding reason) {
  return "lost_inodes/" + std::string(audit::get_finding_info(reason).code);
}

engine::KeyRange LostReason::get_bucket_keys(uint64_t bucket_index) const {
  const auto get_first_key = [&](uint64_t index) {
    return (uint64_t{static_cast<uint8_t>(reason)} << kHashBits) +
           static_cast<uint64_t>((static_cast<__uint128_t>(index) << kHashBits) / bucket_count);
  };
  return {get_first_key(bucket_index), get_first_key(bucket_index + 1) - 1};
}

LostFoundDirectory LostReason::get_group(uint64_t bucket_index) const {
  if (count_groups() == 0) return directory;
  return make_numbered_directory(directory, first_inode + bucket_count + bucket_index / kBucketsPerGroup);
}

LostFoundDirectory LostReason::get_bucket(uint64_t bucket_index) const {
  return make_numbered_directory(get_group(bucket_index), first_inode + bucket_index);
}

LostFoundLayout plan_lost_found(engine::DatasetReader& datasets, store::ObjectReader& reader,
                                store::PoolId metadata_pool, const std::map<std::string, uint64_t>& counters,
                                InodeRange free_inodes) {
  LayoutPlanner planner(datasets, reader, metadata_pool, free_inodes);
  LostFoundLayout layout;
  for (const audit::FindingInfo& info : audit::list_findings()) {
    const uint64_t count = get_count(counters, get_lost_inode_counter(info.finding));
    if (count == 0) continue;
    if (layout.reasons.empty()) layout.top = planner.open_directory({cephfs::kRootInode}, "lost+found");
    LostReason reason{info.finding, planner.open_directory(layout.top, info.code)};
    reason.bucket_count =
        count <= rules::kMaxEntriesPerFragment ? 1 : (count - 1) / kMeanEntriesPerBucket + 1;
    reason.first_inode = planner.allocate_inodes(reason.bucket_count + reason.count_groups());
    layout.reasons.push_back(std::move(reason));
  }
  return layout;
}

}  // namespace nsrebuild::planner

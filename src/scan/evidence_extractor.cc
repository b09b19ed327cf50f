#include "scan/evidence_extractor.h"

#include <algorithm>
#include <climits>
#include <map>

#include "evidence/plausibility.h"
#include "evidence/snapshot_layout.h"
#include "scan/manifest.h"
#include "store/object_digest.h"

namespace nsrebuild::scan {
namespace {

// A client may write the xattrs of a data object, so these limits bound the work that one object causes.
constexpr size_t kMaxLayoutBytes = 128 << 10;
constexpr size_t kMaxDataBacktraceBytes = 128 << 10;
constexpr size_t kBacktraceEntryBytes = 26;  // Without the name.

// Drops the entries beyond kMaxDataBacktraceBytes. The directories' own backtraces have them too.
void truncate_ancestors(std::vector<cephfs::BackpointerView>& ancestors) {
  size_t byte_count = 0;
  ancestors.erase(std::find_if(ancestors.begin(), ancestors.end(),
                               [&](const cephfs::BackpointerView& entry) {
                                 byte_count += kBacktraceEntryBytes + entry.name.size();
                                 return byte_count > kMaxDataBacktraceBytes;
                               }),
                  ancestors.end());
}

uint32_t compute_data_checksum(cephfs::ObjectId id, const ObjectAttributes& attributes) {
  const std::array<uint64_t, 5> fields = {id.inode, id.index, attributes.size, attributes.mtime_ns,
                                          attributes.truncate_sequence};
  uint64_t hash = store::hash_bytes({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}, 0);
  if (id.index != 0) return hash;
  for (const auto& xattr : {attributes.backtrace, attributes.layout, attributes.symlink})
    hash = xattr ? store::hash_bytes(*xattr, hash) : hash + 1;
  return hash + (attributes.has_loss_marker ? 1 : 0);
}

}  // namespace

std::optional<evidence::CompactLayout> extract_layout(std::string_view bytes) {
  cephfs::FileLayout layout;
  if (bytes.empty() || bytes.size() > kMaxLayoutBytes ||
      !evidence::try_decode([&] { layout = cephfs::decode_layout(bytes); }))
    return std::nullopt;
  if (!cephfs::is_valid_layout(layout)) return std::nullopt;
  return evidence::compact_layout(layout);
}

std::optional<std::string> extract_symlink_target(std::optional<std::string_view> bytes) {
  std::optional<std::string> target;
  if (bytes) evidence::try_decode([&] { target = cephfs::decode_symlink_target(*bytes); });
  return target && target->size() <= PATH_MAX ? target : std::nullopt;
}

class EvidenceExtractor::DirfragExtractor : public DirfragVisitor {
 public:
  DirfragExtractor(EvidenceExtractor& owner, cephfs::DirfragId dirfrag, const ObjectAttributes& attributes,
                   std::string_view header)
      : owner_(owner),
        directory_(dirfrag.inode),
        object_version_(attributes.version),
        has_backtrace_or_header_(attributes.backtrace || !header.empty()),
        digest_(cephfs::format_object_name(dirfrag.inode, dirfrag.frag.value), attributes.version,
                attributes.size) {
    if (attributes.backtrace) digest_.add_xattr(cephfs::kBacktraceXattr, *attributes.backtrace);
    if (attributes.layout) digest_.add_xattr(cephfs::kLayoutXattr, *attributes.layout);
    digest_.add_omap_header(header);
    summary_.frag = dirfrag.frag;
    if (const auto fnode = evidence::try_decode_fnode(header)) {
      summary_.fnode = evidence::summarize_fnode(*fnode);
    }
  }

  void visit_entry(std::string_view omap_key, std::string_view value) override {
    digest_.add_omap_entry(omap_key, value);
    ++summary_.key_count;
    const auto key = cephfs::parse_dentry_key(omap_key);
    if (!key || key->is_head()) ++head_key_count_;
    if (key && summary_.key_count <= evidence::NameFilter::kMaxNameCount)
      name_hashes_.push_back(evidence::NameFilter::hash_name(key->name));
    const cephfs::Dentry& dentry = owner_.dentry_;
    if (!key || !evidence::try_decode_dentry(value, key->last, owner_.dentry_)) {
      owner_.writer_.write_record(directory_, evidence::CorruptEntry{summary_.frag, std::string(omap_key)});
      return;
    }
    check_placement(key->name);
    summary_.has_alternate_names |= !dentry.alternate_name.empty();
    if (!key->is_head()) {
      summary_.newest_snap_id = std::max(summary_.newest_snap_id, key->last);
      if (!dentry.is_primary() && !dentry.is_remote()) return;
      owner_.writer_.write_record(dentry.get_inode_number(), evidence::make_snapshot_reference(
                                                                 directory_, key->name, key->last, dentry));
      if (const auto record = evidence::make_snapshot_layout_record(key->last, dentry))
        owner_.writer_.write_record(dentry.get_inode_number(), *record);
    } else if (dentry.is_primary()) {
      extract_primary(key->name, dentry);
    } else if (dentry.is_remote()) {
      extract_remote(key->name, dentry);
    }
  }

  void finish_dirfrag() override {
    const bool is_empty = summary_.key_count == 0 && !has_backtrace_or_header_;
    owner_.totals_.counts.count_object(is_empty ? Category::kEmptyDirfrag : Category::kDirfrag);
    owner_.totals_.counts.dentry_count += summary_.key_count;
    owner_.totals_.counts.checksum += digest_.get_checksum();
    if (is_empty) return;
    if (summary_.fnode &&
        head_key_count_ < static_cast<uint64_t>(summary_.fnode->fragstat.file_count) +
                              static_cast<uint64_t>(summary_.fnode->fragstat.subdirectory_count)) {
      owner_.totals_.incomplete_dirfrags.push_back(
          {cephfs::format_object_name(directory_, summary_.frag.value), object_version_, summary_.key_count});
    }
    const auto most_common =
        std::max_element(owner_counts_.begin(), owner_counts_.end(),
                         [](const auto& left, const auto& right) { return left.second < right.second; });
    if (most_common != owner_counts_.end()) summary_.common_owner = most_common->first;
    const auto first_user = owner_counts_.lower_bound({.uid = 1});
    summary_.has_several_users =
        first_user != owner_counts_.end() && first_user->first.uid != owner_counts_.rbegin()->first.uid;
    if (summary_.key_count <= evidence::NameFilter::kMaxNameCount)
      summary_.names = evidence::make_name_filter(name_hashes_);
    owner_.writer_.write_record(directory_, summary_);
  }

 private:
  void check_placement(std::string_view name) {
    if (summary_.frag.is_root()) return;
    for (const uint8_t dir_hash : {cephfs::kLinuxDirHash, cephfs::kJenkinsDirHash}) {
      const uint8_t bit = 1U << dir_hash;
      if ((summary_.misplaced_hashes & bit) != 0) continue;
      if (!summary_.frag.contains(cephfs::hash_dentry_name(dir_hash, name))) summary_.misplaced_hashes |= bit;
    }
  }

  void extract_primary(std::string_view name, const cephfs::Dentry& dentry) {
    const cephfs::Inode& inode = dentry.store.inode;
    evidence::StoredPrimary& record = owner_.stored_primary_;
    record.address.parent = directory_;
    record.address.frag = summary_.frag;
    record.address.name = name;
    record.summary = evidence::summarize_inode(dentry);
    if (summary_.fnode && inode.version > summary_.fnode->version)
      record.summary.flags |= evidence::InodeSummary::kVersionAboveFnode;
    if (const auto plain = owner_.plain_encoder_.encode_dentry(inode.number, record)) {
      owner_.writer_.write_payload(inode.number, *plain);
    } else {
      owner_.writer_.write_record(inode.number, record);
    }
    summary_.usage += evidence::get_dentry_usage(dentry);
    for (const auto& [id, range] : inode.client_ranges) owner_.totals_.writer_ids.insert(id);
    summary_.max_entry_version = std::max(summary_.max_entry_version, inode.version);
    summary_.has_encrypted_files |= !inode.is_directory() && !inode.fscrypt_auth.empty();
    ++owner_counts_[{inode.uid, inode.gid}];
  }

  void extract_remote(std::string_view name, const cephfs::Dentry& dentry) {
    const evidence::StoredRemote record{{directory_, summary_.frag, std::string(name)},
                                        summary_.fnode ? summary_.fnode->version : 0,
                                        dentry.remote_type,
                                        dentry.first};
    owner_.writer_.write_record(dentry.remote_inode, record);
    summary_.usage += evidence::get_dentry_usage(dentry);
  }

  EvidenceExtractor& owner_;
  cephfs::InodeNumber directory_;
  uint64_t object_version_;
  uint64_t head_key_count_ = 0;
  bool has_backtrace_or_header_;
  store::ObjectDigest digest_;
  evidence::FragmentSummary summary_;
  std::vector<uint32_t> name_hashes_;
  std::map<evidence::Ownership, uint64_t> owner_counts_;
};

void EvidenceExtractor::visit_data_object(cephfs::ObjectId id, std::string_view rados_namespace,
                                          const ObjectAttributes* attributes) {
  const bool is_first = attributes != nullptr && id.index == 0;
  append_to_manifest(totals_.manifest, rados_namespace, id, is_first ? attributes->version : 0);
  data_object_.pool = pool_;
  data_object_.rados_namespace = rados_namespace;
  data_object_.index = id.index;
  data_object_.stat.reset();
  data_object_.scanned_stat.reset();
  if (is_first) {
    data_object_.stat = {attributes->size, attributes->mtime_ns, attributes->truncate_sequence};
  } else if (attributes != nullptr) {
    data_object_.scanned_stat = {attributes->size, attributes->mtime_ns, attributes->truncate_sequence,
                                 attributes->version, attributes->is_whiteout};
  }
  data_object_.has_layout_xattr = is_first && !attributes->backtrace && attributes->layout;
  if (!is_first || !attributes->backtrace) {
    if (attributes != nullptr && !attributes->is_whiteout)
      totals_.counts.checksum += compute_data_checksum(id, *attributes);
    writer_.write_record(id.inode, data_object_);
    return totals_.counts.count_object(is_first ? Category::kDataWithoutBacktrace
                                                : Category::kDataBeyondFirstObject);
  }
  try {
    decode_own_backtrace(id.inode, *attributes, *attributes->backtrace, true);
  } catch (const cephfs::IncompatibleEncodingError&) {
    // A newer MDS would have written such a backtrace to the first data pool too.
    if (!is_secondary_pool_) throw;
    decode_own_backtrace(id.inode, {.has_loss_marker = attributes->has_loss_marker}, "", true);
  }
  // Not earlier: an object whose decoding throws is deferred, and visited again.
  totals_.counts.checksum += compute_data_checksum(id, *attributes);
  if (const auto plain = plain_encoder_.encode_first_object(id.inode, own_backtrace_, data_object_)) {
    writer_.write_payload(id.inode, *plain);
  } else {
    writer_.write_record(id.inode, own_backtrace_);
    writer_.write_record(id.inode, data_object_);
  }
  write_ancestors(id.inode);
  totals_.counts.count_object(own_backtrace_.is_corrupt ? Category::kDataWithCorruptBacktrace
                                                        : Category::kDataWithBacktrace);
}

void EvidenceExtractor::decode_own_backtrace(cephfs::InodeNumber inode, const ObjectAttributes& attributes,
                                             std::string_view bytes, bool is_data_object) {
  evidence::OwnBacktrace& record = own_backtrace_;
  record.is_corrupt = !evidence::try_decode_backtrace(bytes, inode, backtrace_);
  if (record.is_corrupt) backtrace_ = {.pool = pool_};
  if (is_data_object && bytes.size() > kMaxDataBacktraceBytes) truncate_ancestors(backtrace_.ancestors);
  if (!backtrace_.ancestors.empty()) chain_writer_.prefetch_claims(get_chain(inode));
  record.object_pool = pool_;
  record.has_loss_marker = attributes.has_loss_marker;
  if (const std::string_view layout = attributes.layout.value_or(""); layout != layout_bytes_) {
    record.layout = extract_layout(layout);
    layout_bytes_ = layout;
  }
  record.symlink_target = extract_symlink_target(attributes.symlink);

  const std::vector<cephfs::BackpointerView>& entries = backtrace_.ancestors;
  const cephfs::BackpointerView link = entries.empty() ? cephfs::BackpointerView{} : entries.front();
  record.parent = link.parent;
  record.name = link.name;
  record.version = link.version;
  record.depth = entries.size();
  record.has_high_ancestor_version =
      !entries.empty() && std::any_of(entries.begin() + 1, entries.end(), [](const auto& entry) {
        return entry.version > evidence::kMaxVersionLead;
      });
  record.inode_pool = backtrace_.pool == pool_ ? std::nullopt : std::optional(backtrace_.pool);
}

AncestorChain EvidenceExtractor::get_chain(cephfs::InodeNumber inode) const {
  return {inode, backtrace_.ancestors.front().parent, std::span(backtrace_.ancestors).subspan(1)};
}

void EvidenceExtractor::write_ancestors(cephfs::InodeNumber inode) {
  if (backtrace_.ancestors.empty()) return;
  chain_writer_.write_chain(get_chain(inode));
  const cephfs::InodeNumber top = backtrace_.ancestors.back().parent;
  if (!evidence::is_tree_root(top)) writer_.write_record(top, evidence::ParentReference{});
}

std::unique_ptr<DirfragVisitor> EvidenceExtractor::begin_dirfrag(cephfs::DirfragId dirfrag,
                                                                 const ObjectAttributes& attributes,
                                                                 std::string_view header) {
  append_to_manifest(totals_.manifest, "", cephfs::ObjectId{dirfrag.inode, dirfrag.frag.value},
                     attributes.version);
  if (attributes.backtrace) {
    decode_own_backtrace(dirfrag.inode, attributes, *attributes.backtrace, false);
    writer_.write_record(dirfrag.inode, own_backtrace_);
    write_ancestors(dirfrag.inode);
  }
  return std::make_unique<DirfragExtractor>(*this, dirfrag, attributes, header);
}

void EvidenceExtractor::visit_base_inode(cephfs::InodeNumber inode, std::string_view data) {
  append_to_manifest(totals_.manifest, "", cephfs::format_base_inode_object_name(inode));
  auto store = evidence::try_decode_base_inode(inode, data);
  totals_.counts.count_object(store ? Category::kBaseInode : Category::kCorruptBaseInode);
  if (!store) return;
  const cephfs::Dentry dentry = cephfs::make_primary_dentry(std::move(*store));
  writer_.write_record(inode, evidence::StoredPrimary{{}, evidence::summarize_inode(dentry)});
}

void EvidenceExtractor::visit_other_object(ObjectKind kind, std::string_view name) {
  if (kind == ObjectKind::kLog || kind == ObjectKind::kTable) append_to_manifest(totals_.manifest, "", name);
  switch (kind) {
    case ObjectKind::kLog:
      totals_.system_object_names.emplace_back(name);
      return totals_.counts.count_object(Category::kJournalOrPurgeQueue);
    case ObjectKind::kTable:
      if (name.find("_openfiles.") != std::string_view::npos) totals_.system_object_names.emplace_back(name);
      return totals_.counts.count_object(Category::kTable);
    case ObjectKind::kWhiteout:
      return totals_.counts.count_object(Category::kSnapshotWhiteout);
    default:
      return totals_.counts.count_object(Category::kUnrecognized);
  }
}

void EvidenceExtractor::forward_counts(const ObjectCounts& counts) {
  std::ranges::transform(totals_.counts.by_category, counts.by_category, totals_.counts.by_category.begin(),
                         std::plus());
  totals_.counts.dentry_count += counts.dentry_count;
  totals_.counts.checksum += counts.checksum;
}

void EvidenceExtractor::forward_record(cephfs::InodeNumber inode, std::string_view payload) {
  if (!payload.starts_with(kChainTag)) return writer_.write_payload(inode, payload);
  chain_writer_.write_chain(decode_chain(inode, payload, backtrace_.ancestors));
}

}  // namespace nsrebuild::scan

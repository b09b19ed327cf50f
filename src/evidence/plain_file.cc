#include "evidence/plain_file.h"

#include <absl/algorithm/container.h>
#include <dirent.h>

#include <cstring>

#include "evidence/inode_evidence.h"

namespace nsrebuild::evidence {
namespace {

constexpr size_t kMaxRetainedObjectCount = 64;

// A parent's offset from the masked inode is the same for siblings with consecutive numbers.
constexpr InodeNumber kSiblingMask = ~InodeNumber{0xff};

// A time, whose varint would be longer than its bytes.
template <class Integer>
struct Fixed {
  Integer value;
};
template <class Integer>
Fixed(Integer) -> Fixed<Integer>;

template <class Integer>
char* write_field(char* output, Integer value) {
  if constexpr (std::is_signed_v<Integer>) return write_varint(output, encode_zigzag(value));
  return write_varint(output, value);
}

template <class Integer>
char* write_field(char* output, Fixed<Integer> field) {
  std::memcpy(output, &field.value, sizeof(Integer));
  return output + sizeof(Integer);
}

template <class Integer>
void consume_field(std::string_view& input, Integer& value) {
  consume_serialized(input, value);
}

template <class Integer>
void consume_field(std::string_view& input, Fixed<Integer*> field) {
  if (input.size() < sizeof(Integer)) throw_serialization_error("stored record has a truncated time");
  std::memcpy(field.value, input.data(), sizeof(Integer));
  input.remove_prefix(sizeof(Integer));
}

template <class... Fields>
void decode_fields(std::string_view payload, std::string& name, Fields&&... fields) {
  payload.remove_prefix(1);  // The tag.
  (consume_field(payload, fields), ...);
  name = payload;
}

void decode_record(InodeNumber inode, std::string_view payload, PlainDentry& plain) {
  int64_t parent_offset = 0;
  decode_fields(payload, plain.address.name, plain.version, plain.size, Fixed{&plain.ctime_ceiling},
                plain.age_seconds, Fixed{&plain.birth_nanoseconds}, plain.uid, plain.pool,
                plain.truncate_sequence, plain.newest_snap_id, plain.address.frag.value, parent_offset);
  plain.address.parent = (inode & kSiblingMask) + parent_offset;
}

void decode_record(InodeNumber inode, std::string_view payload, PlainFirstObject& plain) {
  int64_t parent_offset = 0;
  decode_fields(payload, plain.name, plain.version, parent_offset, plain.stat.size,
                Fixed{&plain.stat.mtime_ns}, plain.pool, plain.stat.truncate_sequence, plain.depth);
  plain.parent = inode + parent_offset;
}

void expand_record(const PlainDentry& plain, EvidenceConsumer consume) {
  consume(StoredPrimary{plain.address,
                        {.version = plain.version,
                         .file_type = DT_REG,
                         .link_count = 1,
                         .size = plain.size,
                         .truncate_sequence = plain.truncate_sequence,
                         .layout = {plain.pool},
                         .ctime_ceiling = plain.ctime_ceiling,
                         .newest_snap_id = plain.newest_snap_id,
                         .first = std::max(plain.newest_snap_id + 1, cephfs::kFirstSnapId),
                         .birth_seconds = plain.ctime_ceiling - plain.age_seconds,
                         .birth_nanoseconds = plain.birth_nanoseconds,
                         .uid = plain.uid}});
}

void expand_record(const PlainFirstObject& plain, EvidenceConsumer consume) {
  consume(OwnBacktrace{.object_pool = plain.pool,
                       .parent = plain.parent,
                       .name = plain.name,
                       .version = plain.version,
                       .depth = plain.depth,
                       .layout = CompactLayout{plain.pool}});
  consume(DataObject{.pool = plain.pool, .stat = plain.stat});
}

// An empty payload has no valid tag.
uint8_t get_tag(std::string_view payload) { return payload.empty() ? UINT8_MAX : payload.front(); }

}  // namespace

// The name is last, and has no length.
template <class... Fields>
std::string_view PlainEncoder::encode_fields(std::string_view name, Fields... fields) {
  payload_.resize(std::max(payload_.size(), sizeof...(fields) * kMaxVarintBytes + name.size()));
  char* end = payload_.data();
  ((end = write_field(end, fields)), ...);
  return {payload_.data(), std::copy(name.begin(), name.end(), end)};
}

// The fields that neighbors share precede the name, so that the compressor finds one match for them all.
std::optional<std::string_view> PlainEncoder::encode_dentry(InodeNumber inode, const StoredPrimary& record) {
  const InodeSummary& summary = record.summary;
  if (summary.file_type != DT_REG || summary.flags != 0 || summary.link_count != 1 || summary.layout.custom ||
      summary.accounted_rstat || summary.versions || summary.directory) {
    return std::nullopt;
  }
  return encode_fields(record.address.name, kPlainDentryTag, summary.version, summary.size,
                       Fixed{summary.ctime_ceiling}, summary.ctime_ceiling - summary.birth_seconds,
                       Fixed{summary.birth_nanoseconds}, summary.uid, summary.layout.pool,
                       summary.truncate_sequence, summary.newest_snap_id, record.address.frag.value,
                       subtract_inodes(record.address.parent, inode & kSiblingMask));
}

std::optional<std::string_view> PlainEncoder::encode_first_object(InodeNumber inode,
                                                                  const OwnBacktrace& backtrace,
                                                                  const DataObject& object) {
  if (backtrace.object_pool != object.pool || backtrace.is_corrupt || backtrace.depth == 0 ||
      backtrace.inode_pool || !backtrace.layout || backtrace.layout->pool != object.pool ||
      backtrace.layout->custom || backtrace.symlink_target || backtrace.has_loss_marker ||
      backtrace.has_high_ancestor_version || !object.rados_namespace.empty() || object.index != 0 ||
      !object.stat) {
    return std::nullopt;
  }
  return encode_fields(backtrace.name, kPlainFirstObjectTag, backtrace.version,
                       subtract_inodes(backtrace.parent, inode), object.stat->size,
                       Fixed{object.stat->mtime_ns}, object.pool, object.stat->truncate_sequence,
                       backtrace.depth);
}

void expand_payload(InodeNumber inode, std::string_view payload, EvidenceConsumer consume) {
  if (get_tag(payload) == kPlainDentryTag) {
    PlainDentry dentry;
    decode_record(inode, payload, dentry);
    expand_record(dentry, consume);
  } else if (get_tag(payload) == kPlainFirstObjectTag) {
    PlainFirstObject object;
    decode_record(inode, payload, object);
    expand_record(object, consume);
  } else {
    consume(deserialize<Evidence>(payload));
  }
}

void PlainFile::reset(InodeNumber inode) {
  inode_ = inode;
  has_dentry_ = has_first_object_ = false;
  other_objects_.clear();
  if (other_objects_.capacity() > kMaxRetainedObjectCount) other_objects_.shrink_to_fit();
}

[[gnu::flatten]] bool PlainFile::try_add_payload(std::string_view payload) {
  const uint8_t tag = get_tag(payload);
  if (tag == kPlainDentryTag && !std::exchange(has_dentry_, true)) {
    decode_record(inode_, payload, dentry_);
  } else if (tag == kPlainFirstObjectTag && !std::exchange(has_first_object_, true)) {
    decode_record(inode_, payload, first_object_);
  } else if (tag == get_evidence_tag<DataObject>() && other_objects_.size() < kMaxSingleObjectCount) {
    deserialize_into(payload.substr(1), other_objects_.emplace_back());
  } else {
    return false;
  }
  return true;
}

void PlainFile::expand_records(EvidenceConsumer consume) const {
  if (has_dentry_) expand_record(dentry_, consume);
  if (has_first_object_) expand_record(first_object_, consume);
  for (const DataObject& object : other_objects_) consume(object);
}

DataObject* PlainFile::find_last_object() {
  const auto last = absl::c_max_element(other_objects_, [](const DataObject& left, const DataObject& right) {
    return left.index < right.index;
  });
  return last == other_objects_.end() ? nullptr : &*last;
}

bool PlainFile::is_consistent(const Settings& settings) const {
  const InodeNumber parent = dentry_.address.parent;
  const auto is_in_layout = [&](const DataObject& object) {
    return object.pool == dentry_.pool && object.rados_namespace.empty() && object.index > 0;
  };
  return has_dentry_ && has_first_object_ && cephfs::is_regular_inode(inode_) &&
         (cephfs::is_regular_inode(parent) || parent == cephfs::kRootInode) &&
         dentry_.pool == settings.data_pools.front() && first_object_.pool == dentry_.pool &&
         first_object_.parent == parent && first_object_.version <= dentry_.version &&
         first_object_.name == dentry_.address.name && cephfs::is_valid_dentry_name(dentry_.address.name) &&
         absl::c_all_of(other_objects_, is_in_layout) &&
         (first_object_.stat.size > 0 || dentry_.size == 0 || !settings.may_have_emptied_files);
}

bool PlainFile::is_intact() {
  if (other_objects_.size() + 1 <
      cephfs::get_object_count(cephfs::make_default_layout(dentry_.pool), dentry_.size))
    return false;
  const DataObject* last = find_last_object();
  // An empty last object does not end the data.
  return agrees_with_dentry(0, first_object_.stat) &&
         (last == nullptr ||
          (last->stat && last->stat->size > 0 && agrees_with_dentry(last->index, *last->stat)));
}

bool PlainFile::agrees_with_dentry(uint64_t index, const ObjectStat& stat) const {
  return stat.truncate_sequence <= dentry_.truncate_sequence &&
         cephfs::get_object_end_offset(cephfs::make_default_layout(dentry_.pool), index, stat.size) <=
             dentry_.size;
}

}  // namespace nsrebuild::evidence

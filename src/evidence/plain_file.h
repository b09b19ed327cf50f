// Short records for the evidence about an ordinary regular file, and the test that such a file is intact.
//
// Nearly all evidence is one StoredPrimary, one OwnBacktrace and one DataObject per file, most of whose
// fields have their usual values. The scanner writes those as a PlainDentry and a PlainFirstObject. Their
// tags follow those of Evidence. The decision rules see only the expanded records.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "evidence/records.h"
#include "evidence/settings.h"

namespace nsrebuild::evidence {

constexpr uint8_t kPlainDentryTag = std::variant_size_v<Evidence>;
constexpr uint8_t kPlainFirstObjectTag = kPlainDentryTag + 1;

// Related inodes have close numbers, so records store differences.
constexpr int64_t subtract_inodes(InodeNumber left, InodeNumber right) {
  return static_cast<int64_t>(left - right);
}

// A StoredPrimary of a regular file with one link, no flags, no snap realm and the default striping.
struct PlainDentry {
  uint64_t version = 0;
  uint64_t size = 0;
  uint32_t ctime_ceiling = 0;
  uint32_t age_seconds = 0;  // ctime_ceiling - birth_seconds, which is small for most files.
  uint32_t birth_nanoseconds = 0;
  uint32_t uid = 0;
  int64_t pool = -1;
  uint32_t truncate_sequence = 0;
  uint64_t newest_snap_id = 0;
  DentryAddress address;
};

// The DataObject of index 0 in the default RADOS namespace, and its OwnBacktrace. That is readable, has
// entries, names the object's pool and comes with that pool's default layout.
struct PlainFirstObject {
  uint64_t version = 0;
  InodeNumber parent = 0;
  ObjectStat stat;
  int64_t pool = -1;
  uint32_t depth = 0;
  std::string name;
};

// Each method returns a payload that is valid until the next call, or nullopt if the records are not plain.
class PlainEncoder {
 public:
  std::optional<std::string_view> encode_dentry(InodeNumber inode, const StoredPrimary& record);
  std::optional<std::string_view> encode_first_object(InodeNumber inode, const OwnBacktrace& backtrace,
                                                      const DataObject& object);

 private:
  template <class... Fields>
  std::string_view encode_fields(std::string_view name, Fields... fields);

  std::string payload_;
};

using EvidenceConsumer = absl::FunctionRef<void(Evidence&&)>;

// Calls `consume` with the records that a payload of kEvidenceDataset represents.
void expand_payload(InodeNumber inode, std::string_view payload, EvidenceConsumer consume);

// Collects the evidence about one inode while it consists of one PlainDentry, one PlainFirstObject and other
// DataObject records.
class PlainFile {
 public:
  // Starts collecting for `inode`, and keeps the allocated memory unless it is large.
  void reset(InodeNumber inode);
  // Returns false, and changes nothing, if the payload is another record or a second one of its type.
  bool try_add_payload(std::string_view payload);
  void expand_records(EvidenceConsumer consume) const;

  InodeNumber get_inode() const { return inode_; }
  const PlainDentry& get_dentry() const { return dentry_; }
  std::vector<DataObject>& get_other_objects() { return other_objects_; }
  // Returns the other object with the highest index, or null. is_intact needs its `stat`.
  DataObject* find_last_object();

  // Whether the records are one file's dentry, its matching backtrace and objects in its layout.
  bool is_consistent(const Settings& settings) const;
  // For a consistent file: whether it has every object, and they agree with its size. Then is_intact_file()
  // holds for the resolution of the expanded records.
  bool is_intact();

 private:
  bool agrees_with_dentry(uint64_t index, const ObjectStat& stat) const;

  InodeNumber inode_ = 0;
  bool has_dentry_ = false;
  bool has_first_object_ = false;
  PlainDentry dentry_;
  PlainFirstObject first_object_;
  std::vector<DataObject> other_objects_;
};

}  // namespace nsrebuild::evidence

// What the checks of the plan keep of the scan's records, before any decision rule has changed them. Keys are
// evidence::get_inode_key() of an inode.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/task.h"
#include "evidence/index_ranges.h"
#include "evidence/records.h"

namespace nsrebuild::check {

using cephfs::InodeNumber;
using cephfs::SnapId;
using evidence::SnapIds;
using evidence::SnapRange;

struct DentryFact {
  enum Origin : uint8_t {
    kJournaled,
    kJournaledNull,
    kJournaledUpdate,  // Some dentry has the name from `range.first` on. The inode is unknown.
    kPrior,            // A stored dentry that the plan removes or replaces.
    kPlanned,
  };
  std::string name;
  Origin origin = kJournaled;
  InodeNumber inode = 0;
  SnapRange range;
  std::optional<uint64_t> version;  // A stored remote dentry has none.
  // These are set for kPrior and kPlanned.
  uint8_t file_type = 0;
  bool is_primary = false;
  cephfs::Frag frag;
  std::vector<SnapRange> root_only_ranges;  // Of a planned primary dentry.
  NSREBUILD_FIELDS(name, origin, inode, range, version, file_type, is_primary, frag, root_only_ranges)

  bool is_head() const { return range.last == cephfs::kHeadSnapId; }
};
// Key: the parent. The records of one name are adjacent.
constexpr Dataset<DentryFact> kDentryFactsDataset{"check_dentries"};

// A stored dentry, or a journaled one other than a remote head dentry.
struct LinkFact {
  InodeNumber parent = 0;
  std::string name;
  SnapRange range;
  uint64_t version = 0;       // Of a head dentry.
  bool is_hard_link = false;  // The inode can have other names in the same snapshot.
  bool is_stored = true;  // The scan does not say so for a snapshot dentry, which always counts as stored.
  NSREBUILD_FIELDS(parent, name, range, version, is_hard_link, is_stored)

  bool is_head() const { return range.last == cephfs::kHeadSnapId; }
};

struct InodeFacts {
  std::vector<LinkFact> links;
  SnapIds own_snap_ids;  // Of a directory. Some may have been removed.
  std::optional<SnapIds> purge_context;
  bool is_deleted = false;
  bool has_objects = false;   // Whiteouts count.
  bool is_root_only = false;  // According to a stored dentry. The mode of a file is unknown.
  NSREBUILD_FIELDS(links, own_snap_ids, purge_context, is_deleted, has_objects, is_root_only)
};
// Key: the inode. A file has none if it has objects, one location and at most one stored dentry.
constexpr Dataset<InodeFacts> kInodeFactsDataset{"check_inodes"};

using ObjectLocation = std::pair<int64_t, std::string>;  // A pool and a RADOS namespace.
struct DatalessFile {
  std::vector<evidence::DataObject> first_objects;
  std::map<ObjectLocation, evidence::IndexRanges> later_objects;  // They may be whiteouts.
  std::vector<evidence::Whiteout> whiteouts;
  std::optional<evidence::StoredPrimary> dentry;
  bool has_pending_backtrace = false;    // A journal shows that the MDS had yet to write object 0.
  bool is_known_to_earlier_job = false;  // It has a loss marker or an InheritedDentry.
  NSREBUILD_FIELDS(first_objects, later_objects, whiteouts, dentry, has_pending_backtrace,
                   is_known_to_earlier_job)
};
// Key: the inode. A regular file with a recorded size above 0, and no data in object 0.
constexpr Dataset<DatalessFile> kDatalessFilesDataset{"check_dataless_files"};

// Writes the three datasets, from the records of one inode after another.
class FactRecorder {
 public:
  explicit FactRecorder(engine::TaskContext& context) : context_(context) {}

  void add_record(InodeNumber inode, const evidence::Evidence& record);
  // Call after the last record of `inode`.
  void finish_inode(InodeNumber inode);

 private:
  using Location = std::pair<InodeNumber, std::string>;
  struct Collector;
  struct InodeState {
    InodeFacts facts;
    DatalessFile file;
    std::map<ObjectLocation, evidence::IndexBitmap> later_objects;
    // The newest of each location, since a scanner may omit the others.
    std::map<Location, LinkFact> journaled_primaries;
    bool is_directory = false;
    bool has_recorded_data = false;
    bool has_first_object_data = false;
    uint32_t birth_seconds = 0;
    std::optional<uint32_t> deletion_seconds;
  };

  engine::TaskContext& context_;
  InodeState state_;
};

}  // namespace nsrebuild::check

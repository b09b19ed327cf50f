// The data objects that a replaced job has listed, and that have disappeared without an MDS or a mount.
#pragma once

#include <span>

#include "engine/groups.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::planner {

struct LostObject {
  evidence::DataObject object;
  bool may_be_whiteout = false;  // It was only listed, so snapshot trimming may have removed it.
  bool is_overwritten =
      false;  // It exists, and another program has written it after a mount had changed the file.
  static constexpr size_t kRequiredFieldCount = 2;
  NSREBUILD_FIELDS(object, may_be_whiteout, is_overwritten)
};
// Key: the inode. A record may be repeated, and its object may have been written again.
constexpr Dataset<LostObject> kLostObjectsDataset{"lost_objects"};

// Returns the indexes of the records of `key` whose objects are in `layout`, ascending.
std::vector<uint64_t> read_lost_indexes(engine::GroupReader<LostObject>& reader, uint64_t key,
                                        const cephfs::FileLayout& layout);

// Adds a finding if one of `lost_objects` is overwritten.
void report_overwritten_object(std::span<const LostObject> lost_objects, rules::Resolution& resolution);

// Adds a finding if one of `lost_objects` may have made the file larger than it is in `resolution`.
// check_objects reports those within the size.
void report_lost_file_end(std::span<const LostObject> lost_objects, const evidence::InodeEvidence& evidence,
                          const evidence::Settings& settings, rules::Resolution& resolution);

}  // namespace nsrebuild::planner

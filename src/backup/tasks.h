// The task functions of backup/stages.h, and the datasets between them. Each key is
// evidence::get_inode_key().
#pragma once

#include <variant>

#include "backup/format.h"
#include "engine/task.h"
#include "job/backend.h"

namespace nsrebuild::backup {

// Key: the inode. An Observation.
constexpr char kObservationsDataset[] = "observations";
// Key: the directory. A StoredLink.
constexpr char kStoredLinksDataset[] = "stored_links";
// The records of kChildTable and kJournaledTable.
constexpr char kChildrenDataset[] = "children";
constexpr char kJournaledDataset[] = "journaled";
// Key: a Table. The SegmentInfo of each of its segments.
constexpr char kSegmentsDataset[] = "segments";

constexpr char kInodesCounter[] = "inodes";
constexpr char kCorruptDentriesCounter[] = "corrupt_dentries";

struct StoredInode {
  uint64_t version = 0;
  InodeRecord record;
  NSREBUILD_FIELDS(version, record)
};

// A stored primary dentry, or the name of a hard link.
using Observation = std::variant<StoredInode, DentryName>;

struct StoredLink {
  std::string name;
  InodeNumber inode = 0;
  uint64_t fnode_version = 0;
  NSREBUILD_FIELDS(name, inode, fnode_version)
};

// Writes scan::kSystemObjectsDataset for the rank in its key range. The parameters are the metadata pool.
void list_journal_objects(engine::TaskContext& context);
// A task of scan::make_pool_tasks.
void scan_dirfrags(engine::TaskContext& context);
// Applies the journals to the stored hard links, and passes the names on to their inodes.
void resolve_links(engine::TaskContext& context);
// The parameters of these two are BackupParameters. The first writes kInodeTable, the second `table`.
void write_inodes(engine::TaskContext& context, const job::Backend& backend);
void write_index(engine::TaskContext& context, const job::Backend& backend, Table table, const char* dataset);

}  // namespace nsrebuild::backup

// The task functions of backup/stages.h, and the datasets between them. Each key is
// evidence::get_inode_key().
#pragma once

#include <variant>

#include "backup/format.h"
#include "engine/task.h"
#include "job/backend.h"

namespace nsrebuild::backup {

// The records of kChildTable and kJournaledTable.
constexpr Dataset<InodeNumber> kChildrenDataset{"children"};
constexpr Dataset<NoPayload> kJournaledDataset{"journaled"};
// Key: a Table. One record for each of its segments.
constexpr Dataset<SegmentInfo> kSegmentsDataset{"segments"};

constexpr char kInodesCounter[] = "inodes";
constexpr char kCorruptDentriesCounter[] = "corrupt_dentries";

struct StoredInode {
  uint64_t version = 0;
  InodeRecord record;
  NSREBUILD_FIELDS(version, record)
};

// A stored primary dentry, or the name of a hard link.
using Observation = std::variant<StoredInode, DentryName>;
// Key: the inode.
constexpr Dataset<Observation> kObservationsDataset{"observations"};

struct StoredLink {
  std::string name;
  InodeNumber inode = 0;
  uint64_t fnode_version = 0;
  NSREBUILD_FIELDS(name, inode, fnode_version)
};
// Key: the directory.
constexpr Dataset<StoredLink> kStoredLinksDataset{"stored_links"};

// Writes scan::kSystemObjectsDataset for the rank in its key range. The parameters are the metadata pool.
void list_journal_objects(engine::TaskContext& context);
// A task of scan::make_pool_tasks.
void scan_dirfrags(engine::TaskContext& context);
// Applies the journals to the stored hard links, and passes the names on to their inodes.
void resolve_links(engine::TaskContext& context);
// The parameters of these two are BackupParameters. The first writes kInodeTable, the second `table`.
void write_inodes(engine::TaskContext& context, const job::Backend& backend);
void write_index(engine::TaskContext& context, const job::Backend& backend, Table table,
                 std::string_view dataset);

}  // namespace nsrebuild::backup

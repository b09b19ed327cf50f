// The task functions of backup/stages.h, and the datasets between them. Each key is
// evidence::get_inode_key().
#pragma once

#include <variant>

#include "backup/format.h"
#include "cephfs/frag.h"
#include "engine/stage.h"
#include "job/backend.h"

namespace nsrebuild::backup {

// The records of kChildTable and kJournaledTable.
constexpr Dataset<InodeNumber> kChildrenDataset{"children"};
constexpr Dataset<NoPayload> kJournaledDataset{"journaled"};
// Key: a Table. One record for each of its segments.
constexpr Dataset<SegmentInfo> kSegmentsDataset{"segments"};

constexpr char kInodesCounter[] = "inodes";
constexpr char kCorruptDentriesCounter[] = "corrupt_dentries";
constexpr char kRereadDirectoriesCounter[] = "reread_directories";
constexpr char kDamagedDirectoriesCounter[] = "damaged_directories";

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

struct DirectoryDentry {
  DentryName name;
  uint64_t version = 0;
  NSREBUILD_FIELDS(name, version)
};
// An earlier round of check_coverage has found no dirfrag for some hash.
using UncoveredMark = NoPayload;
// A frag is that of a dirfrag with a readable fnode, which has been read to its end.
using Coverage = std::variant<cephfs::Frag, DirectoryDentry, UncoveredMark>;
// Key: the directory.
constexpr Dataset<Coverage> kCoverageDataset{"coverage"};

// Returns the stage of the scan that runs `function` for the time `index`, from 0.
engine::StageSpec make_repeated_stage(const char* function, uint32_t index);
std::string format_expire_counter(cephfs::Rank rank);
// `location` is an object or an offset.
[[noreturn]] void refuse_damaged_journal(cephfs::Rank rank, std::string_view location);
// Records a dirfrag as scan_dirfrags does. Returns false if an MDS has deleted it meanwhile.
bool read_dirfrag(engine::TaskContext& context, store::PoolId pool, cephfs::DirfragId dirfrag,
                  std::string_view header);

// Writes scan::kSystemObjectsDataset for the rank in its key range, and counts its expire position. The
// parameters are the metadata pool.
void list_journal_objects(engine::TaskContext& context);
// A task of scan::make_pool_tasks.
void scan_dirfrags(engine::TaskContext& context);
// One round of the check that each directory is read whole. The parameters are the metadata pool.
void check_coverage(engine::TaskContext& context);
// Applies the journals to the stored hard links, and passes the names on to their inodes.
void resolve_links(engine::TaskContext& context);
// The parameters of these two are BackupParameters. The first writes kInodeTable, the second `table`.
void write_inodes(engine::TaskContext& context, const job::Backend& backend);
void write_index(engine::TaskContext& context, const job::Backend& backend, Table table,
                 std::string_view dataset);

}  // namespace nsrebuild::backup

// Which of a rank's two journal inodes holds its journal, if the journal pointer may be lost or corrupt.
#pragma once

#include <optional>

#include "cephfs/journal.h"

namespace nsrebuild::cephfs {

struct JournalLocation {
  InodeNumber inode = 0;
  std::optional<InodeNumber> fallback_inode;  // It applies only if `inode` has no object.
  bool is_pointer_valid = false;
};

// `pointer` is default-constructed if it is absent or undecodable.
inline JournalLocation locate_journal(Rank rank, const JournalPointer& pointer) {
  const InodeNumber default_inode = get_journal_inode(rank);
  const InodeNumber backup_inode = get_backup_journal_inode(rank);
  if (pointer.front != default_inode && pointer.front != backup_inode)
    return {default_inode, backup_inode, false};
  // `back` holds an unfinished copy or an obsolete journal, or it is the block of publish/replay_block.h.
  if (pointer.back != 0 && pointer.back != get_journal_pointer_inode(rank))
    return {pointer.front, std::nullopt, true};
  // The two inodes differ in one bit. Also, an MDS that finds no pointer writes one that names the default
  // inode, wherever the journal is.
  return {pointer.front, pointer.front == default_inode ? backup_inode : default_inode, true};
}

}  // namespace nsrebuild::cephfs

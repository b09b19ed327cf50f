// Decides whose report may show a path. Only owners and modes count, without the bits that an ACL denies to
// anyone, since the members of groups are unknown. If in doubt, only the administrator's report shows it.
#pragma once

#include "planner/records.h"

namespace nsrebuild::planner {

// rules::place_inode passes the inode's uid in AuditRecord::readers.
EntryOwner get_entry_owner(const AuditRequest& request);

// For an entry of `parent`, whose ancestors are loaded. Deleted directories count at their last known links.
//
// - uid: the owner of the entry, if that is a directory or the path is public, or else the owner of `parent`.
//   That user must be able to search each directory above.
// - gid: the group that can list all directories that are not public.
//
// If a directory of the path has moved or changed its mode, only the user who owns both the entry and
// `parent` gets a former name.
rules::PathReaders find_path_readers(const Ancestry& ancestry, InodeNumber parent, const EntryOwner& owner,
                                     NameAge age = NameAge::kCurrent);
// The same for the path of `directory`, whose row is loaded too.
rules::PathReaders find_directory_readers(const Ancestry& ancestry, InodeNumber directory);

}  // namespace nsrebuild::planner

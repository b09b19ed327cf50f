#include "restore/reason.h"

namespace nsrebuild::restore {

ReasonInfo get_reason_info(Reason reason) {
  switch (reason) {
    case Reason::kNotListed:
      return {"not-listed", "The listing has no line with its inode or its path."};
    case Reason::kOtherInode:
      return {"other-inode", "The source has another inode at its path, or its number at another path."};
    case Reason::kNewerThanListing:
      return {"newer-than-listing", "Its line has no inode, and nothing shows that it predates the listing."};
    case Reason::kOtherType:
      return {"other-type", "Its line is for another file type, or for a symlink that cannot be recreated."};
    case Reason::kConflictingLines:
      return {"conflicting-lines", "Several lines give it different attributes."};
    case Reason::kListedAsLocked:
      return {"listed-as-locked", "The source has it as the repair left it, so it may date from after that."};
    case Reason::kInLostFound:
      return {"in-lost-found", "It is in lost+found, so its surroundings show no owner."};
    case Reason::kLocationUnknown:
      return {"location-unknown", "It is the root, or the plan does not have its ancestors."};
    case Reason::kNoOwner:
      return {"no-owner", "No entry of a user survives below it, and it is in no private directory."};
    case Reason::kSeveralOwners:
      return {"several-owners", "Entries of several users survive there, and do not show who had access."};
    case Reason::kUnknownEntries:
      return {"unknown-entries", "Its owner could replace entries whose owners are unknown."};
    case Reason::kTooLarge:
      return {"too-large", "More than 10 million entries would have to be read."};
    case Reason::kNotPrivate:
      return {"not-private", "The file is in no private directory, so several users may have created it."};
    case Reason::kHardLink:
      return {"hard-link", "The file has or had a name that may be outside the private directory."};
    case Reason::kInodeReused:
      return {"inode-reused", "Two inodes may have had its number, so it may hold another user's data."};
    case Reason::kChanged:
      return {"changed", "Somebody has changed its owner, group, mode or ACL, or moved a symlink's file."};
    case Reason::kDeleted:
      return {"deleted", "It has been deleted since the repair."};
    case Reason::kLogDamaged:
      return {"log-damaged", "Its record in the change log cannot be read."};
    case Reason::kNotInBackup:
      return {"not-in-backup", "It is newer than the backup, or was moved while that ran."};
    case Reason::kBackupDamaged:
      return {"backup-damaged", "The backup's segment with its number fails its checksum, or is absent."};
    case Reason::kPossiblyDeleted:
      return {"possibly-deleted",
              "It was deleted or renamed since the backup, or nothing shows that it was not."};
    case Reason::kLinkUncounted:
      return {"link-uncounted", "No surviving link count and ctime show that the file still had this name."};
    case Reason::kParentMissing:
      return {"parent-missing", "Its directory does not exist, and does not return."};
    case Reason::kNameTaken:
      return {"name-taken", "Another entry has the name now, or the inode has left its location."};
    case Reason::kEncodedName:
      return {"encoded-name", "Its name is encrypted or case-folded."};
    case Reason::kUpdateLost:
      return {"update-lost", "The source has a change of it or of an ancestor that the filesystem has lost."};
    case Reason::kMdsError:
      return {"mds-error", "The MDS has refused it, as a warning says. A repetition tries again."};
    case Reason::kMovedAside:
      return {"moved-aside", "A user saved it twice just then. The first version is .nsrebuild-<inode>."};
  }
  return {};
}

}  // namespace nsrebuild::restore

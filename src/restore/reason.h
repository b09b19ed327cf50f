// Why an inode does not get its attributes or a name back. docs/restore-attributes.md lists the codes.
#pragma once

#include <cstdint>
#include <string_view>

namespace nsrebuild::restore {

enum class Reason : uint8_t {
  kNotListed,
  kOtherInode,
  kNewerThanListing,
  kOtherType,
  kConflictingLines,
  kListedAsLocked,
  kInLostFound,
  kLocationUnknown,
  kNoOwner,
  kSeveralOwners,
  kUnknownEntries,
  kTooLarge,
  kNotPrivate,
  kHardLink,
  kInodeReused,
  kChanged,
  kDeleted,
  kLogDamaged,
  kNotInBackup,
  kBackupDamaged,
  kPossiblyDeleted,
  kLinkUncounted,
  kParentMissing,
  kNameTaken,
  kEncodedName,
  kUpdateLost,
  kMdsError,
  kMovedAside,
};

struct ReasonInfo {
  std::string_view code;  // Stable.
  std::string_view description;
};

ReasonInfo get_reason_info(Reason reason);

}  // namespace nsrebuild::restore

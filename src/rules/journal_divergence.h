// The rule for whether a stored dirfrag continues another history than a journal's entries do.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cephfs/dirfrag.h"

namespace nsrebuild::rules {

// The newest journaled versions of one dirfrag.
struct JournaledDirfrag {
  uint64_t fnode_version = 0;
  cephfs::Time rctime;                              // It never decreases, even if the clients' clocks differ.
  std::map<std::string, uint64_t> dentry_versions;  // By omap key.
};

struct StoredDirfragHeader {
  std::optional<cephfs::Fnode> fnode;  // Absent if it is unreadable.
  cephfs::Time object_mtime;
};

// Returns the stored keys and values of JournaledDirfrag::dentry_versions.
using StoredDentryReader = absl::FunctionRef<std::vector<std::pair<std::string, std::string>>()>;

// Whether the dirfrag has a change that is later than `last_stamp`, that of the journal's entries, at a lower
// version than theirs. A recovery and the mount write versions above those of every entry that they apply.
bool has_later_lower_version(const StoredDirfragHeader& stored, StoredDentryReader read_dentries,
                             const JournaledDirfrag& journaled, cephfs::Time last_stamp);

}  // namespace nsrebuild::rules

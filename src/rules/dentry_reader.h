// How a rule obtains the bytes of a dentry, of which the evidence has only a summary.
#pragma once

#include <absl/functional/function_ref.h>

#include "rules/resolution.h"

namespace nsrebuild::rules {

// Returns the primary dentry that `source` has of the inode that the rule is about.
using DentryReader = absl::FunctionRef<cephfs::Dentry(const DentrySource& source)>;

}  // namespace nsrebuild::rules

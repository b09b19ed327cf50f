// The rules that compare an inode's link with the evidence about its directory.
#pragma once

#include <absl/functional/function_ref.h>

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Returns an empty Resolution unless the inode is a directory. `evidence` needs no data objects.
Resolution resolve_if_directory(InodeEvidence evidence, const Settings& settings);

bool is_deleted_directory(const Resolution& resolution);

// Returns the result of resolve_if_directory, which is valid until the next call.
using DirectoryResolver = absl::FunctionRef<const Resolution&(InodeNumber)>;

// Whether the directory is removed, or its dirfrag is lost or is stored at the version of `backtrace` or
// later. Only a lower version shows a rollback to before the backtrace.
bool is_superseded_link(const evidence::OwnBacktrace& backtrace, DirectoryResolver resolve_directory);

// Whether `link` is a journal's, and the intact dirfrag of `parent` was stored at its version or later. The
// inode must have no stored dentry there.
bool is_absent_from_later_dirfrag(const Claim& link, const Resolution& parent);

}  // namespace nsrebuild::rules

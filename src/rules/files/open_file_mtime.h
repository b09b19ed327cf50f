// The mtime of a file whose newest record has client_ranges, which can outlast its close.
//
// The MDS's file recovery takes the newest mtime of all objects. That of object 0 is often the time of its
// backtrace write, and a client may have set an earlier mtime since its writes. For a file that was closed,
// either would replace a correct mtime.
#pragma once

#include <optional>

#include "evidence/inode_evidence.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Returns the index in `objects` of the object whose writer_id resolve_open_file_mtime needs and lacks.
std::optional<size_t> find_unknown_writer(const std::vector<evidence::DataObject>& objects,
                                          const InodeSummary& summary);

// Sets file.mtime_ns to that of the newest write that `summary` does not record, and reports an object whose
// later mtime may or may not be of one.
void resolve_open_file_mtime(const InodeEvidence& evidence, Resolution& resolution);

}  // namespace nsrebuild::rules

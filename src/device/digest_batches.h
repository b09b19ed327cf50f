// Digests an OSD's copy of each object of a PG, for a comparison with the other copies.
#pragma once

#include "bluestore/osd_reader.h"
#include "scan/osd_protocol.h"

namespace nsrebuild::device {

// Like scan::build_batches, for BatchFormat::kDigests. `cursor` has the positions of `request`.
void build_digest_batches(bluestore::PgCursor& cursor, const scan::BatchRequest& request,
                          const std::function<bool(scan::Batch&)>& consume);

}  // namespace nsrebuild::device

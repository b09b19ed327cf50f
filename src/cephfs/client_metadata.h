// client_metadata_t: what a client reports about itself when it opens a session. The MDS verifies none of it.
#pragma once

#include <map>
#include <string>

#include "cephfs/journal_event.h"
#include "cephfs/session_map.h"

namespace nsrebuild::cephfs {

// Keys include "hostname" and "entity_id".
using ClientMetadata = std::map<std::string, std::string>;

// These decode envelope.tail. The result is empty for an encoding from before Mimic.
ClientMetadata decode_client_metadata(const Session& session);
ClientMetadata decode_client_metadata(const SessionEvent& event);

}  // namespace nsrebuild::cephfs

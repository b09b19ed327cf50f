// The clients that session maps and journal events name.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cephfs/journal_event.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

// The addresses of each client, by its global id, as `osd blocklist add` takes them. A client that only its
// requests or a corrupt session name has none.
using RecordedClients = std::map<uint64_t, std::set<std::string>>;

void merge_clients(const RecordedClients& source, RecordedClients& clients);

// A closed session counts too: its client may have been evicted with dirty data. Returns false if the event's
// list of clients is corrupt.
bool add_event_clients(const cephfs::JournalEvent& event, RecordedClients& clients);

struct StoredSessions {
  RecordedClients clients;
  uint64_t version = 0;
  bool is_damaged = false;
};

StoredSessions read_session_map(store::ObjectReader& reader, store::PoolId metadata_pool, cephfs::Rank rank);

}  // namespace nsrebuild::scan

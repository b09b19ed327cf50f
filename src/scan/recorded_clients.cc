#include "scan/recorded_clients.h"

#include <absl/strings/numbers.h>

#include "cephfs/session_map.h"
#include "store/omap_paging.h"

namespace nsrebuild::scan {
namespace {

// The sessions of a newer release count as lost.
bool try_decoding(const std::function<void()>& decode) {
  try {
    decode();
    return true;
  } catch (const cephfs::IncompatibleEncodingError&) {
    return false;
  } catch (const cephfs::DecodeError&) {
    return false;
  }
}

void add_client(const cephfs::EntityInstance& client, RecordedClients& clients) {
  if (client.name.type != cephfs::kClientEntity) return;
  std::set<std::string>& addresses = clients[client.name.number];
  if (const auto address = cephfs::format_entity_address(client.address)) addresses.insert(*address);
}

void add_clients(const std::map<int64_t, cephfs::EntityInstance>& instances, RecordedClients& clients) {
  for (const auto& [id, client] : instances) add_client(client, clients);
}

void add_metablob(const cephfs::MetaBlob& metablob, RecordedClients& clients) {
  add_client({metablob.client}, clients);
  for (const auto& [request, oldest_id] : metablob.client_requests) add_client({request.client}, clients);
  for (const auto& [request, oldest_id] : metablob.client_flushes) add_client({request.client}, clients);
  for (const auto& [dirfrag, lump] : metablob.lumps) {
    for (const cephfs::FullBit& bit : lump.full_bits) {
      for (const auto& [id, range] : bit.store.inode.client_ranges) clients.try_emplace(id);
    }
  }
}

}  // namespace

void merge_clients(const RecordedClients& source, RecordedClients& clients) {
  for (const auto& [id, addresses] : source) clients[id].insert(addresses.begin(), addresses.end());
}

bool add_event_clients(const cephfs::JournalEvent& event, RecordedClients& clients) {
  const auto add_body = [&](const auto& body) {
    if constexpr (requires { body.client; }) add_client(body.client, clients);
    if constexpr (requires { body.clients; }) add_clients(body.clients, clients);
    if constexpr (requires { body.metablob; }) add_metablob(body.metablob, clients);
    if constexpr (requires { body.client_map; }) {
      if (!body.client_map.empty())
        return try_decoding([&] { add_clients(cephfs::decode_client_map(body.client_map), clients); });
    }
    return true;
  };
  return std::visit(add_body, event.body);
}

StoredSessions read_session_map(store::ObjectReader& reader, store::PoolId metadata_pool, cephfs::Rank rank) {
  constexpr std::string_view kKeyPrefix = "client.";
  const store::ObjectId object{metadata_pool, "", cephfs::format_session_map_object_name(rank)};
  const std::string header = reader.read_object({.object = object, .omap_header = true}).omap_header;
  StoredSessions sessions;
  sessions.is_damaged =
      !try_decoding([&] { sessions.version = cephfs::decode_session_map_header(header).version; });
  store::for_each_omap_entry(reader, object, "", [&](const std::string& key, const std::string& value) {
    uint64_t id = 0;
    const bool has_id = key.starts_with(kKeyPrefix) && absl::SimpleAtoi(key.substr(kKeyPrefix.size()), &id);
    if (has_id) sessions.clients.try_emplace(id);
    // The key of an interlock has no value.
    if (has_id || !value.empty())
      sessions.is_damaged |=
          !try_decoding([&] { add_client(cephfs::decode_session(value).client, sessions.clients); });
  });
  return sessions;
}

}  // namespace nsrebuild::scan

// A rank's client sessions (format_session_map_object_name): an omap header, and one omap entry per session.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "cephfs/types.h"

namespace nsrebuild::cephfs {

constexpr uint8_t kClientEntity = 8;

// entity_name_t
struct EntityName {
  uint8_t type = 0;
  int64_t number = 0;

  auto operator<=>(const EntityName&) const = default;
  NSREBUILD_FIELDS(type, number)
};

// entity_addr_t
struct EntityAddress {
  uint32_t type = 0;
  uint32_t nonce = 0;
  std::string socket_address;  // A sockaddr.
  // Version 0 is the legacy encoding: a 128-byte socket_address whose family is big-endian.
  Envelope envelope{1, 1};

  bool operator==(const EntityAddress&) const = default;
};

// Returns "<ip>:<port>/<nonce>" as `osd blocklist add` takes it, or nothing unless `address` is the IPv4 or
// IPv6 address of a single client.
std::optional<std::string> format_entity_address(const EntityAddress& address);

// entity_inst_t
struct EntityInstance {
  EntityName name;
  EntityAddress address;

  bool operator==(const EntityInstance&) const = default;
};

// An object with this omap header, no keys and no data is an empty session map.
struct SessionMapHeader {
  uint64_t version = 0;
  Envelope envelope{1, 1};

  bool operator==(const SessionMapHeader&) const = default;
};

SessionMapHeader decode_session_map_header(std::string_view bytes);
std::string encode_session_map_header(const SessionMapHeader& header);

// session_info_t, an omap value. The fields after `client` stay in envelope.tail.
struct Session {
  EntityInstance client;
  Envelope envelope{7, 7};

  bool operator==(const Session&) const = default;
};

Session decode_session(std::string_view bytes);
std::string encode_session(const Session& session);

// The client_map of an EUpdate or EImportStart: the sessions that came with imported capabilities.
std::map<int64_t, EntityInstance> decode_client_map(std::string_view bytes);

}  // namespace nsrebuild::cephfs

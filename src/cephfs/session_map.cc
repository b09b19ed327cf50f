#include "cephfs/session_map.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, SessionMapHeader> header) {
  codec.transcode_envelope({"session map header", 1, 1}, header,
                           [&](Codec& fields, uint8_t /*version*/) { fields(header.version); });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, Session> session) {
  codec.transcode_envelope({"session_info_t", 2, 7}, session,
                           [&](Codec& fields, uint8_t /*version*/) { fields(session.client); });
}

}  // namespace wire

std::optional<std::string> format_entity_address(const EntityAddress& address) {
  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
  } socket{};
  const size_t length = address.socket_address.copy(reinterpret_cast<char*>(&socket), sizeof(socket));
  const int family = address.envelope.version == 0 ? ntohs(socket.ipv4.sin_family) : socket.ipv4.sin_family;
  // In the blocklist, port 0 with nonce 0 stands for every client and daemon on the host.
  if (address.nonce == 0 && socket.ipv4.sin_port == 0) return std::nullopt;
  char host[INET6_ADDRSTRLEN];
  if (family == AF_INET && length >= sizeof(socket.ipv4)) {
    inet_ntop(family, &socket.ipv4.sin_addr, host, sizeof(host));
    return fmt::format("{}:{}/{}", host, ntohs(socket.ipv4.sin_port), address.nonce);
  }
  if (family == AF_INET6 && length >= sizeof(socket.ipv6)) {
    inet_ntop(family, &socket.ipv6.sin6_addr, host, sizeof(host));
    return fmt::format("[{}]:{}/{}", host, ntohs(socket.ipv6.sin6_port), address.nonce);
  }
  return std::nullopt;
}

SessionMapHeader decode_session_map_header(std::string_view bytes) {
  return wire::decode_prefix<SessionMapHeader>(bytes, "session map header");
}

std::string encode_session_map_header(const SessionMapHeader& header) { return wire::encode(header); }

Session decode_session(std::string_view bytes) { return wire::decode_prefix<Session>(bytes, "session"); }

std::string encode_session(const Session& session) { return wire::encode(session); }

std::map<int64_t, EntityInstance> decode_client_map(std::string_view bytes) {
  return wire::decode_prefix<std::map<int64_t, EntityInstance>>(bytes, "client map");
}

}  // namespace nsrebuild::cephfs

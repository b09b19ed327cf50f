#include "cephfs/client_metadata.h"

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace {

using InodeRanges = std::vector<InodeRange>;

template <class... Fields>
ClientMetadata decode_metadata_after(std::string_view bytes) {
  wire::Reader reader(bytes, "session");
  std::tuple<Fields...> skipped_fields;
  std::apply(reader, skipped_fields);
  ClientMetadata metadata;
  reader.transcode_envelope({"client_metadata_t", 1, 3}, metadata,
                            [&](wire::Reader& fields, uint8_t /*version*/) { fields(metadata); });
  return metadata;
}

}  // namespace

ClientMetadata decode_client_metadata(const Session& session) {
  if (session.envelope.version < 7) return {};
  // Completed requests, preallocated and used inodes, completed flushes, and the key's type and id.
  return decode_metadata_after<std::map<uint64_t, InodeNumber>, InodeRanges, InodeRanges, std::set<uint64_t>,
                               uint32_t, std::string>(session.envelope.tail);
}

ClientMetadata decode_client_metadata(const SessionEvent& event) {
  if (event.envelope.version < 5) return {};
  // The session map's version, the freed inodes, and the inode table's version.
  return decode_metadata_after<uint64_t, InodeRanges, uint64_t>(event.envelope.tail);
}

}  // namespace nsrebuild::cephfs

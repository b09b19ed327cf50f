#include "cephfs/dirfrag.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace {

constexpr char kHeadSuffix[] = "head";

// The lower-case marker of each DentryKind.
constexpr std::string_view kMarkers = "ilr";

char get_marker(const Dentry& dentry) {
  const char marker = kMarkers[static_cast<size_t>(dentry.kind)];
  return dentry.has_legacy_marker ? absl::ascii_toupper(marker) : marker;
}

[[gnu::noinline]] void reset_dentry(Dentry& dentry, char marker) {
  const size_t index = kMarkers.find(absl::ascii_tolower(marker));
  if (index == std::string_view::npos) wire::throw_decode_error("dentry", "has an unknown marker");
  dentry = {.kind = static_cast<DentryKind>(index), .has_legacy_marker = absl::ascii_isupper(marker)};
}

// The fields between the marker and Dentry::trailing_bytes.
template <class Codec>
void transcode_dentry_body(Codec& codec, wire::Ref<Codec, Dentry> dentry) {
  if (dentry.kind == DentryKind::kOpaque) return;
  if (dentry.has_legacy_marker) {
    if (dentry.is_primary()) return wire::transcode_bare_store(codec, dentry.store);
    codec(dentry.remote_inode, dentry.remote_type);
    // Otherwise 1 in 256 random values would be a remote dentry.
    if constexpr (Codec::kIsReader) codec.require_end();
    return;
  }
  codec.transcode_envelope({"dentry", 1, 2}, dentry, [&](Codec& fields, uint8_t version) {
    if (dentry.is_remote()) fields(dentry.remote_inode, dentry.remote_type);
    if (version >= 2) fields(dentry.alternate_name);
    if (dentry.is_primary()) fields(dentry.store);
  });
}

// Distinguishes a referent dentry, which embeds an inode, from another dentry whose marker is corrupt.
[[gnu::noinline]] void check_opaque_dentry(std::string_view bytes, bool has_legacy_marker) {
  constexpr uint8_t kFirstReferentInodeVersion = 21;
  Dentry embedded{.has_legacy_marker = has_legacy_marker};
  wire::Reader reader(bytes, "referent dentry");
  transcode_dentry_body(reader, embedded);
  reader.require(embedded.store.inode.envelope.version >= kFirstReferentInodeVersion, "has a corrupt marker");
}

}  // namespace

[[gnu::flatten]] Fnode decode_fnode(std::string_view bytes) {
  return wire::decode_exactly<Fnode>(bytes, "fnode");
}

std::string encode_fnode(const Fnode& fnode) { return wire::encode(fnode); }

std::string format_dentry_key(std::string_view name, SnapId last) {
  std::string key(name);
  key += '_';
  key += last == kHeadSnapId ? kHeadSuffix : fmt::format("{:x}", last);
  return key;
}

std::optional<DentryKey> parse_dentry_key(std::string_view key) {
  const size_t separator = key.rfind('_');
  if (separator == std::string_view::npos) return std::nullopt;
  const std::string_view name = key.substr(0, separator);
  const std::string_view suffix = key.substr(separator + 1);
  if (suffix == kHeadSuffix) return DentryKey{name, kHeadSnapId};
  const std::optional<SnapId> last = wire::parse_hex(suffix, 1);
  if (!last || *last == kHeadSnapId) return std::nullopt;
  return DentryKey{name, *last};
}

Dentry make_primary_dentry(InodeStore store, SnapId first) {
  return {.first = first, .store = std::move(store)};
}

Dentry make_remote_dentry(InodeNumber inode, uint8_t dentry_type, SnapId first) {
  return {.first = first, .kind = DentryKind::kRemote, .remote_inode = inode, .remote_type = dentry_type};
}

Dentry decode_dentry(std::string_view bytes) {
  Dentry dentry;
  decode_dentry(bytes, dentry);
  return dentry;
}

[[gnu::flatten]] void decode_dentry(std::string_view bytes, Dentry& dentry) {
  wire::Reader reader(bytes, "dentry");
  SnapId first = 0;
  char marker = 0;
  reader(first, marker);
  if (marker != get_marker(dentry)) reset_dentry(dentry, marker);
  dentry.first = first;
  dentry.alternate_name.clear();
  transcode_dentry_body(reader, dentry);
  reader.transcode_remainder(dentry.trailing_bytes);
  if (dentry.kind == DentryKind::kOpaque)
    check_opaque_dentry(dentry.trailing_bytes, dentry.has_legacy_marker);
}

[[gnu::flatten]] std::string encode_dentry(const Dentry& dentry) {
  wire::Writer writer;
  writer(dentry.first, get_marker(dentry));
  transcode_dentry_body(writer, dentry);
  writer.transcode_remainder(dentry.trailing_bytes);
  return writer.take_bytes();
}

}  // namespace nsrebuild::cephfs

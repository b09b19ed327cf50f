#include "cephfs/backtrace.h"

#include "cephfs/wire.h"

namespace nsrebuild::cephfs {
namespace wire {

template <class T, class... Candidates>
concept OneOf = (std::is_same_v<std::remove_const_t<T>, Candidates> || ...);

template <class Codec, OneOf<Backpointer, BackpointerView> T>
void transcode(Codec& codec, T& backpointer) {
  codec.transcode_envelope({"inode_backpointer_t", 2, 2}, backpointer, [&](Codec& fields, uint8_t version) {
    fields(backpointer.parent, backpointer.name, backpointer.version);
    // A damaged name length shifts bytes of the name into the version.
    if constexpr (std::is_same_v<T, BackpointerView>)
      fields.require(version > 2 || fields.is_at_end(), "has trailing bytes");
  });
}

template <class Codec, OneOf<Backtrace, BacktraceView> T>
void transcode(Codec& codec, T& backtrace) {
  codec.transcode_envelope({"inode_backtrace_t", 4, 5}, backtrace, [&](Codec& fields, uint8_t version) {
    fields(backtrace.inode, backtrace.ancestors);
    if (version >= 5) fields(backtrace.pool, backtrace.old_pools);
  });
}

}  // namespace wire

Backtrace decode_backtrace(std::string_view bytes) {
  return wire::decode_prefix<Backtrace>(bytes, "backtrace");
}

[[gnu::flatten]] void decode_backtrace(std::string_view bytes, BacktraceView& view) {
  view.pool = -1;
  view.old_pools.clear();
  wire::Reader(bytes, "backtrace")(view);
}

std::string encode_backtrace(const Backtrace& backtrace) { return wire::encode(backtrace); }

std::string decode_symlink_target(std::string_view bytes) {
  return wire::decode_exactly<std::string>(bytes, "symlink xattr");
}

std::string encode_symlink_target(std::string_view target) { return wire::encode(target); }

}  // namespace nsrebuild::cephfs

#include "decoder_checks.h"

#include <algorithm>
#include <stdexcept>

#include "cephfs/backtrace.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "cephfs/purge_queue.h"
#include "cephfs/snapshot.h"

namespace nsrebuild::cephfs {
namespace {

void require(bool condition, const char* invariant) {
  if (!condition) throw std::logic_error(invariant);
}

template <class T, class Argument>
DecoderCheck make_check(const char* name, T (*decode)(std::string_view), std::string (*encode)(Argument)) {
  return {name, [=](std::string_view bytes) { return encode(decode(bytes)); }};
}

std::string reencode_backtrace(std::string_view bytes) {
  static BacktraceView view;
  decode_backtrace(bytes, view);
  const Backtrace backtrace = decode_backtrace(bytes);
  const auto is_equal = [](const BackpointerView& left, const Backpointer& right) {
    return left.parent == right.parent && left.name == right.name && left.version == right.version;
  };
  require(view.inode == backtrace.inode && view.pool == backtrace.pool &&
              view.old_pools == backtrace.old_pools &&
              std::equal(view.ancestors.begin(), view.ancestors.end(), backtrace.ancestors.begin(),
                         backtrace.ancestors.end(), is_equal),
          "a reused view equals the backtrace");
  return encode_backtrace(backtrace);
}

std::string reencode_layout(std::string_view bytes) {
  const FileLayout layout = decode_layout(bytes);
  if (is_valid_layout(layout)) {
    const auto offset = static_cast<uint64_t>(layout.pool) / 2;
    const ObjectPosition position = map_file_offset(layout, offset);
    require(get_object_end_offset(layout, position.index, position.offset + 1) == offset + 1,
            "get_object_end_offset inverts map_file_offset");
    require(position.index < get_object_count(layout, offset + 1), "get_object_count includes the last byte");
  }
  return encode_layout(layout);
}

std::string reencode_dentry(std::string_view bytes) {
  static Dentry reused;
  decode_dentry(bytes, reused);
  Dentry dentry = decode_dentry(bytes);
  std::string encoded = encode_dentry(dentry);
  require(encode_dentry(reused) == encoded, "a reused dentry has the same encoding");
  // NaN is unequal to itself.
  const bool has_nan = dentry != dentry;  // NOLINT(misc-redundant-expression)
  require(has_nan || reused == dentry, "a reused dentry equals a new one");
  return encoded;
}

std::string reencode_inode_store(std::string_view bytes) {
  constexpr size_t kMaxCheckedLeafCount = 4096;  // Keeps the fuzzer fast.
  const InodeStore store = decode_inode_store(bytes);
  const std::vector<Frag> leaves = store.frag_tree.get_leaves();
  const uint32_t hash = hash_dentry_name(store.inode.dir_hash, store.inode.stray_prior_path);
  const Frag leaf = store.frag_tree.find_leaf(hash);
  require(leaf.is_valid() && leaf.contains(hash), "find_leaf returns a frag that contains the hash");
  if (store.frag_tree.is_valid() && leaves.size() <= kMaxCheckedLeafCount) {
    require(std::binary_search(leaves.begin(), leaves.end(), leaf), "find_leaf returns a leaf");
    require(make_frag_tree(leaves).get_leaves() == leaves, "make_frag_tree inverts get_leaves");
  }
  return encode_inode_store(store);
}

std::string reencode_dentry_key(std::string_view bytes) {
  const std::optional<DentryKey> key = parse_dentry_key(bytes);
  if (!key) throw DecodeError("not a dentry key");
  require(format_dentry_key(key->name, key->last) == bytes, "only canonical keys are accepted");
  return std::string(bytes);
}

std::string reencode_object_name(std::string_view bytes) {
  const std::optional<ObjectId> id = parse_object_name(bytes);
  const std::optional<InodeNumber> base_inode = parse_base_inode_object_name(bytes);
  if (!id && !base_inode) throw DecodeError("not an object name");
  require(
      (id ? format_object_name(id->inode, id->index) : format_base_inode_object_name(*base_inode)) == bytes,
      "only canonical names are accepted");
  return std::string(bytes);
}

std::string reencode_session(std::string_view bytes) {
  const Session session = decode_session(bytes);
  const std::optional<std::string> address = format_entity_address(session.client.address);
  require(!address || address->ends_with("/" + std::to_string(session.client.address.nonce)),
          "an address ends with its nonce");
  return encode_session(session);
}

}  // namespace

const std::vector<DecoderCheck>& get_decoder_checks() {
  static const std::vector<DecoderCheck> checks = {
      {"backtrace", reencode_backtrace},
      {"dentry", reencode_dentry},
      {"dentry_key", reencode_dentry_key},
      {"inode_store", reencode_inode_store},
      {"layout", reencode_layout},
      {"object_name", reencode_object_name},
      {"session", reencode_session},
      make_check("base_inode", decode_base_inode, encode_base_inode),
      make_check("fnode", decode_fnode, encode_fnode),
      make_check("inode_table", decode_inode_table, encode_inode_table),
      make_check("journal_event", decode_journal_event, encode_journal_event),
      make_check("journal_header", decode_journal_header, encode_journal_header),
      make_check("journal_pointer", decode_journal_pointer, encode_journal_pointer),
      make_check("purge_item", decode_purge_item, encode_purge_item),
      make_check("session_map_header", decode_session_map_header, encode_session_map_header),
      make_check("snap_realm", decode_snap_realm, encode_snap_realm),
      make_check("snap_table", decode_snap_table, encode_snap_table),
      make_check("symlink", decode_symlink_target, encode_symlink_target),
  };
  return checks;
}

void check_arbitrary_input(const DecoderCheck& check, std::string_view input) {
  std::string normalized;
  try {
    normalized = check.reencode(input);
  } catch (const DecodeError&) {
    return;
  } catch (const IncompatibleEncodingError&) {
    return;
  }
  require(check.reencode(normalized) == normalized, "the encoder's output round-trips");
}

}  // namespace nsrebuild::cephfs

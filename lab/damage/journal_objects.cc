#include "lab/damage/journal_objects.h"

#include <algorithm>

#include "cephfs/journal.h"
#include "lab/generator/metadata.h"
#include "lab/generator/random.h"

namespace nsrebuild::lab {
namespace {

using cephfs::kJournalObjectSize;

// Not a divisor of the object size, so entries cross objects.
constexpr uint64_t kEntrySize = 1500;

std::string encode_first_entry() {
  return cephfs::encode_journal_entry(
      kJournalObjectSize, cephfs::encode_journal_event({cephfs::ResetJournalEvent{kGenerationTime}}));
}

// The stream offset of the entry of a rank's rename `ordinal`.
uint64_t get_entry_position(uint64_t ordinal) {
  static const uint64_t first_position = kJournalObjectSize + encode_first_entry().size();
  return first_position + ordinal * kEntrySize;
}

cephfs::Dirlump& add_lump(const NamespaceTree& tree, const Directory& directory, std::string_view name,
                          cephfs::MetaBlob& metablob) {
  const uint32_t split_bits = get_split_bits(tree, directory);
  cephfs::Dirlump& lump = metablob.add_lump(
      {get_inode_number(directory), get_leaf(split_bits, find_leaf_ordinal(split_bits, name))});
  lump.fnode = make_empty_fnode();
  lump.fnode.version = 2 * kFnodeVersion;
  lump.state = cephfs::kDirlumpDirty;
  return lump;
}

std::string encode_rename_event(const NamespaceTree& tree, const Rename& rename) {
  const Node subject = tree.locate_node(rename.subject);
  const std::string old_name = tree.get_name(subject);
  cephfs::UpdateEvent update{.stamp = kGenerationTime, .description = "rename"};
  add_lump(tree, tree.locate_node(rename.destination).get_directory(), rename.name, update.metablob)
      .full_bits.push_back({.name = rename.name,
                            .version = rename.version,
                            .store = build_renamed_inode(tree, subject, rename),
                            .state = cephfs::kFullBitDirty | cephfs::kFullBitDirtyParent});
  add_lump(tree, subject.get_parent().get_directory(), old_name, update.metablob)
      .null_bits.push_back(
          {.name = old_name, .version = get_inode_version(tree.get_random(rename.subject)) + 1});

  constexpr size_t kPayloadSize = kEntrySize - cephfs::kJournalEntryOverhead;
  const size_t unpadded_size = cephfs::encode_journal_event({update}).size();
  if (unpadded_size > kPayloadSize) throw std::logic_error("a rename event exceeds kEntrySize");
  update.description.append(kPayloadSize - unpadded_size, ' ');
  return cephfs::encode_journal_event({std::move(update)});
}

// Returns the stream's bytes from `begin`, a multiple of the object size, to `end`.
std::string encode_stream(const History& history, uint32_t rank, uint64_t begin, uint64_t end) {
  const bool is_first_object = begin == kJournalObjectSize;
  uint64_t ordinal = is_first_object ? 0 : (begin - get_entry_position(0)) / kEntrySize;
  const uint64_t skipped_length = is_first_object ? 0 : begin - get_entry_position(ordinal);
  std::string bytes = is_first_object ? encode_first_entry() : "";
  for (; get_entry_position(ordinal) < end; ++ordinal) {
    bytes += cephfs::encode_journal_entry(
        get_entry_position(ordinal),
        encode_rename_event(history.get_tree(), history.get_journaled_rename(rank, ordinal)));
  }
  return bytes.substr(skipped_length, end - begin);
}

void overwrite_randomly(uint64_t state, std::string& bytes) {
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    bytes[offset] = static_cast<char>(derive_random(state, offset));
  }
}

}  // namespace

uint64_t count_journal_objects(const History& history, uint32_t rank) {
  const uint64_t end = get_entry_position(history.count_journaled_renames(rank));
  return (end + kJournalObjectSize - 1) / kJournalObjectSize;
}

ObjectContents build_journal_object(const History& history, uint32_t rank, uint64_t index) {
  const uint64_t stream_end = get_entry_position(history.count_journaled_renames(rank));
  const uint64_t random_state = derive_random(history.get_parameters().seed + rank, index);
  std::string data;
  if (index == 0) {
    cephfs::JournalHeader header =
        cephfs::make_journal_header(history.get_tree().get_parameters().metadata_pool);
    header.write_position = stream_end;
    data = cephfs::encode_journal_header(header);
    if (history.is_journal_header_destroyed(rank)) overwrite_randomly(random_state, data);
    return make_data_object(std::move(data));
  }
  const uint64_t begin = index * kJournalObjectSize;
  const uint64_t end = std::min(begin + kJournalObjectSize, stream_end);
  if (!history.is_journal_destroyed(rank)) return make_data_object(encode_stream(history, rank, begin, end));
  data.resize(end - begin);
  overwrite_randomly(random_state, data);
  return make_data_object(std::move(data));
}

cephfs::InodeStore build_renamed_inode(const NamespaceTree& tree, const Node& subject, const Rename& rename) {
  cephfs::InodeStore store = build_inode(tree, subject);
  store.inode.version = store.inode.backtrace_version = rename.version;
  return store;
}

}  // namespace nsrebuild::lab

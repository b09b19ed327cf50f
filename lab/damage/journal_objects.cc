#include "lab/damage/journal_objects.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>

#include "cephfs/journal.h"
#include "lab/generator/metadata.h"
#include "lab/generator/random.h"

namespace nsrebuild::lab {
namespace {

using cephfs::kJournalObjectSize;

// Neither divides the object size, so entries cross objects.
constexpr uint64_t kRenameEntrySize = 1500;
constexpr uint64_t kContextEntrySize = 1150;
constexpr uint64_t kBytesPerSplit = 8;

// The statistics are those of the generated directory, divided evenly among its dirfrags.
cephfs::Dirlump& add_lump(const NamespaceTree& tree, const Node& directory, std::string_view name,
                          cephfs::MetaBlob& metablob) {
  const uint32_t split_bits = get_split_bits(tree, directory.get_directory());
  cephfs::Dirlump& lump = metablob.add_lump(
      {get_inode_number(directory), get_leaf(split_bits, find_leaf_ordinal(split_bits, name))});
  const cephfs::Inode inode = build_inode(tree, directory).inode;
  cephfs::Fnode& fnode = lump.fnode = make_empty_fnode();
  fnode.fragstat.file_count = inode.dirstat.file_count >> split_bits;
  fnode.fragstat.subdirectory_count = inode.dirstat.subdirectory_count >> split_bits;
  fnode.rstat.byte_count = inode.rstat.byte_count >> split_bits;
  fnode.rstat.file_count = inode.rstat.file_count >> split_bits;
  fnode.rstat.subdirectory_count = (inode.rstat.subdirectory_count - 1) >> split_bits;
  fnode.accounted_fragstat = fnode.fragstat;
  fnode.accounted_rstat = fnode.rstat;
  return lump;
}

cephfs::UpdateEvent make_context_event(const History& history, uint64_t directory_index) {
  const NamespaceTree& tree = history.get_tree();
  const Node directory = tree.locate_node(directory_index);
  cephfs::FullBit bit{.name = tree.get_name(directory), .store = build_inode(tree, directory), .state = 0};
  bit.version = bit.store.inode.version = history.get_context_version(directory.get_directory());
  cephfs::UpdateEvent update{.stamp = kGenerationTime, .description = "context"};
  add_lump(tree, directory.get_parent(), bit.name, update.metablob).full_bits.push_back(bit);
  return update;
}

cephfs::UpdateEvent make_rename_event(const NamespaceTree& tree, const Rename& rename) {
  const Node subject = tree.locate_node(rename.subject);
  const std::string old_name = tree.get_name(subject);
  cephfs::UpdateEvent update{.stamp = kGenerationTime, .description = "rename"};
  add_lump(tree, tree.locate_node(rename.destination), rename.name, update.metablob)
      .full_bits.push_back({.name = rename.name,
                            .version = rename.version,
                            .store = build_renamed_inode(tree, subject, rename),
                            .state = cephfs::kFullBitDirty | cephfs::kFullBitDirtyParent});
  add_lump(tree, subject.get_parent(), old_name, update.metablob)
      .null_bits.push_back(
          {.name = old_name, .version = get_inode_version(tree.get_random(rename.subject)) + 1});
  for (auto& [dirfrag, lump] : update.metablob.lumps) {
    lump.fnode.version = 2 * kFnodeVersion;
    lump.state = cephfs::kDirlumpDirty;
  }
  return update;
}

// The entries after the initial event are numbered from 0: first the context, then the renames.
class JournalStream {
 public:
  JournalStream(const History& history, uint32_t rank)
      : history_(history),
        rank_(rank),
        context_(history.get_journal_context(rank)),
        entry_count_(context_.size() + history.count_journaled_renames(rank)),
        initial_entry_(cephfs::encode_journal_entry(
            kJournalObjectSize, cephfs::encode_journal_event(cephfs::make_initial_event(rank)))) {}

  uint64_t get_end_position() const { return get_entry_position(entry_count_); }

  // Returns the stream's bytes from `begin`, a multiple of the object size, to `end`.
  std::string encode_range(uint64_t begin, uint64_t end) const {
    const bool is_first_object = begin == kJournalObjectSize;
    uint64_t ordinal = is_first_object ? 0 : find_entry(begin);
    const uint64_t skipped_length = is_first_object ? 0 : begin - get_entry_position(ordinal);
    std::string bytes = is_first_object ? initial_entry_ : "";
    for (; get_entry_position(ordinal) < end; ++ordinal) bytes += encode_entry(ordinal);
    return bytes.substr(skipped_length, end - begin);
  }

 private:
  uint64_t get_entry_position(uint64_t ordinal) const {
    const uint64_t context_count = std::min<uint64_t>(ordinal, context_.size());
    const uint64_t split_count = context_count == 0 ? 0 : context_[context_count - 1].split_total;
    return kJournalObjectSize + initial_entry_.size() + context_count * kContextEntrySize +
           split_count * kBytesPerSplit + (ordinal - context_count) * kRenameEntrySize;
  }

  // Returns the ordinal of the entry that contains `position`.
  uint64_t find_entry(uint64_t position) const {
    return *std::partition_point(
        boost::counting_iterator<uint64_t>(0), boost::counting_iterator(entry_count_),
        [&](uint64_t ordinal) { return get_entry_position(ordinal + 1) <= position; });
  }

  std::string encode_entry(uint64_t ordinal) const {
    cephfs::UpdateEvent update =
        ordinal < context_.size()
            ? make_context_event(history_, context_[ordinal].index)
            : make_rename_event(history_.get_tree(),
                                history_.get_journaled_rename(rank_, ordinal - context_.size()));
    const uint64_t position = get_entry_position(ordinal);
    const size_t payload_size = get_entry_position(ordinal + 1) - position - cephfs::kJournalEntryOverhead;
    const size_t unpadded_size = cephfs::encode_journal_event({update}).size();
    if (unpadded_size > payload_size)
      throw std::logic_error("an event exceeds the size of its journal entry");
    update.description.append(payload_size - unpadded_size, ' ');
    return cephfs::encode_journal_entry(position, cephfs::encode_journal_event({std::move(update)}));
  }

  const History& history_;
  uint32_t rank_;
  std::span<const ContextDirectory> context_;
  uint64_t entry_count_;
  std::string initial_entry_;
};

void overwrite_randomly(uint64_t state, std::string& bytes) {
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    bytes[offset] = static_cast<char>(derive_random(state, offset));
  }
}

}  // namespace

uint64_t count_journal_objects(const History& history, uint32_t rank) {
  const uint64_t end = JournalStream(history, rank).get_end_position();
  return (end + kJournalObjectSize - 1) / kJournalObjectSize;
}

ObjectContents build_journal_object(const History& history, uint32_t rank, uint64_t index) {
  const JournalStream stream(history, rank);
  const uint64_t stream_end = stream.get_end_position();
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
  if (!history.is_journal_destroyed(rank)) return make_data_object(stream.encode_range(begin, end));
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

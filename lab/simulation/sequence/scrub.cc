#include "lab/simulation/sequence/scrub.h"

#include <absl/algorithm/container.h>

#include <cstring>

#include "cephfs/backtrace.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "lab/simulation/sequence/violation.h"

namespace nsrebuild::lab {
namespace {

bool has_dentries(const cephfs::MetaBlob* metablob) {
  return metablob != nullptr && absl::c_any_of(metablob->lumps, [](const auto& entry) {
           const cephfs::Dirlump& lump = entry.second;
           return !lump.full_bits.empty() || !lump.remote_bits.empty() || !lump.null_bits.empty();
         });
}

// Whether `metablob` only repeats stored dentries, to cut the data that their truncate_size already hides.
bool is_scheduled_truncation(const cephfs::MetaBlob& metablob, const StoredMetadata& metadata) {
  for (const auto& [id, lump] : metablob.lumps) {
    if (!lump.remote_bits.empty() || !lump.null_bits.empty()) return false;
    for (const cephfs::FullBit& bit : lump.full_bits) {
      const cephfs::Dentry* stored = metadata.find_dentry({id.inode, bit.name});
      cephfs::InodeStore expected = stored != nullptr ? stored->store : cephfs::InodeStore{};
      if (absl::c_linear_search(metablob.truncate_start, expected.inode.number)) {
        expected.inode.truncate_pending = 1;
      }
      if (bit.is_dirty() || bit.store != expected) return false;
    }
  }
  return !metablob.truncate_start.empty();
}

// An MDS would replay a remaining event over the repaired tree.
void scrub_journal(MemoryStore& store, const StoredMetadata& metadata) {
  const auto read_journal_object = [&](uint64_t index) {
    return read_metadata_object(store, cephfs::format_object_name(cephfs::get_journal_inode(0), index));
  };
  const cephfs::JournalHeader header = cephfs::decode_journal_header(read_journal_object(0));
  cephfs::JournalParser parser(header.expire_position, [&](uint64_t position, std::string_view payload) {
    const auto event = cephfs::decode_journal_event(payload);
    if (has_dentries(event.get_metablob()) && !is_scheduled_truncation(*event.get_metablob(), metadata))
      throw Violation("the journal has an update at position {}", position);
  });
  const uint64_t index = header.expire_position / cephfs::kJournalObjectSize;
  parser.add_chunk(index * cephfs::kJournalObjectSize, read_journal_object(index));
  if (!parser.finish(header.write_position).empty()) throw Violation("the journal is unreadable");
}

void scrub_inode(MemoryStore& store, const StoredMetadata& metadata, const EntryName& entry) {
  const cephfs::Inode& inode = metadata.find_dentry(entry)->store.inode;
  const std::string bytes = store.read_object({.object = get_backtrace_object(inode), .xattrs = true})
                                .xattrs[cephfs::kBacktraceXattr];
  if (bytes.empty()) throw Violation("inode {:#x} has no backtrace", inode.number);
  const cephfs::Backpointer link = cephfs::decode_backtrace(bytes).ancestors.at(0);
  if (EntryName{link.parent, link.name} != entry || link.version > inode.version) {
    throw Violation(
        "the backtrace of inode {:#x} has {:#x}/{} at version {}; its dentry is {:#x}/{} at version {}",
        inode.number, link.parent, link.name, link.version, entry.directory, entry.name, inode.version);
  }
  if (inode.version > metadata.dirfrags.at(metadata.locate_dirfrag(entry)).fnode.version)
    throw Violation("inode {:#x} has a higher version than its fnode", inode.number);
}

void scrub_link_counts(const StoredMetadata& metadata) {
  std::map<InodeNumber, int32_t> link_counts;
  for (const auto& [id, dirfrag] : metadata.dirfrags) {
    for (const auto& [name, dentry] : dirfrag.dentries)
      link_counts[dentry.get_inode_number()] += cephfs::is_stray_directory(id.inode) ? 0 : 1;
  }
  for (const auto& [inode, link_count] : link_counts) {
    if (!metadata.primary_names.contains(inode))
      throw Violation("inode {:#x} has only remote dentries", inode);
    if (const int32_t nlink = metadata.get_inode(inode).inode.nlink; nlink != link_count)
      throw Violation("inode {:#x} has nlink {} and {} names", inode, nlink, link_count);
  }
}

// An OSD hides the bytes beyond truncate_size in an object that has not seen the inode's truncate_seq.
void read_words(const cephfs::Inode& inode, uint64_t index, const MemoryObject& object, ModelInode& file) {
  for (uint64_t position = 0; position < object.data.size(); position += kWordSize) {
    const uint64_t offset = index * inode.layout.object_size + position;
    if (object.truncate_sequence < inode.truncate_seq && offset >= inode.truncate_size) break;
    uint64_t word = 0;
    std::memcpy(&word, &object.data[position], std::min(kWordSize, object.data.size() - position));
    if (word != 0) file.words[offset] = word;
  }
}

ModelInode convert_inode(const cephfs::InodeStore& store) {
  const cephfs::Inode& inode = store.inode;
  return {.type = inode.mode & S_IFMT,
          .permissions = inode.mode & ALLPERMS,
          .uid = inode.uid,
          .gid = inode.gid,
          .mtime = inode.is_directory() ? std::nullopt : std::optional(inode.mtime),
          .xattrs = store.xattrs,
          .symlink_target = store.symlink_target,
          .size = inode.is_regular_file() ? inode.size : 0};
}

}  // namespace

void scrub_objects(MemoryStore& store, const StoredMetadata& metadata) {
  scrub_journal(store, metadata);
  scrub_link_counts(metadata);
  const cephfs::InodeTable table =
      cephfs::decode_inode_table(read_metadata_object(store, cephfs::format_inode_table_object_name(0)));
  for (const auto& [inode, entry] : metadata.primary_names) {
    scrub_inode(store, metadata, entry);
    if (table.is_free(inode)) throw Violation("inode {:#x} is free in the inode table", inode);
  }
  for (const store::PoolId pool : {kSequenceMetadataPool, kSequenceDataPool}) {
    for (const auto& [id, object] : dump_inode_objects(store, pool)) {
      const bool is_empty = object.data.empty() && object.xattrs.empty() && object.omap.empty();
      if (cephfs::is_regular_inode(id.inode) && !is_empty && !metadata.primary_names.contains(id.inode))
        throw Violation("object {} is at no path", cephfs::format_object_name(id.inode, id.index));
    }
  }
}

void scrub_statistics(const StoredMetadata& metadata) {
  for (const auto& [id, dirfrag] : metadata.dirfrags) {
    const cephfs::Fnode fnode = metadata.count_dentries(id);
    const cephfs::Inode sums = metadata.sum_fnodes(id.inode).inode;
    const cephfs::Inode& inode = metadata.get_inode(id.inode).inode;
    if (dirfrag.fnode.fragstat != fnode.fragstat || dirfrag.fnode.rstat != fnode.rstat ||
        inode.dirstat != sums.dirstat || inode.rstat != sums.rstat) {
      throw Violation("directory {:#x} has wrong statistics", id.inode);
    }
  }
}

ModelTree read_tree(const MemoryStore& store, const StoredMetadata& metadata) {
  ModelTree tree;
  tree.inodes[cephfs::kRootInode] = convert_inode(metadata.get_inode(cephfs::kRootInode));
  for (const auto& [inode, entry] : metadata.primary_names) {
    if (!cephfs::is_private_directory(inode)) tree.inodes[inode] = convert_inode(metadata.get_inode(inode));
  }
  for (const auto& [id, dirfrag] : metadata.dirfrags) {
    if (cephfs::is_private_directory(id.inode)) continue;
    for (const auto& [name, dentry] : dirfrag.dentries)
      tree.inodes.at(id.inode).entries[name] = dentry.get_inode_number();
  }
  // Words beyond the size are read too: they would appear as soon as the file grows.
  for (const auto& [id, object] : dump_inode_objects(store, kSequenceDataPool)) {
    if (tree.inodes.contains(id.inode))
      read_words(metadata.get_inode(id.inode).inode, id.index, object, tree.inodes.at(id.inode));
  }
  return tree;
}

}  // namespace nsrebuild::lab

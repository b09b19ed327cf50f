#include "publish/replay_block.h"

#include "cephfs/journal.h"
#include "evidence/plausibility.h"

namespace nsrebuild::publish {
namespace {

using OptionalData = std::optional<std::string>;

// Returns `data` with another `back`, or nothing unless it is exactly a pointer with `expected_back`.
OptionalData replace_back(std::string_view data, cephfs::InodeNumber expected_back,
                          cephfs::InodeNumber back) {
  cephfs::JournalPointer pointer;
  if (!evidence::try_decode([&] { pointer = cephfs::decode_journal_pointer(data); }) ||
      pointer.back != expected_back || cephfs::encode_journal_pointer(pointer) != data) {
    return std::nullopt;
  }
  pointer.back = back;
  return cephfs::encode_journal_pointer(pointer);
}

// The objects keep their mtime.
void update_pointers(const job::FilesystemWriter& writer,
                     const std::function<OptionalData(cephfs::Rank, const store::ReadResult&)>& make_data) {
  const evidence::Settings& settings = writer.get_job().get_parameters().settings;
  std::vector<store::ReadRequest> reads;
  for (const store::ObjectId& object : list_journal_pointers(settings))
    reads.push_back({.object = object, .data = store::ByteRange{}});
  writer.update_objects(
      reads, [&](size_t index, const store::ReadResult& stored) -> std::optional<store::WriteRequest> {
        OptionalData data = make_data(settings.ranks[index], stored);
        if (!data) return std::nullopt;
        return store::WriteRequest{.replace_data = std::move(data), .mtime_ns = 0, .ignores_full_flag = true};
      });
}

}  // namespace

std::vector<store::ObjectId> list_journal_pointers(const evidence::Settings& settings) {
  std::vector<store::ObjectId> objects;
  objects.reserve(settings.ranks.size());
  for (const cephfs::Rank rank : settings.ranks)
    objects.push_back({settings.metadata_pool, "", cephfs::format_journal_pointer_object_name(rank)});
  return objects;
}

void block_journal_replay(const job::FilesystemWriter& writer, bool creates_pointers) {
  update_pointers(writer, [&](cephfs::Rank rank, const store::ReadResult& stored) -> OptionalData {
    const cephfs::InodeNumber back = cephfs::get_journal_pointer_inode(rank);
    if (stored.size == 0 && creates_pointers)
      return cephfs::encode_journal_pointer({.front = cephfs::get_journal_inode(rank), .back = back});
    return replace_back(stored.data, 0, back);
  });
}

void unblock_journal_replay(const job::FilesystemWriter& writer) {
  update_pointers(writer, [](cephfs::Rank rank, const store::ReadResult& stored) {
    return replace_back(stored.data, cephfs::get_journal_pointer_inode(rank), 0);
  });
}

bool remove_replay_block(const store::ObjectId& object, std::string& data) {
  const std::optional<cephfs::ObjectId> id = cephfs::parse_object_name(object.name);
  if (!id || id->inode != cephfs::get_journal_pointer_inode(cephfs::get_inode_rank(id->inode))) return false;
  OptionalData unblocked = replace_back(data, id->inode, 0);
  if (unblocked) data = std::move(*unblocked);
  return unblocked.has_value();
}

}  // namespace nsrebuild::publish

#include "recovery/job_ranks.h"

#include "cephfs/journal.h"

namespace nsrebuild::recovery {
namespace {

bool has_empty_journal(store::ObjectReader& reader, store::PoolId pool, cephfs::Rank rank) {
  const auto read_data = [&](std::string name) {
    return reader.read_object({.object = {pool, "", std::move(name)}, .data = store::ByteRange{}}).data;
  };
  try {
    const cephfs::JournalPointer pointer =
        cephfs::decode_journal_pointer(read_data(cephfs::format_journal_pointer_object_name(rank)));
    const cephfs::JournalHeader header =
        cephfs::decode_journal_header(read_data(cephfs::format_object_name(pointer.front, 0)));
    return header.expire_position == header.write_position;
  } catch (const cephfs::DecodeError&) {
    return false;
  }
}

}  // namespace

std::vector<uint32_t> select_job_ranks(store::ObjectReader& reader, const store::FilesystemInfo& filesystem) {
  std::set<store::Rank> ranks = filesystem.in_ranks;
  for (const store::Rank rank : filesystem.stopped_ranks) {
    if (!has_empty_journal(reader, filesystem.metadata_pool, rank)) ranks.insert(rank);
  }
  return {ranks.begin(), ranks.end()};
}

}  // namespace nsrebuild::recovery

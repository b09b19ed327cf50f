#include "scan/stream_reader.h"

#include <algorithm>

#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr uint64_t kMinOverlapBytes = 16 << 10;
// The parser copies each chunk.
constexpr size_t kChunkBytes = 256 << 10;

}  // namespace

std::string LogStream::find_host(const store::OsdPlacement& placement, uint64_t index) const {
  return std::string(placement.find_primary_host(pool, store::compute_position("", get_object(index).name)));
}

cephfs::JournalParser::StreamReader make_stream_reader(store::ObjectReader& reader, const LogStream& stream) {
  return [&reader, stream](uint64_t position, size_t length) {
    std::string bytes;
    while (bytes.size() < length) {
      const uint64_t next = position + bytes.size();
      const uint64_t offset = next % stream.object_size;
      const store::ByteRange range{offset, std::min(length - bytes.size(), stream.object_size - offset)};
      const std::string data = reader.read_object({stream.get_object(next / stream.object_size), range}).data;
      bytes += data;
      if (data.size() < range.length) break;
    }
    return bytes;
  };
}

uint64_t parse_stream_objects(engine::TaskContext& context, const LogStream& stream,
                              std::span<const uint64_t> indexes, cephfs::JournalParser& parser,
                              uint64_t end_position) {
  const uint64_t object_size = stream.object_size;
  const size_t batch_size = std::clamp<uint64_t>(context.get_memory_budget() / 2 / object_size, 1, 16);
  uint64_t data_end = 0;
  while (!indexes.empty()) {
    std::vector<store::ReadRequest> requests;
    std::vector<uint64_t> positions;
    for (const uint64_t index : indexes.first(std::min(indexes.size(), batch_size))) {
      const uint64_t begin = positions.emplace_back(std::max(index * object_size, parser.get_end_position()));
      const uint64_t end = std::min((index + 1) * object_size, end_position);
      requests.push_back({stream.get_object(index), store::ByteRange{begin % object_size, end - begin}});
    }
    indexes = indexes.subspan(requests.size());
    auto position = positions.begin();
    for (store::ReadResult& result : context.get_store().read_batch(requests)) {
      const std::string data = std::move(result.data);
      for (size_t offset = 0; offset < data.size(); offset += kChunkBytes)
        parser.add_chunk(*position + offset, std::string_view(data).substr(offset, kChunkBytes));
      if (!data.empty()) data_end = *position + data.size();
      ++position;
    }
  }
  return data_end;
}

uint64_t parse_object_entries(engine::TaskContext& context, const LogStream& stream, uint64_t index,
                              const cephfs::JournalParser::EntryHandler& handler, uint64_t begin_position) {
  const uint64_t end_position = (index + 1) * stream.object_size;
  const auto read_stream = make_stream_reader(context.get_store(), stream);
  cephfs::JournalParser parser(
      std::max(begin_position, index * stream.object_size),
      [&](uint64_t position, std::string_view payload) {
        if (position < end_position) handler(position, payload);
      },
      cephfs::kResilientStreamFormat, read_stream);
  const uint64_t data_end = parse_stream_objects(context, stream, {&index, 1}, parser);
  for (uint64_t position = end_position;
       data_end == end_position && parser.get_pending_position() < end_position;) {
    const std::string bytes = read_stream(
        position, std::clamp(position - end_position, kMinOverlapBytes, cephfs::kJournalObjectSize));
    if (bytes.empty()) break;
    parser.add_chunk(position, bytes);
    position += bytes.size();
  }
  parser.finish(0);
  return data_end;
}

}  // namespace nsrebuild::scan

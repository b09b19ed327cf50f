// The libFuzzer targets. The environment variable NSREBUILD_FUZZ_TARGET selects one by name.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>
#include <stdexcept>

#include "../unit/bluestore/decoder_checks.h"
#include "../unit/cephfs/decoder_checks.h"
#include "cephfs/journal.h"

namespace nsrebuild::cephfs {
namespace {

// Returns the ranges of the entries in `stream`, and requires that they and the lost ranges tile it. The
// bytes of `gap` are withheld.
std::vector<ByteRange> parse_stream(std::string_view stream, size_t chunk_length, ByteRange gap) {
  std::vector<ByteRange> entries;
  JournalParser parser(0, [&](uint64_t position, std::string_view payload) {
    const std::string entry = encode_journal_entry(position, payload);
    if (stream.substr(position, entry.size()) != entry)
      throw std::logic_error("an entry is not in the stream");
    if (payload.starts_with('!')) throw DecodeError("undecodable payload");
    entries.push_back({position, position + entry.size()});
  });
  for (const ByteRange range : {ByteRange{0, gap.begin}, ByteRange{gap.end, stream.size()}}) {
    for (uint64_t position = range.begin; position < range.end; position += chunk_length) {
      parser.add_chunk(position, stream.substr(position, std::min(chunk_length, range.end - position)));
    }
  }
  std::vector<ByteRange> ranges = parser.finish(stream.size());
  ranges.insert(ranges.end(), entries.begin(), entries.end());
  std::sort(ranges.begin(), ranges.end());
  uint64_t end = 0;
  for (const ByteRange& range : ranges) {
    if (std::exchange(end, range.end) != range.begin) throw std::logic_error("the ranges are not contiguous");
  }
  if (end != stream.size()) throw std::logic_error("the ranges do not reach the end of the stream");
  return entries;
}

void fuzz_journal_stream(FuzzedDataProvider provider) {
  const auto chunk_length = provider.ConsumeIntegralInRange<size_t>(1, 64);
  const auto gap_offset = provider.ConsumeIntegral<uint8_t>();
  const auto gap_length = provider.ConsumeIntegral<uint8_t>();
  const std::string stream = provider.ConsumeRemainingBytesAsString();
  const ByteRange gap{std::min<size_t>(gap_offset, stream.size()),
                      std::min<size_t>(gap_offset + gap_length, stream.size())};
  if (parse_stream(stream, chunk_length, gap) != parse_stream(stream, stream.size(), gap)) {
    throw std::logic_error("the entries depend on the chunk length");
  }
}

void fuzz_target(const uint8_t* data, size_t size) {
  static const char* const target_name = std::getenv("NSREBUILD_FUZZ_TARGET");
  const std::string_view name = target_name != nullptr ? target_name : "";
  if (name == "journal_stream") return fuzz_journal_stream({data, size});
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  for (const DecoderCheck& check : get_decoder_checks()) {
    if (check.name == name) return check_arbitrary_input(check, bytes);
  }
  for (const bluestore::DecoderCheck& check : bluestore::get_decoder_checks()) {
    if (check.name != name) continue;
    bluestore::check_arbitrary_input(check, bytes);
    return;
  }
  throw std::invalid_argument("NSREBUILD_FUZZ_TARGET does not name a target");
}

}  // namespace
}  // namespace nsrebuild::cephfs

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nsrebuild::cephfs::fuzz_target(data, size);
  return 0;
}

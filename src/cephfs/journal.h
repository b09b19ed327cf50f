// The container format of MDS journals and purge queues: pointer, header and entry framing.
//
// A journal is a byte stream striped over the objects of its inode. Object 0 holds the header, and stream
// offset p is at map_file_offset(header.layout, p).
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cephfs/journal_event.h"
#include "cephfs/types.h"

namespace nsrebuild::cephfs {

struct JournalPointer {
  InodeNumber front = 0;  // The inode of the current journal.
  InodeNumber back = 0;   // Not 0 while the journal is being rewritten.
  Envelope envelope{1, 1};

  bool operator==(const JournalPointer&) const = default;
};

JournalPointer decode_journal_pointer(std::string_view bytes);
std::string encode_journal_pointer(const JournalPointer& pointer);

constexpr uint64_t kJournalObjectSize = 4 << 20;  // Unless the header's layout has another.
constexpr uint8_t kResilientStreamFormat = 1;

struct JournalHeader {
  uint64_t trimmed_position = 0;
  uint64_t expire_position = 0;  // Entries before it have been written back to the dirfrags.
  uint64_t unused_position = 0;
  uint64_t write_position = 0;  // Saved lazily: valid entries may follow it.
  FileLayout layout;
  uint8_t stream_format = kResilientStreamFormat;
  Envelope envelope{2, 2};

  bool operator==(const JournalHeader&) const = default;
};

// Also rejects an invalid layout, and positions that are out of order.
JournalHeader decode_journal_header(std::string_view bytes);
std::string encode_journal_header(const JournalHeader& header);

// Returns the header of an empty journal or purge queue. `position` is a positive multiple of the object
// size.
JournalHeader make_journal_header(int64_t metadata_pool, uint64_t position = kJournalObjectSize);

// With mds_journal_format = 0, an entry is a u32 length and the payload, so none is found after a lost byte.
constexpr uint8_t kLegacyStreamFormat = 0;

constexpr size_t kJournalEntryOverhead = 20;
constexpr size_t get_entry_overhead(uint8_t stream_format) {
  return stream_format == kLegacyStreamFormat ? sizeof(uint32_t) : kJournalEntryOverhead;
}
// JournalParser buffers a longer entry only after it has seen the entry's end, so a corrupt length costs no
// more memory than this.
constexpr size_t kMaxJournalPayloadLength = 256 << 20;

// Returns `payload` framed as the entry that starts at stream offset `position`.
std::string encode_journal_entry(uint64_t position, std::string_view payload);

// Whether `bytes` can be the start of an entry that is longer than `bytes`.
bool is_partial_journal_entry(std::string_view bytes);

// Returns, by object name, the data of every object of the journal or purge queue `inode` that holds exactly
// `payloads` from `position` on, header included. The objects that follow these must not exist. An MDS
// journal also needs its pointer, and make_initial_event() as the first payload.
std::map<std::string, std::string> make_journal_objects(InodeNumber inode, int64_t metadata_pool,
                                                        const std::vector<std::string>& payloads,
                                                        uint64_t position = kJournalObjectSize);

// The stream offsets from `begin` up to but excluding `end`.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  auto operator<=>(const ByteRange&) const = default;
  NSREBUILD_FIELDS(begin, end)
};

// Extracts every intact entry from a stream that may be damaged anywhere, in time linear in its length. It
// buffers at most one entry and one chunk. Not thread-safe.
class JournalParser {
 public:
  // Receives each entry in stream order. If it throws DecodeError the entry is counted as lost; any other
  // exception propagates.
  using EntryHandler = std::function<void(uint64_t position, std::string_view payload)>;
  // Returns `length` bytes of the stream from `position` on, or fewer if some are missing.
  using StreamReader = std::function<std::string(uint64_t position, size_t length)>;

  // `start_position` is the header's expire_position or, without a header, the start of the first object.
  // Without `read_stream`, an entry above kMaxJournalPayloadLength counts as lost.
  JournalParser(uint64_t start_position, EntryHandler handler, uint8_t stream_format = kResilientStreamFormat,
                StreamReader read_stream = nullptr);

  // Adds the stream's bytes at `position`. Chunks are in ascending order, and the offsets between two chunks
  // are a gap: a missing or short object. Bytes before start_position are ignored.
  void add_chunk(uint64_t position, std::string_view bytes);

  // Ends the stream and returns the ascending, maximal ranges that held no valid entry. Pass the header's
  // write_position, or 0 without a header. After the last entry, the stream is lost up to `write_position` or
  // to its last byte, whichever is later. Zeros count too: Ceph never pads a journal object.
  std::vector<ByteRange> finish(uint64_t write_position);

  // Every entry that starts before the returned offset has been delivered or lost.
  uint64_t get_pending_position() const { return buffer_position_ + cursor_; }
  uint64_t get_entry_count() const { return entry_count_; }
  // Returns the offset after the last valid entry, or start_position.
  uint64_t get_end_position() const { return valid_end_; }

 private:
  void parse_buffer(bool is_final);
  void parse_resilient_entries(bool is_final);
  void parse_legacy_entries(bool is_final);
  bool is_valid_length(size_t length) const;  // Of the entry at cursor_.
  void deliver_entry(uint64_t position, std::string_view payload);

  EntryHandler handler_;
  uint8_t stream_format_;
  StreamReader read_stream_;
  bool is_legacy_framing_lost_ = false;
  std::string buffer_;
  uint64_t buffer_position_;  // The stream offset of buffer_[0].
  size_t cursor_ = 0;         // No further entry starts before this index of buffer_.
  uint64_t valid_end_;
  uint64_t data_end_ = 0;
  uint64_t entry_count_ = 0;
  std::vector<ByteRange> lost_ranges_;
};

}  // namespace nsrebuild::cephfs

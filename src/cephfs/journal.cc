#include "cephfs/journal.h"

#include <algorithm>
#include <cstring>

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace {

// An entry is the sentinel, a u32 payload length, the payload, and the u64 stream offset of the sentinel.
constexpr std::string_view kSentinel = "\x93\x97\x58\x53\x26\x59\x41\x31";
constexpr size_t kEntryHeaderLength = kSentinel.size() + sizeof(uint32_t);

template <class T>
T load_integer(std::string_view bytes, size_t offset) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

}  // namespace

namespace wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, JournalPointer> pointer) {
  codec.transcode_envelope({"journal pointer", 1, 1}, pointer,
                           [&](Codec& fields, uint8_t /*version*/) { fields(pointer.front, pointer.back); });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, JournalHeader> header) {
  codec.transcode_envelope({"journal header", 2, 2}, header, [&](Codec& fields, uint8_t /*version*/) {
    transcode_magic(fields);
    fields(header.trimmed_position, header.expire_position, header.unused_position, header.write_position,
           header.layout, header.stream_format);
    fields.require(is_valid_layout(header.layout), "has an invalid layout");
    fields.require(
        header.trimmed_position <= header.expire_position && header.expire_position <= header.write_position,
        "has positions that are out of order");
  });
}

}  // namespace wire

JournalPointer decode_journal_pointer(std::string_view bytes) {
  return wire::decode_prefix<JournalPointer>(bytes, "journal pointer");
}

std::string encode_journal_pointer(const JournalPointer& pointer) { return wire::encode(pointer); }

JournalHeader decode_journal_header(std::string_view bytes) {
  return wire::decode_prefix<JournalHeader>(bytes, "journal header");
}

std::string encode_journal_header(const JournalHeader& header) { return wire::encode(header); }

JournalHeader make_journal_header(int64_t metadata_pool, uint64_t position) {
  JournalHeader header{position, position, position, position, make_default_layout(metadata_pool)};
  header.layout.envelope = {0, 0};
  return header;
}

std::string encode_journal_entry(uint64_t position, std::string_view payload) {
  return wire::encode(load_integer<uint64_t>(kSentinel, 0), payload, position);
}

bool is_partial_journal_entry(std::string_view bytes) {
  if (!kSentinel.starts_with(bytes.substr(0, kSentinel.size()))) return false;
  if (bytes.size() < kEntryHeaderLength) return true;
  const size_t length = load_integer<uint32_t>(bytes, kSentinel.size());
  return length <= kMaxJournalPayloadLength && bytes.size() < kJournalEntryOverhead + length;
}

std::map<std::string, std::string> make_journal_objects(InodeNumber inode, int64_t metadata_pool,
                                                        const std::vector<std::string>& payloads,
                                                        uint64_t position) {
  std::string stream;
  for (const std::string& payload : payloads)
    stream += encode_journal_entry(position + stream.size(), payload);
  JournalHeader header = make_journal_header(metadata_pool, position);
  header.write_position += stream.size();
  std::map<std::string, std::string> objects{{format_object_name(inode, 0), encode_journal_header(header)}};
  for (size_t offset = 0; offset < stream.size(); offset += kJournalObjectSize) {
    objects[format_object_name(inode, (position + offset) / kJournalObjectSize)] =
        stream.substr(offset, kJournalObjectSize);
  }
  return objects;
}

JournalParser::JournalParser(uint64_t start_position, EntryHandler handler, uint8_t stream_format,
                             StreamReader read_stream)
    : handler_(std::move(handler)),
      stream_format_(stream_format),
      read_stream_(std::move(read_stream)),
      buffer_position_(start_position),
      valid_end_(start_position) {}

void JournalParser::add_chunk(uint64_t position, std::string_view bytes) {
  const uint64_t buffer_end = buffer_position_ + buffer_.size();
  if (position > buffer_end) {
    parse_buffer(/*is_final=*/true);
    buffer_position_ = position;
  } else {
    bytes.remove_prefix(std::min<uint64_t>(buffer_end - position, bytes.size()));
  }
  buffer_.append(bytes);
  if (!bytes.empty()) data_end_ = buffer_position_ + buffer_.size();
  parse_buffer(/*is_final=*/false);
}

std::vector<ByteRange> JournalParser::finish(uint64_t write_position) {
  parse_buffer(/*is_final=*/true);
  const uint64_t end = std::max(write_position, data_end_);
  if (end > valid_end_) lost_ranges_.push_back({valid_end_, end});
  return std::move(lost_ranges_);
}

// Unless `is_final`, stops at a candidate entry whose end has not arrived. Otherwise empties the buffer.
void JournalParser::parse_buffer(bool is_final) {
  if (stream_format_ == kLegacyStreamFormat) {
    parse_legacy_entries(is_final);
  } else {
    parse_resilient_entries(is_final);
  }
  if (is_final) cursor_ = buffer_.size();
  // Discarding a constant fraction at a time keeps the total cost of moving bytes linear.
  if (cursor_ >= buffer_.size() / 4) {
    buffer_.erase(0, cursor_);
    buffer_position_ += std::exchange(cursor_, 0);
  }
}

void JournalParser::parse_legacy_entries(bool is_final) {
  constexpr size_t kLengthSize = get_entry_overhead(kLegacyStreamFormat);
  const std::string_view bytes = buffer_;
  while (!is_legacy_framing_lost_ && bytes.size() - cursor_ >= kLengthSize) {
    const size_t length = load_integer<uint32_t>(bytes, cursor_);
    is_legacy_framing_lost_ = length == 0 || !is_valid_length(length);
    if (is_legacy_framing_lost_ || kLengthSize + length > bytes.size() - cursor_) break;
    deliver_entry(buffer_position_ + cursor_, bytes.substr(cursor_ + kLengthSize, length));
    cursor_ += kLengthSize + length;
  }
  is_legacy_framing_lost_ |= is_final;
  if (is_legacy_framing_lost_) cursor_ = bytes.size();
}

void JournalParser::parse_resilient_entries(bool is_final) {
  const std::string_view bytes = buffer_;
  while (bytes.size() - cursor_ >= kJournalEntryOverhead) {
    cursor_ = std::min(bytes.find(kSentinel, cursor_), bytes.size() - kSentinel.size());
    if (bytes.size() - cursor_ < kJournalEntryOverhead) break;
    const size_t length = load_integer<uint32_t>(bytes, cursor_ + kSentinel.size());
    const bool is_complete = kJournalEntryOverhead + length <= bytes.size() - cursor_;
    const bool has_valid_length = is_valid_length(length);
    if (has_valid_length && !is_complete && !is_final) break;
    const uint64_t position = buffer_position_ + cursor_;
    if (has_valid_length && is_complete &&
        load_integer<uint64_t>(bytes, cursor_ + kEntryHeaderLength + length) == position) {
      deliver_entry(position, bytes.substr(cursor_ + kEntryHeaderLength, length));
      cursor_ += kJournalEntryOverhead + length;
    } else {
      ++cursor_;
    }
  }
}

bool JournalParser::is_valid_length(size_t length) const {
  if (length <= kMaxJournalPayloadLength) return true;
  if (!read_stream_) return false;
  const uint64_t position = buffer_position_ + cursor_;
  const std::string last_bytes = read_stream_(
      position + get_entry_overhead(stream_format_) + length - sizeof(position), sizeof(position));
  return last_bytes.size() == sizeof(position) &&
         (stream_format_ == kLegacyStreamFormat || load_integer<uint64_t>(last_bytes, 0) == position);
}

void JournalParser::deliver_entry(uint64_t position, std::string_view payload) {
  try {
    handler_(position, payload);
  } catch (const DecodeError&) {
    return;  // The range is reported when the next valid entry or finish() ends it.
  }
  if (position > valid_end_) lost_ranges_.push_back({valid_end_, position});
  valid_end_ = position + get_entry_overhead(stream_format_) + payload.size();
  ++entry_count_;
}

}  // namespace nsrebuild::cephfs

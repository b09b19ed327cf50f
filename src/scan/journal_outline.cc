#include "scan/journal_outline.h"

#include <fmt/format.h>

#include "base/shortcuts.h"
#include "scan/client_survey.h"
#include "scan/metablob_extractor.h"

namespace nsrebuild::scan {
namespace {

constexpr char kStageName[] = "outline_journals";
constexpr char kOutlinedObjectsValue[] = "outlined_objects";
constexpr size_t kMaxOutlinedObjectCount = 1 << 16;  // Bounds the size of that value.
constexpr int kIndexBits = 48;
constexpr size_t kMaxEventBytes = 1 << 20;
// The memory of one decoded outline, with a margin. A larger one is decoded only when it is due.
constexpr uint64_t kOutlineBytes = 2 << 20;
constexpr size_t kMaxLookupCount = 128;

struct EntryOutline {
  uint64_t gap_length = 0;  // Since the end of the previous entry, or the start of the object.
  uint64_t payload_length = 0;
  std::optional<std::string_view> event;  // Unset if it exceeds kMaxEventBytes.
  std::optional<LumpSummary> removed_lumps;
  NSREBUILD_FIELDS(gap_length, payload_length, event, removed_lumps)
};

struct ObjectOutline {
  uint64_t data_end = 0;  // See parse_stream_objects.
  std::string entries;    // Serialized EntryOutlines of the entries that start in the object.
  NSREBUILD_FIELDS(data_end, entries)
};

uint64_t get_outline_key(cephfs::InodeNumber inode, uint64_t index) { return inode << kIndexBits | index; }

std::pair<cephfs::InodeNumber, uint64_t> split_outline_key(uint64_t key) {
  return {key >> kIndexBits, key & ((uint64_t{1} << kIndexBits) - 1)};
}

// Returns nothing if the event is of a rare type, or if the reader of the outline must see why it is invalid.
std::optional<std::pair<std::string, LumpSummary>> remove_lumps(std::string_view payload) {
  try {
    cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
    auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
    auto* open = std::get_if<cephfs::OpenEvent>(&event.body);
    if (update == nullptr && open == nullptr) return std::nullopt;
    cephfs::MetaBlob& metablob = update != nullptr ? update->metablob : open->metablob;
    check_metablob(metablob);
    LumpSummary summary = summarize_lumps(event);
    metablob.lump_order.clear();
    metablob.lumps.clear();
    metablob.roots.clear();
    return std::pair(cephfs::encode_journal_event(event), std::move(summary));
  } catch (const cephfs::IncompatibleEncodingError&) {
    return std::nullopt;
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

ObjectOutline make_outline(engine::TaskContext& context, const LogStream& stream, uint64_t index,
                           uint64_t begin_position = 0) {
  ObjectOutline outline;
  uint64_t previous_end = index * stream.object_size;
  const auto add_entry = [&](uint64_t position, std::string_view payload) {
    EntryOutline entry{position - previous_end, payload.size()};
    previous_end = position + payload.size() + cephfs::kJournalEntryOverhead;
    if (auto reduced = remove_lumps(payload); reduced && reduced->first.size() <= kMaxEventBytes) {
      entry.event = reduced->first;
      entry.removed_lumps = std::move(reduced->second);
      return append_serialized(outline.entries, entry);
    }
    if (payload.size() <= kMaxEventBytes) entry.event = payload;
    append_serialized(outline.entries, entry);
  };
  outline.data_end = parse_object_entries(context, stream, index, add_entry, begin_position);
  return outline;
}

void run_outline_task(engine::TaskContext& context) {
  const uint64_t key = context.get_range().first;
  const auto [inode, index] = split_outline_key(key);
  const LogStream stream{deserialize<store::PoolId>(context.get_stage_parameters()), inode};
  context.get_output(kJournalOutlinesDataset).append_record(key, make_outline(context, stream, index));
}

// Returns the keys of the objects to outline. A later run of the driver omits the survey, and so does not see
// its dataset.
std::vector<uint64_t> select_objects(engine::Coordinator& coordinator) {
  if (const std::optional<std::string> stored = coordinator.get_value(kOutlinedObjectsValue))
    return deserialize<std::vector<uint64_t>>(*stored);
  std::vector<uint64_t> keys;
  for (auto& [inode, indexes] : list_surveyed_objects(coordinator)) {
    std::erase_if(indexes, [](uint64_t index) { return !LogStream().can_hold_entries(index); });
    if (indexes.size() < kMinOutlinedObjectCount || keys.size() + indexes.size() > kMaxOutlinedObjectCount)
      continue;
    for (const uint64_t index : indexes) keys.push_back(get_outline_key(inode, index));
  }
  if (!keys.empty()) coordinator.set_value(kOutlinedObjectsValue, serialize(keys));
  return keys;
}

class OutlineParser {
 public:
  OutlineParser(engine::TaskContext& context, const LogStream& stream, uint64_t start_position,
                const OutlineHandler& handler)
      : context_(context),
        stream_(stream),
        handler_(handler),
        start_position_(start_position),
        next_position_(start_position),
        valid_end_(start_position) {}

  void add_outline(uint64_t index, const ObjectOutline& outline) {
    if (outline.data_end > start_position_) data_end_ = outline.data_end;
    if (!deliver_entries(index, outline))
      deliver_entries(index, make_outline(context_, stream_, index, next_position_));
  }

  ParsedStream finish_stream(uint64_t write_position) {
    if (const uint64_t end = std::max(write_position, data_end_); end > valid_end_)
      result_.lost_ranges.push_back({valid_end_, end});
    return std::move(result_);
  }

 private:
  // Returns false, with no entry delivered, if one spans next_position_: it may hide others from there on.
  bool deliver_entries(uint64_t index, const ObjectOutline& outline) {
    if (next_position_ >= (index + 1) * stream_.object_size) return true;
    cephfs::ByteRange range{0, index * stream_.object_size};
    EntryOutline entry;
    for (std::string_view entries = outline.entries; !entries.empty();) {
      consume_serialized(entries, entry);
      range.begin = range.end + entry.gap_length;
      range.end = range.begin + entry.payload_length + cephfs::kJournalEntryOverhead;
      if (range.end <= next_position_) continue;
      if (range.begin < next_position_) return false;
      next_position_ = range.end;
      deliver_entry(range, entry);
    }
    return true;
  }

  void deliver_entry(cephfs::ByteRange range, const EntryOutline& entry) {
    std::string stored;
    if (!entry.event) {
      const uint64_t payload_end = range.end - sizeof(range.begin);  // The entry ends with its position.
      stored = make_stream_reader(context_.get_store(), stream_)(payload_end - entry.payload_length,
                                                                 entry.payload_length);
    }
    try {
      handler_(range, entry.event.value_or(stored), entry.removed_lumps ? &*entry.removed_lumps : nullptr);
    } catch (const cephfs::DecodeError&) {
      return;
    }
    if (range.begin > valid_end_) result_.lost_ranges.push_back({valid_end_, range.begin});
    valid_end_ = range.end;
    ++result_.entry_count;
  }

  engine::TaskContext& context_;
  const LogStream& stream_;
  const OutlineHandler& handler_;
  const uint64_t start_position_;
  uint64_t next_position_;  // No further entry starts before it.
  uint64_t valid_end_;
  uint64_t data_end_ = 0;
  ParsedStream result_;
};

}  // namespace

void register_outline_task(engine::TaskRegistry& registry) { registry[kStageName] = run_outline_task; }

std::set<cephfs::InodeNumber> outline_long_journals(engine::Coordinator& coordinator,
                                                    store::PoolId metadata_pool) {
  if (!are_shortcuts_enabled()) return {};
  engine::StageSpec stage{
      .name = kStageName, .progress_label = "scan", .parameters = serialize(metadata_pool)};
  std::set<cephfs::InodeNumber> inodes;
  // A task's range is the key of its record, so each outline is a run of its own and needs no merge.
  for (const uint64_t key : select_objects(coordinator)) {
    const auto [inode, index] = split_outline_key(key);
    const LogStream stream{metadata_pool, inode};
    inodes.insert(inode);
    stage.tasks.push_back({.range = {key, key},
                           .preferred_host = stream.find_host(coordinator.get_placement(), index),
                           .description = "journal object " + stream.get_object(index).name});
  }
  if (!inodes.empty()) coordinator.run_stage(std::move(stage));
  return inodes;
}

ParsedStream parse_outlines(engine::TaskContext& context, const LogStream& stream,
                            std::span<const uint64_t> indexes, uint64_t start_position,
                            uint64_t write_position, const OutlineHandler& handler) {
  OutlineParser parser(context, stream, start_position, handler);
  const auto read_objects_before = [&](uint64_t end_index) {
    for (; !indexes.empty() && indexes.front() < end_index; indexes = indexes.subspan(1))
      parser.add_outline(indexes.front(), make_outline(context, stream, indexes.front()));
  };
  const std::unique_ptr<engine::Table> outlines = context.open_table(kJournalOutlinesDataset);
  const size_t batch_size =
      std::clamp<uint64_t>(context.get_memory_budget() / kOutlineBytes, 1, kMaxLookupCount);
  const uint64_t first_key = get_outline_key(stream.inode, 0);
  while (!indexes.empty()) {
    std::vector<uint64_t> keys;
    for (const uint64_t index : indexes.first(std::min(indexes.size(), batch_size)))
      keys.push_back(first_key + index);
    outlines->lookup_keys(keys, [&](uint64_t key, std::string_view payload) {
      read_objects_before(key - first_key);
      parser.add_outline(indexes.front(), deserialize<ObjectOutline>(payload));
      indexes = indexes.subspan(1);
    });
    read_objects_before(keys.back() - first_key + 1);
  }
  return parser.finish_stream(write_position);
}

}  // namespace nsrebuild::scan

#include "scan/log_index.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cephfs/purge_queue.h"
#include "engine/groups.h"

namespace nsrebuild::scan {
namespace {

constexpr char kFunction[] = "index_logs";
constexpr uint64_t kMinChunkBytes = 4 << 20;
// Before Ceph writes to a log, it deletes at least this many objects after the one that it writes.
constexpr uint64_t kPrezeroedObjectCount = 2;
// A reset without the old header puts its event into an object below this index.
constexpr uint64_t kRestartObjectLimit = 64;

// What an entry says about the bounds of its stream.
struct EntryFacts {
  ByteRange range;
  std::optional<cephfs::Time> stamp;
  bool is_initial = false;
  uint64_t expire_position = 0;
  NSREBUILD_FIELDS(range, stamp, is_initial, expire_position)
};

struct ChunkIndex {
  std::optional<ByteRange> framed_range;  // From the first well-framed entry to the end of the last.
  std::vector<ByteRange> valid_ranges;
  std::vector<EntryFacts> entries;  // Those that can change the result of find_live_range.
  RecordedClients clients;
  bool has_client_loss = false;
  bool is_restarted = false;
  NSREBUILD_FIELDS(framed_range, valid_ranges, entries, clients, has_client_loss, is_restarted)
};

struct IndexParameters {
  std::vector<Log> logs;
  std::string output_dataset;  // Key: the task's index. ChunkIndex.
  NSREBUILD_FIELDS(logs, output_dataset)
};

struct IndexTask {
  uint64_t log_index = 0;
  ByteRange chunk;
  NSREBUILD_FIELDS(log_index, chunk)
};

// With a header, the entries just before write_position date the live stream, and earlier ones do not matter.
uint64_t get_survey_begin(const Log& log) {
  if (!log.header) return 0;
  return std::max(log.header->expire_position + log.object_size, log.header->write_position) -
         log.object_size;
}

// Keeps the entries that move the start of the stream and, of each object, the first, the last, and the last
// with a stamp.
void append_facts(const EntryFacts& facts, uint64_t object_size, std::vector<EntryFacts>& entries) {
  while (entries.size() >= 2 &&
         entries.rbegin()[1].range.begin / object_size == facts.range.begin / object_size &&
         !entries.back().is_initial && entries.back().expire_position == 0 &&
         (facts.stamp || !entries.back().stamp)) {
    entries.pop_back();
  }
  entries.push_back(facts);
}

void index_event(const Log& log, std::string_view payload, EntryFacts& facts, ChunkIndex& index) {
  const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
  std::visit(
      [&](const auto& body) {
        if constexpr (requires { body.stamp; }) facts.stamp = body.stamp;
        if constexpr (requires { body.expire_position; }) facts.expire_position = body.expire_position;
      },
      event.body);
  facts.is_initial = cephfs::is_initial_event(event);
  const bool is_reset = std::holds_alternative<cephfs::ResetJournalEvent>(event.body);
  index.is_restarted |= is_reset && facts.range.begin / log.object_size < kRestartObjectLimit;
  if (!add_event_clients(event, index.clients) || is_reset)
    index.has_client_loss |= log.header && facts.range.begin >= log.header->expire_position;
}

void index_chunk(engine::TaskContext& context) {
  const auto parameters = deserialize<IndexParameters>(context.get_stage_parameters());
  const auto task = deserialize<IndexTask>(context.get_task_parameters());
  const Log& log = parameters.logs.at(task.log_index);
  ChunkIndex index;
  read_entries(context, log, task.chunk, [&](ByteRange entry, std::string_view payload) {
    index.framed_range = {index.framed_range.value_or(entry).begin, entry.end};
    EntryFacts facts{entry};
    try {
      if (log.is_purge_queue()) {
        facts.stamp = cephfs::decode_purge_item(payload).stamp;
      } else {
        index_event(log, payload, facts, index);
      }
    } catch (const cephfs::IncompatibleEncodingError&) {
      return;  // The second pass refuses it, unless it has expired.
    }
    append_range(index.valid_ranges, entry);
    if (entry.begin >= get_survey_begin(log)) append_facts(facts, log.object_size, index.entries);
  });
  context.get_output(parameters.output_dataset).append_record(context.get_range().first, index);
}

// Whether enough consecutive objects are absent between `live_end` and `position` to end a stream.
bool follows_prezeroed_objects(const Log& log, uint64_t live_end, uint64_t position) {
  uint64_t previous = (std::max<uint64_t>(live_end, 1) - 1) / log.object_size;
  for (auto object = log.object_lengths.upper_bound(previous);
       object != log.object_lengths.end() && object->first <= position / log.object_size; ++object) {
    if (object->first - std::exchange(previous, object->first) > kPrezeroedObjectCount) return true;
  }
  return false;
}

// With a header, write_position is known to be within the live stream.
ByteRange find_live_range(const Log& log, const std::vector<EntryFacts>& entries) {
  ByteRange live{log.object_lengths.empty() ? 0 : log.object_lengths.begin()->first * log.object_size,
                 log.header ? log.header->write_position : 0};
  std::optional<cephfs::Time> previous_stamp;
  bool is_previous_initial = false;
  for (const EntryFacts& entry : entries) {
    // A forced reset restarts the stream at a low offset, and leaves the old objects at higher offsets.
    const bool may_be_leftover = entry.is_initial || !previous_stamp
                                     ? log.header.has_value()
                                     : is_previous_initial || (entry.stamp && *entry.stamp < *previous_stamp);
    if (may_be_leftover && follows_prezeroed_objects(log, live.end, entry.range.begin)) break;
    if (entry.is_initial) live.begin = entry.range.begin;
    if (entry.expire_position <= entry.range.begin) live.begin = std::max(live.begin, entry.expire_position);
    if (entry.stamp) previous_stamp = entry.stamp;
    is_previous_initial = entry.is_initial;
    live.end = std::max(live.end, entry.range.end);
  }
  if (log.header) live.begin = log.header->expire_position;
  return live;
}

// Adds the indexes of one log's `chunks`, whose keys start at `next_key`, to `result`. Returns false if an
// entry lies within one of an earlier chunk, as an xattr that imitates an entry can.
bool add_log_chunks(const Log& log, const std::vector<ByteRange>& chunks,
                    engine::GroupReader<ChunkIndex>& reader, uint64_t& next_key, LogIndex& result) {
  JournaledClients& journaled = result.ranks[log.rank];
  LiveLog live{log};
  std::vector<ByteRange> valid_ranges;
  std::vector<EntryFacts> entries;
  uint64_t framed_end = 0;
  for (const ByteRange& chunk : chunks) {
    const ChunkIndex index = reader.read_last(next_key++).value();
    if (!index.framed_range) continue;
    if (index.framed_range->begin < std::exchange(framed_end, index.framed_range->end)) return false;
    live.chunks.push_back(chunk);
    absl::c_copy(index.valid_ranges, std::back_inserter(valid_ranges));
    absl::c_copy(index.entries, std::back_inserter(entries));
    merge_clients(index.clients, journaled.clients);
    journaled.has_loss |= index.has_client_loss;
    journaled.is_restarted |= index.is_restarted;
  }
  if (log.header && !log.is_purge_queue())
    journaled.has_loss |= !list_lost_ranges(log, log.header->expire_position, valid_ranges).empty();
  if (!log.is_current) return true;
  live.live_range = find_live_range(log, entries);
  std::erase_if(live.chunks, [&](const ByteRange& chunk) { return chunk.end <= live.live_range.begin; });
  if (!live.chunks.empty())
    live.chunks.front().begin = std::max(live.chunks.front().begin, live.live_range.begin);
  result.current_logs.push_back(std::move(live));
  return true;
}

// Returns nothing if the chunks disagree on where entries start.
std::optional<LogIndex> index_in_chunks(engine::StageRunner& runner, const std::vector<Log>& logs,
                                        uint64_t min_chunk_bytes, const std::string& stage_suffix,
                                        const std::string& progress_label) {
  const std::string dataset = "log_chunks" + stage_suffix;
  engine::StageSpec stage{.name = kFunction + stage_suffix,
                          .function = kFunction,
                          .progress_label = progress_label,
                          .parameters = serialize(IndexParameters{logs, dataset}),
                          .outputs = {dataset}};
  std::vector<std::vector<ByteRange>> chunks;
  for (const Log& log : logs) {
    for (const ByteRange& chunk : chunks.emplace_back(split_log(log, min_chunk_bytes))) {
      stage.tasks.push_back({.parameters = serialize(IndexTask{chunks.size() - 1, chunk}),
                             .range = {stage.tasks.size(), stage.tasks.size()},
                             .description = "object " + log.get_object(chunk.begin / log.object_size).name});
    }
  }
  runner.run_stage(stage);
  engine::GroupReader<ChunkIndex> reader(runner, dataset, {});
  LogIndex result;
  uint64_t next_key = 0;
  for (size_t index = 0; index < logs.size(); ++index) {
    if (!add_log_chunks(logs[index], chunks[index], reader, next_key, result)) return std::nullopt;
  }
  return result;
}

}  // namespace

void register_log_index_task(engine::TaskRegistry& registry) { registry[kFunction] = index_chunk; }

LogIndex index_logs(engine::StageRunner& runner, const std::vector<Log>& logs,
                    const std::string& stage_suffix, const std::string& progress_label) {
  if (auto index = index_in_chunks(runner, logs, runner.scale_batch_size(kMinChunkBytes), stage_suffix,
                                   progress_label))
    return std::move(*index);
  return index_in_chunks(runner, logs, UINT64_MAX, stage_suffix + ".unsplit", progress_label).value();
}

}  // namespace nsrebuild::scan

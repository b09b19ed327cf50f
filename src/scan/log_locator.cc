#include "scan/log_locator.h"

#include <absl/algorithm/container.h>

#include "cephfs/read_only_header.h"
#include "scan/encoding_refusal.h"

namespace nsrebuild::scan {
namespace {

constexpr uint64_t kMaxHeaderBytes = 4096;
// A header that covers more objects does not locate its log.
constexpr uint64_t kMaxProbedObjectCount = 1 << 18;
// Probing ends after this many consecutive absent objects. An overlooked object of a purge queue only costs
// time, since the scan lists it. One of a journal may name a client that must be blocklisted before the scan.
constexpr uint64_t kJournalProbeMargin = 64;
constexpr uint64_t kPurgeQueueProbeMargin = 4;

struct RankLogs {
  Log journal;
  Log backup_journal;
  Log purge_queue;
  std::optional<cephfs::JournalPointer> pointer;

  std::array<Log*, 3> list_logs() { return {&journal, &backup_journal, &purge_queue}; }
};

void decode_header(std::string_view data, Log& log) {
  cephfs::JournalHeader header = cephfs::make_journal_header(log.pool);
  if (data != cephfs::kReadOnlyPurgeQueueHeader &&
      !try_decode_object(log.get_object(0), [&] { header = cephfs::decode_journal_header(data); })) {
    return;
  }
  // No supported release stripes a log or writes the old entry framing.
  if (header.layout.stripe_count != 1 || header.stream_format != 1) return;
  log.header = {header.trimmed_position, header.expire_position, header.write_position};
  log.object_size = header.layout.object_size;
}

std::vector<RankLogs> read_headers(store::ObjectReader& reader, const evidence::Settings& settings) {
  const store::PoolId pool = settings.metadata_pool;
  const store::ByteRange range{0, kMaxHeaderBytes};
  std::vector<RankLogs> ranks;
  std::vector<store::ReadRequest> requests;
  for (const cephfs::Rank rank : settings.ranks) {
    ranks.push_back({{pool, rank, cephfs::get_journal_inode(rank)},
                     {pool, rank, cephfs::get_backup_journal_inode(rank)},
                     {pool, rank, cephfs::get_purge_queue_inode(rank), true}});
    for (const Log* log : ranks.back().list_logs()) requests.push_back({log->get_object(0), range});
    requests.push_back({{pool, "", cephfs::format_journal_pointer_object_name(rank)}, range});
  }
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  size_t index = 0;
  for (RankLogs& logs : ranks) {
    for (Log* log : logs.list_logs()) decode_header(results[index++].data, *log);
    cephfs::JournalPointer pointer;
    try_decode_object(requests[index].object,
                      [&] { pointer = cephfs::decode_journal_pointer(results[index].data); });
    ++index;
    if (pointer.front == logs.journal.inode || pointer.front == logs.backup_journal.inode)
      logs.pointer = pointer;
  }
  return ranks;
}

// Adds each of `objects`, a log and an index, to its log if it exists.
void add_existing_objects(store::ObjectReader& reader,
                          const std::vector<std::pair<Log*, uint64_t>>& objects) {
  std::vector<store::ReadRequest> requests;
  requests.reserve(objects.size());
  for (const auto& [log, index] : objects) requests.push_back({log->get_object(index)});
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  for (size_t position = 0; position < objects.size(); ++position) {
    const auto [log, index] = objects[position];
    if (!results[position].exists) continue;
    log->object_lengths[index] = std::min(results[position].size, log->object_size);
    log->version_sum += results[position].version;
  }
}

bool is_absent(const Log& log) { return !log.header && log.object_lengths.empty(); }

// An MDS that finds no pointer writes one that names the default inode, wherever the journal is. A pointer
// with `back` was not recreated, and that inode holds an unfinished copy or an obsolete journal.
void select_journal(RankLogs& logs) {
  const std::optional<cephfs::JournalPointer>& pointer = logs.pointer;
  Log& front = pointer && pointer->front == logs.backup_journal.inode ? logs.backup_journal : logs.journal;
  const bool is_elsewhere = is_absent(front) && !(pointer && pointer->back != 0);
  Log& current = is_elsewhere ? logs.backup_journal : front;
  current.is_current = true;
  current.is_pointer_lost = !pointer || is_elsewhere;
}

std::vector<Log> collect_logs(std::vector<RankLogs> ranks) {
  std::vector<Log> result;
  for (RankLogs& logs : ranks) {
    select_journal(logs);
    for (Log* log : logs.list_logs()) {
      if (log->is_current || !is_absent(*log)) result.push_back(std::move(*log));
    }
  }
  return result;
}

// The header is saved lazily, and a reset leaves the old stream just below the new one. Returns the indexes,
// from the first up to but excluding the second, that must have been probed given the objects found so far.
std::pair<uint64_t, uint64_t> get_probe_range(const Log& log) {
  const uint64_t margin = log.is_purge_queue() ? kPurgeQueueProbeMargin : kJournalProbeMargin;
  uint64_t first = log.header->trimmed_position / log.object_size;
  uint64_t last = log.header->write_position / log.object_size;
  if (!log.object_lengths.empty()) {
    first = std::min(first, log.object_lengths.begin()->first);
    last = std::max(last, log.object_lengths.rbegin()->first);
  }
  return {std::max(first, margin + 1) - margin, last + margin + 1};
}

}  // namespace

bool Log::is_locatable() const {
  return header && header->write_position <= INT64_MAX &&
         (header->write_position - header->trimmed_position) / object_size <= kMaxProbedObjectCount;
}

std::vector<Log> probe_logs(store::ObjectReader& reader, const evidence::Settings& settings) {
  std::vector<RankLogs> ranks = read_headers(reader, settings);
  std::map<cephfs::InodeNumber, std::pair<uint64_t, uint64_t>> probed_ranges;
  while (true) {
    std::vector<std::pair<Log*, uint64_t>> objects;
    for (RankLogs& logs : ranks) {
      for (Log* log : logs.list_logs()) {
        if (!log->is_locatable()) continue;
        const auto [begin, end] = get_probe_range(*log);
        const auto [probed_begin, probed_end] = std::exchange(probed_ranges[log->inode], {begin, end});
        for (uint64_t index = begin; index < end; ++index) {
          if (index < probed_begin || index >= probed_end) objects.emplace_back(log, index);
        }
      }
    }
    if (objects.empty()) return collect_logs(std::move(ranks));
    add_existing_objects(reader, objects);
  }
}

std::vector<Log> find_listed_logs(store::ObjectReader& reader, const evidence::Settings& settings,
                                  engine::Cursor& listing) {
  std::vector<RankLogs> ranks = read_headers(reader, settings);
  std::map<cephfs::InodeNumber, Log*> logs_by_inode;
  for (RankLogs& logs : ranks) {
    for (Log* log : logs.list_logs()) logs_by_inode[log->inode] = log;
  }
  std::vector<std::pair<Log*, uint64_t>> objects;
  for (; listing.is_valid(); listing.advance()) {
    const cephfs::ObjectId id = cephfs::parse_object_name(listing.get_payload()).value_or(cephfs::ObjectId{});
    const auto found = logs_by_inode.find(id.inode);
    if (found != logs_by_inode.end() && id.index != 0 &&
        id.index < UINT64_MAX / found->second->object_size / 2)
      objects.emplace_back(found->second, id.index);
  }
  add_existing_objects(reader, objects);
  return collect_logs(std::move(ranks));
}

}  // namespace nsrebuild::scan

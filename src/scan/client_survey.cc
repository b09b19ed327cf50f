#include "scan/client_survey.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/shortcuts.h"
#include "cephfs/client_metadata.h"
#include "cephfs/journal.h"
#include "scan/pool_comparison.h"
#include "scan/pool_walker.h"
#include "scan/stream_reader.h"
#include "store/omap_paging.h"

namespace nsrebuild::scan {
namespace {

constexpr char kPhase[] = "fence";
constexpr char kFindStage[] = "find_clients";
constexpr char kSliceStage[] = "find_clients_slices";  // Also the dataset of its JournalSlice records.
constexpr char kListFunction[] = "find_clients_by_listing";
constexpr char kClientsDataset[] = "recorded_clients";  // Key: a global id. An address, or empty.
// Key: a journal's inode. An object index.
constexpr Dataset<uint64_t> kJournalObjectsDataset{"journal_objects"};
constexpr Dataset<store::ClientInstance> kClientNamesDataset{"client_names"};  // Key: a global id.

// A journal ends before this many consecutive absent objects.
constexpr uint64_t kProbeCount = 64;
// A header that covers more objects is taken as corrupt.
constexpr uint64_t kMaxJournalObjectCount = 1 << 18;
constexpr uint64_t kMaxBlocksPerProbe = 16;  // Of kProbeCount objects each.
// The objects of a longer journal are read by tasks of their own, on the hosts that store them.
constexpr size_t kMaxUndividedObjectCount = 4;
// A client chooses its metadata, and the job stores the names of all clients in one value.
constexpr size_t kMaxNameLength = 255;

// The journals to read, by rank.
using RankStreams = std::map<cephfs::Rank, std::vector<LogStream>>;

// The entries that start in some consecutive objects of a journal.
struct JournalSlice {
  cephfs::Rank rank = 0;
  cephfs::InodeNumber inode = 0;
  uint64_t object_size = 0;
  std::vector<uint64_t> indexes;
  bool unused_flag = false;  // Release 0.4.0 stored it.
  NSREBUILD_FIELDS(rank, inode, object_size, indexes, unused_flag)
};

std::array<cephfs::InodeNumber, 2> list_journal_inodes(cephfs::Rank rank) {
  return {cephfs::get_journal_inode(rank), cephfs::get_backup_journal_inode(rank)};
}

std::string format_listing_counter(cephfs::Rank rank) { return fmt::format("needs_listing.{}", rank); }

// The scan reports the bytes that are corrupt, and refuses those of a newer release.
bool try_decoding(const std::function<void()>& decode) {
  try {
    decode();
    return true;
  } catch (const cephfs::IncompatibleEncodingError&) {
    return false;
  } catch (const cephfs::DecodeError&) {
    return false;
  }
}

store::ReadRequest make_header_request(store::PoolId pool, cephfs::InodeNumber inode) {
  return {LogStream{pool, inode}.get_object(0), store::ByteRange{}};
}

std::optional<cephfs::JournalHeader> decode_header(const store::ReadResult& result) {
  cephfs::JournalHeader header;
  if (!try_decoding([&] { header = cephfs::decode_journal_header(result.data); })) return std::nullopt;
  const uint64_t object_count = (header.write_position - header.trimmed_position) / header.layout.object_size;
  if (header.write_position > INT64_MAX || object_count > kMaxJournalObjectCount) return std::nullopt;
  return header;
}

// The header is saved lazily, and a reset leaves the old stream just below the new one.
std::vector<uint64_t> probe_journal(store::ObjectReader& reader, const LogStream& stream,
                                    const cephfs::JournalHeader& header) {
  std::set<uint64_t> indexes;
  // Returns whether the last of the blocks has an object.
  const auto probe_blocks = [&](uint64_t first_block, uint64_t last_block) {
    std::vector<store::ReadRequest> requests;
    for (uint64_t index = first_block * kProbeCount; index < (last_block + 1) * kProbeCount; ++index)
      requests.push_back({stream.get_object(index)});
    bool has_object = false;
    for (uint64_t index = first_block * kProbeCount;
         const store::ReadResult& result : reader.read_batch(requests)) {
      if (result.exists) has_object = *indexes.insert(index).first / kProbeCount == last_block;
      ++index;
    }
    return has_object;
  };
  const uint64_t block_size = stream.object_size * kProbeCount;
  const uint64_t end_block = header.write_position / block_size + 1;
  for (uint64_t block = header.trimmed_position / block_size;; ++block) {
    const uint64_t first_block = block;
    block = std::clamp(end_block, first_block, first_block + kMaxBlocksPerProbe - 1);
    if (!probe_blocks(first_block, block) && block >= end_block) break;
  }
  for (uint64_t block = header.trimmed_position / block_size;
       block > 0 && probe_blocks(block - 1, block - 1);)
    --block;
  return {indexes.upper_bound(0), indexes.end()};
}

class RankSurvey {
 public:
  RankSurvey(engine::TaskContext& context, cephfs::Rank rank) : context_(context), rank_(rank) {}

  void read_located_objects(store::PoolId pool) {
    read_session_map(pool);
    bool has_header = false;
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank_)) {
      const auto header = decode_header(context_.get_store().read_object(make_header_request(pool, inode)));
      if (header) read_journal({pool, inode, header->layout.object_size}, *header);
      has_header |= header.has_value();
    }
    if (!has_header) context_.add_counter(format_listing_counter(rank_), 1);
  }

  void read_object(const LogStream& stream, uint64_t index) {
    parse_object_entries(context_, stream, index, make_entry_handler(stream));
  }

 private:
  void read_session_map(store::PoolId pool) {
    constexpr std::string_view kKeyPrefix = "client.";
    const store::ObjectId object{pool, "", cephfs::format_session_map_object_name(rank_)};
    store::for_each_omap_entry(
        context_.get_store(), object, "", [&](const std::string& key, const std::string& value) {
          uint64_t id = 0;
          if (key.starts_with(kKeyPrefix) && absl::SimpleAtoi(key.substr(kKeyPrefix.size()), &id))
            add_record(id, "");
          try_decoding([&] { add_session(cephfs::decode_session(value)); });
        });
  }

  void read_journal(const LogStream& stream, const cephfs::JournalHeader& header) {
    std::vector<uint64_t> indexes = probe_journal(context_.get_store(), stream, header);
    // The legacy format has no sentinels, so it can be parsed only from the start of an entry.
    const bool is_legacy = header.stream_format == cephfs::kLegacyStreamFormat;
    const uint64_t begin_position = is_legacy ? header.expire_position : 0;
    std::erase_if(indexes, [&](uint64_t index) { return index < begin_position / stream.object_size; });
    for (const uint64_t index : indexes)
      context_.get_output(kJournalObjectsDataset).append_record(stream.inode, index);
    if (!is_legacy && indexes.size() > kMaxUndividedObjectCount && are_shortcuts_enabled()) {
      for (const uint64_t index : indexes)
        context_.get_output(kSliceStage)
            .append_record(rank_, JournalSlice{rank_, stream.inode, stream.object_size, {index}});
      return;
    }
    cephfs::JournalParser parser(begin_position, make_entry_handler(stream),
                                 is_legacy ? cephfs::kLegacyStreamFormat : cephfs::kResilientStreamFormat,
                                 make_stream_reader(context_.get_store(), stream));
    parse_stream_objects(context_, stream, indexes, parser);
    parser.finish(0);
  }

  cephfs::JournalParser::EntryHandler make_entry_handler(const LogStream& stream) {
    return [this, object_size = stream.object_size](uint64_t position, std::string_view payload) {
      try_decoding([&] {
        const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
        // A reset without the old header starts a new stream in the first objects, far from the old one.
        if (std::holds_alternative<cephfs::ResetJournalEvent>(event.body) &&
            position / object_size < kProbeCount)
          context_.add_counter(format_listing_counter(rank_), 1);
        add_event(event);
      });
    };
  }

  // A closed session counts too: its client may have been evicted with dirty data.
  void add_event(const cephfs::JournalEvent& event) {
    std::visit(
        [this](const auto& body) {
          if constexpr (requires { body.client; }) add_session(body);
          if constexpr (requires { body.clients; }) add_clients(body.clients);
          if constexpr (requires { body.metablob; }) add_metablob(body.metablob);
          if constexpr (requires { body.client_map; }) {
            if (!body.client_map.empty()) add_clients(cephfs::decode_client_map(body.client_map));
          }
        },
        event.body);
  }

  // `session` is a Session or a SessionEvent. Its address counts even if its metadata is corrupt.
  void add_session(const auto& session) {
    add_client(session.client);
    cephfs::ClientMetadata metadata = cephfs::decode_client_metadata(session);
    if (metadata.empty()) return;
    const std::string entity_id = metadata["entity_id"].substr(0, kMaxNameLength);
    const store::ClientInstance client{static_cast<uint64_t>(session.client.name.number),
                                       cephfs::format_entity_address(session.client.address).value_or(""),
                                       entity_id.empty() ? "" : "client." + entity_id,
                                       metadata["hostname"].substr(0, kMaxNameLength)};
    context_.get_output(kClientNamesDataset).append_record(client.global_id, client);
  }

  void add_metablob(const cephfs::MetaBlob& metablob) {
    add_client({metablob.client});
    for (const auto& [request, oldest_id] : metablob.client_requests) add_client({request.client});
    for (const auto& [request, oldest_id] : metablob.client_flushes) add_client({request.client});
    for (const auto& [dirfrag, lump] : metablob.lumps) {
      for (const cephfs::FullBit& bit : lump.full_bits) {
        for (const auto& [id, range] : bit.store.inode.client_ranges) add_record(id, "");
      }
    }
  }

  void add_clients(const std::map<int64_t, cephfs::EntityInstance>& clients) {
    for (const auto& [id, client] : clients) add_client(client);
  }

  void add_client(const cephfs::EntityInstance& client) {
    if (client.name.type != cephfs::kClientEntity) return;
    add_record(client.name.number, cephfs::format_entity_address(client.address).value_or(""));
  }

  void add_record(uint64_t id, const std::string& address) {
    if (records_[id].insert(address).second) context_.get_output(kClientsDataset).append_payload(id, address);
  }

  engine::TaskContext& context_;
  cephfs::Rank rank_;
  RecordedClients records_;
};

// Reads each journal object that it lists, since the task runs on the object's host.
void run_listing_task(engine::TaskContext& context) {
  const store::HashRange range{static_cast<uint32_t>(context.get_range().first),
                               static_cast<uint32_t>(context.get_range().last)};
  const store::PoolId pool = deserialize<PoolTask>(context.get_task_parameters()).pool;
  std::map<cephfs::InodeNumber, std::pair<RankSurvey, LogStream>> surveys;
  for (const auto& [rank, streams] : deserialize<RankStreams>(context.get_stage_parameters())) {
    for (const LogStream& stream : streams)
      surveys.try_emplace(stream.inode, RankSurvey(context, rank), stream);
  }
  context.get_store().list_objects(pool, range, [&](const store::ListPage& page) {
    for (const store::ObjectId& id : page.objects) {
      const ClassifiedObject object = classify_object(true, id.rados_namespace, id.name);
      const auto found = surveys.find(object.id.inode);
      if (object.kind != ObjectKind::kLog || found == surveys.end()) continue;
      auto& [survey, stream] = found->second;
      if (!stream.can_hold_entries(object.id.index)) continue;
      context.get_output(kJournalObjectsDataset).append_record(stream.inode, object.id.index);
      survey.read_object(stream, object.id.index);
    }
    return page.next_position <= range.last && context.checkpoint(page.next_position);
  });
}

void run_slice_task(engine::TaskContext& context) {
  const auto slice = deserialize<JournalSlice>(context.get_task_parameters());
  const LogStream stream{deserialize<store::PoolId>(context.get_stage_parameters()), slice.inode,
                         slice.object_size};
  RankSurvey survey(context, slice.rank);
  for (const uint64_t index : slice.indexes) survey.read_object(stream, index);
}

// Returns the counters of both stages.
std::map<std::string, uint64_t> survey_located_objects(engine::StageRunner& runner,
                                                       const evidence::Settings& settings) {
  engine::StageSpec stage{
      .name = kFindStage, .progress_label = kPhase, .parameters = serialize(settings.metadata_pool)};
  for (const cephfs::Rank rank : settings.ranks)
    stage.tasks.push_back({serialize(rank), {0, 0}, "", fmt::format("sessions of rank {}", rank)});
  std::map<std::string, uint64_t> counters = runner.run_stage(stage).counters;

  stage.name = kSliceStage;
  stage.tasks.clear();
  for (auto cursor = runner.open_cursor(kSliceStage, {}); cursor->is_valid(); cursor->advance()) {
    const auto slice = deserialize<JournalSlice>(cursor->get_payload());
    const LogStream stream{settings.metadata_pool, slice.inode};
    stage.tasks.push_back({std::string(cursor->get_payload()),
                           {0, 0},
                           stream.find_host(runner.get_placement(), slice.indexes.front()),
                           fmt::format("sessions in the journal of rank {}", slice.rank)});
  }
  if (!stage.tasks.empty()) counters.merge(runner.run_stage(stage).counters);
  return counters;
}

void survey_listed_objects(engine::StageRunner& runner, store::Cluster& cluster, store::PoolId pool,
                           const RankStreams& streams) {
  if (streams.empty()) return;
  runner.run_stage({.name = make_stage_name(kListFunction, serialize(streams)),
                    .function = kListFunction,
                    .progress_label = kPhase,
                    .parameters = serialize(streams),
                    .tasks = make_pool_tasks(cluster, {.metadata_pool = pool})});
}

// Returns the journals of the ranks without any header, and those of the others.
std::pair<RankStreams, RankStreams> read_headers(store::ObjectReader& reader,
                                                 const evidence::Settings& settings) {
  std::vector<store::ReadRequest> requests;
  for (const cephfs::Rank rank : settings.ranks) {
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank))
      requests.push_back(make_header_request(settings.metadata_pool, inode));
  }
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  auto result = results.begin();
  std::pair<RankStreams, RankStreams> groups;
  for (const cephfs::Rank rank : settings.ranks) {
    std::vector<LogStream> streams;
    bool has_header = false;
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank)) {
      const std::optional<cephfs::JournalHeader> header = decode_header(*result++);
      streams.push_back(
          {settings.metadata_pool, inode, header ? header->layout.object_size : cephfs::kJournalObjectSize});
      has_header |= header.has_value();
    }
    (has_header ? groups.second : groups.first)[rank] = std::move(streams);
  }
  return groups;
}

}  // namespace

void register_client_survey_tasks(engine::TaskRegistry& registry) {
  registry[kFindStage] = [](engine::TaskContext& context) {
    RankSurvey(context, deserialize<cephfs::Rank>(context.get_task_parameters()))
        .read_located_objects(deserialize<store::PoolId>(context.get_stage_parameters()));
  };
  registry[kSliceStage] = run_slice_task;
  registry[kListFunction] = run_listing_task;
}

RecordedClients survey_recorded_clients(engine::Coordinator& coordinator, store::Cluster& cluster,
                                        const evidence::Settings& settings) {
  std::pair<RankStreams, RankStreams> streams = read_headers(coordinator.get_store(), settings);
  const auto listing = coordinator.start_branch([&](engine::StageRunner& branch) {
    survey_listed_objects(branch, cluster, settings.metadata_pool, streams.first);
  });
  const std::map<std::string, uint64_t> counters = survey_located_objects(coordinator, settings);
  listing->join();
  std::erase_if(streams.second,
                [&](const auto& entry) { return !counters.contains(format_listing_counter(entry.first)); });
  survey_listed_objects(coordinator, cluster, settings.metadata_pool, streams.second);
  RecordedClients clients;
  for (auto cursor = coordinator.open_cursor(kClientsDataset, {}); cursor->is_valid(); cursor->advance()) {
    std::set<std::string>& addresses = clients[cursor->get_key()];
    if (!cursor->get_payload().empty()) addresses.emplace(cursor->get_payload());
  }
  return clients;
}

std::map<uint64_t, std::set<uint64_t>> list_surveyed_objects(engine::DatasetReader& datasets) {
  std::map<uint64_t, std::set<uint64_t>> indexes_by_inode;
  for (auto cursor = datasets.open_cursor(kJournalObjectsDataset, {}); cursor->is_valid(); cursor->advance())
    indexes_by_inode[cursor->get_key()].insert(cursor->get_record());
  return indexes_by_inode;
}

void add_recorded_names(engine::StageRunner& runner, std::vector<store::ClientInstance>& clients) {
  std::map<std::string, store::ClientInstance> records_by_address;
  for (auto cursor = runner.open_cursor(kClientNamesDataset, {}); cursor->is_valid(); cursor->advance()) {
    const auto record = cursor->get_record();
    records_by_address.try_emplace(record.address, record);
  }
  for (store::ClientInstance& client : clients) {
    const store::ClientInstance& record = records_by_address[client.address];
    if (client.entity_name.empty()) client.entity_name = record.entity_name;
    if (client.host.empty()) client.host = record.host;
  }
}

}  // namespace nsrebuild::scan

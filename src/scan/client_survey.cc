#include "scan/client_survey.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/shortcuts.h"
#include "cephfs/client_metadata.h"
#include "cephfs/journal.h"
#include "scan/pool_walker.h"
#include "scan/stream_reader.h"
#include "store/omap_paging.h"

namespace nsrebuild::scan {
namespace {

constexpr char kPhase[] = "fence";
constexpr char kFindStage[] = "find_clients";
constexpr char kListStage[] = "list_journal_objects";
constexpr char kFindListedStage[] = "find_clients_in_listed_objects";
constexpr char kSliceFunction[] = "find_clients_in_slice";
constexpr char kClientsDataset[] = "recorded_clients";  // Key: a global id. An address, or empty.
// Key: a journal's inode. An object index.
constexpr Dataset<uint64_t> kJournalObjectsDataset{"journal_objects"};
constexpr Dataset<store::ClientInstance> kClientNamesDataset{"client_names"};  // Key: a global id.
// After the name of a stage, it names the dataset of its JournalSlice records, and their stage.
constexpr char kSlicesSuffix[] = "_slices";

// A journal ends before this many consecutive absent objects.
constexpr uint64_t kProbeCount = 64;
// A header that covers more objects is taken as corrupt.
constexpr uint64_t kMaxJournalObjectCount = 1 << 18;
constexpr size_t kObjectsPerSlice = 4;
constexpr size_t kMinOverlapBytes = 16 << 10;
// A client chooses its metadata, and the job stores the names of all clients in one value.
constexpr size_t kMaxNameLength = 255;

using ObjectIndexes = std::set<uint64_t>;

struct SurveyParameters {
  store::PoolId pool = -1;
  std::string slice_dataset;
  NSREBUILD_FIELDS(pool, slice_dataset)
};

// The entries that start in some consecutive objects of a journal.
struct JournalSlice {
  cephfs::Rank rank = 0;
  cephfs::InodeNumber inode = 0;
  uint64_t object_size = 0;
  std::vector<uint64_t> indexes;
  bool is_last = true;
  NSREBUILD_FIELDS(rank, inode, object_size, indexes, is_last)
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

class RankSurvey {
 public:
  RankSurvey(engine::TaskContext& context, cephfs::Rank rank)
      : context_(context),
        parameters_(deserialize<SurveyParameters>(context.get_stage_parameters())),
        rank_(rank) {}

  void read_located_objects() {
    read_session_map();
    bool has_header = false;
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank_)) {
      const std::optional<cephfs::JournalHeader> header = read_header(inode);
      if (header) read_journal(inode, header->layout.object_size, probe_journal(inode, *header), header);
      has_header |= header.has_value();
    }
    if (!has_header) context_.add_counter(format_listing_counter(rank_), 1);
  }

  void read_listed_objects() {
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank_)) {
      const std::optional<cephfs::JournalHeader> header = read_header(inode);
      const uint64_t object_size = header ? header->layout.object_size : cephfs::kJournalObjectSize;
      ObjectIndexes indexes;
      for (auto cursor = context_.open_cursor(kJournalObjectsDataset, {inode, inode}); cursor->is_valid();
           cursor->advance()) {
        const auto index = cursor->get_record();
        if (index != 0 && index < UINT64_MAX / object_size / 2) indexes.insert(index);
      }
      read_journal(inode, object_size, indexes, std::nullopt);
    }
  }

  // Only the resilient format can be parsed from any position.
  void read_slice(const JournalSlice& slice, uint64_t begin_position, uint8_t stream_format) {
    const auto read_stream =
        make_stream_reader(context_.get_store(), parameters_.pool, slice.inode, slice.object_size);
    cephfs::JournalParser parser(
        begin_position,
        [&](uint64_t position, std::string_view payload) {
          try_decoding([&] {
            const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
            // A reset without the old header starts a new stream in the first objects, far from the old one.
            if (std::holds_alternative<cephfs::ResetJournalEvent>(event.body) &&
                position / slice.object_size < kProbeCount)
              context_.add_counter(format_listing_counter(rank_), 1);
            add_event(event);
          });
        },
        stream_format, read_stream);
    parse_stream_objects(context_.get_store(), parameters_.pool, slice.inode, slice.object_size,
                         slice.indexes, context_.get_memory_budget(), parser);
    // The last entry can end in any later object.
    const uint64_t end_position = (slice.indexes.back() + 1) * slice.object_size;
    for (uint64_t position = end_position; !slice.is_last && parser.get_pending_position() < end_position;) {
      const std::string bytes = read_stream(
          position,
          std::clamp<uint64_t>(position - end_position, kMinOverlapBytes, cephfs::kJournalObjectSize));
      if (bytes.empty()) break;
      parser.add_chunk(position, bytes);
      position += bytes.size();
    }
    parser.finish(0);
  }

 private:
  store::ObjectId get_object(cephfs::InodeNumber inode, uint64_t index) const {
    return {parameters_.pool, "", cephfs::format_object_name(inode, index)};
  }

  void read_session_map() {
    constexpr std::string_view kKeyPrefix = "client.";
    const store::ObjectId object{parameters_.pool, "", cephfs::format_session_map_object_name(rank_)};
    store::for_each_omap_entry(
        context_.get_store(), object, "", [&](const std::string& key, const std::string& value) {
          uint64_t id = 0;
          if (key.starts_with(kKeyPrefix) && absl::SimpleAtoi(key.substr(kKeyPrefix.size()), &id))
            add_record(id, "");
          try_decoding([&] { add_session(cephfs::decode_session(value)); });
        });
  }

  std::optional<cephfs::JournalHeader> read_header(cephfs::InodeNumber inode) const {
    const std::string data =
        context_.get_store().read_object({get_object(inode, 0), store::ByteRange{}}).data;
    cephfs::JournalHeader header;
    if (!try_decoding([&] { header = cephfs::decode_journal_header(data); })) return std::nullopt;
    const uint64_t object_count =
        (header.write_position - header.trimmed_position) / header.layout.object_size;
    if (header.write_position > INT64_MAX || object_count > kMaxJournalObjectCount) return std::nullopt;
    return header;
  }

  // The header is saved lazily, and a reset leaves the old stream just below the new one.
  ObjectIndexes probe_journal(cephfs::InodeNumber inode, const cephfs::JournalHeader& header) const {
    ObjectIndexes indexes;
    const auto probe_objects = [&](uint64_t block) {
      std::vector<store::ReadRequest> requests;
      for (uint64_t offset = 0; offset < kProbeCount; ++offset)
        requests.push_back({get_object(inode, block * kProbeCount + offset)});
      const std::vector<store::ReadResult> results = context_.get_store().read_batch(requests);
      const size_t previous_count = indexes.size();
      for (uint64_t offset = 0; offset < kProbeCount; ++offset) {
        if (results[offset].exists) indexes.insert(block * kProbeCount + offset);
      }
      return indexes.size() > previous_count;
    };
    const uint64_t block_size = header.layout.object_size * kProbeCount;
    uint64_t block = header.trimmed_position / block_size;
    while (probe_objects(block) || block <= header.write_position / block_size) ++block;
    block = header.trimmed_position / block_size;
    while (block > 0 && probe_objects(block - 1)) --block;
    indexes.erase(0);
    return indexes;
  }

  // Reads the first slice, and leaves the others to tasks of their own.
  void read_journal(cephfs::InodeNumber inode, uint64_t object_size, const ObjectIndexes& indexes,
                    const std::optional<cephfs::JournalHeader>& header) {
    // The legacy format has no sentinels, so it can be parsed only from the start of an entry.
    const bool is_legacy = header && header->stream_format == cephfs::kLegacyStreamFormat;
    std::vector<JournalSlice> slices;
    for (const uint64_t index : indexes) {
      if (is_legacy && index < header->expire_position / object_size) continue;
      if (slices.empty() ||
          (slices.back().indexes.size() == kObjectsPerSlice && !is_legacy && are_shortcuts_enabled()))
        slices.push_back({rank_, inode, object_size, {}, false});
      slices.back().indexes.push_back(index);
    }
    if (slices.empty()) return;
    slices.back().is_last = true;
    read_slice(slices.front(), is_legacy ? header->expire_position : *indexes.begin() * object_size,
               is_legacy ? cephfs::kLegacyStreamFormat : cephfs::kResilientStreamFormat);
    for (const JournalSlice& slice : std::span(slices).subspan(1))
      context_.get_output(parameters_.slice_dataset).append_record(rank_, slice);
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
  SurveyParameters parameters_;
  cephfs::Rank rank_;
  RecordedClients records_;
};

void list_journal_objects(engine::TaskContext& context) {
  const store::HashRange range{static_cast<uint32_t>(context.get_range().first),
                               static_cast<uint32_t>(context.get_range().last)};
  const store::PoolId pool = deserialize<PoolTask>(context.get_task_parameters()).pool;
  context.get_store().list_objects(pool, range, [&](const store::ListPage& page) {
    for (const store::ObjectId& id : page.objects) {
      const ClassifiedObject object = classify_object(true, id.rados_namespace, id.name);
      if (object.kind == ObjectKind::kLog)
        context.get_output(kJournalObjectsDataset).append_record(object.id.inode, object.id.index);
    }
    return page.next_position <= range.last && context.checkpoint(page.next_position);
  });
}

// Runs the stage `name` and that of its slices. Returns those of `ranks` whose journal may have further
// objects.
std::vector<cephfs::Rank> survey_ranks(engine::StageRunner& runner, const std::string& name,
                                       store::PoolId pool, std::vector<cephfs::Rank> ranks) {
  const SurveyParameters parameters{pool, name + kSlicesSuffix};
  engine::StageSpec stage{.name = name,
                          .function = name,
                          .progress_label = kPhase,
                          .parameters = serialize(parameters),
                          .side_inputs = {kJournalObjectsDataset}};
  for (const cephfs::Rank rank : ranks)
    stage.tasks.push_back({serialize(rank), {0, 0}, "", fmt::format("sessions of rank {}", rank)});
  std::map<std::string, uint64_t> counters = runner.run_stage(stage).counters;

  stage = {.name = parameters.slice_dataset,
           .function = kSliceFunction,
           .progress_label = kPhase,
           .parameters = stage.parameters};
  for (auto cursor = runner.open_cursor(parameters.slice_dataset, {}); cursor->is_valid();
       cursor->advance()) {
    stage.tasks.push_back({std::string(cursor->get_payload()),
                           {0, 0},
                           "",
                           fmt::format("sessions in the journal of rank {}", cursor->get_key())});
  }
  if (!stage.tasks.empty()) counters.merge(runner.run_stage(stage).counters);
  std::erase_if(ranks, [&](cephfs::Rank rank) { return !counters.contains(format_listing_counter(rank)); });
  return ranks;
}

RankSurvey make_rank_survey(engine::TaskContext& context) {
  return {context, deserialize<cephfs::Rank>(context.get_task_parameters())};
}

}  // namespace

void register_client_survey_tasks(engine::TaskRegistry& registry) {
  registry[kFindStage] = [](engine::TaskContext& context) {
    make_rank_survey(context).read_located_objects();
  };
  registry[kSliceFunction] = [](engine::TaskContext& context) {
    const auto slice = deserialize<JournalSlice>(context.get_task_parameters());
    RankSurvey(context, slice.rank)
        .read_slice(slice, slice.indexes.front() * slice.object_size, cephfs::kResilientStreamFormat);
  };
  registry[kListStage] = list_journal_objects;
  registry[kFindListedStage] = [](engine::TaskContext& context) {
    make_rank_survey(context).read_listed_objects();
  };
}

RecordedClients survey_recorded_clients(engine::StageRunner& runner, store::Cluster& cluster,
                                        const evidence::Settings& settings) {
  const std::vector<cephfs::Rank> ranks =
      survey_ranks(runner, kFindStage, settings.metadata_pool, settings.ranks);
  if (!ranks.empty()) {
    runner.run_stage({.name = kListStage,
                      .function = kListStage,
                      .progress_label = kPhase,
                      .tasks = make_pool_tasks(cluster, {.metadata_pool = settings.metadata_pool})});
    survey_ranks(runner, kFindListedStage, settings.metadata_pool, ranks);
  }
  RecordedClients clients;
  for (auto cursor = runner.open_cursor(kClientsDataset, {}); cursor->is_valid(); cursor->advance()) {
    std::set<std::string>& addresses = clients[cursor->get_key()];
    if (!cursor->get_payload().empty()) addresses.emplace(cursor->get_payload());
  }
  return clients;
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

#include "scan/client_survey.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "cephfs/journal.h"
#include "scan/pool_walker.h"
#include "scan/stream_reader.h"
#include "scan/torn_tail.h"
#include "store/omap_paging.h"

namespace nsrebuild::scan {
namespace {

constexpr char kPhase[] = "fence";
constexpr char kFindStage[] = "find_clients";
constexpr char kListStage[] = "list_journal_objects";
constexpr char kFindListedStage[] = "find_clients_in_listed_objects";
constexpr char kClientsDataset[] = "recorded_clients";        // Key: a global id. An address, or empty.
constexpr char kJournalObjectsDataset[] = "journal_objects";  // Key: a journal's inode. An object index.
constexpr char kLossCounter[] = "ranks_with_lost_records";

// A journal ends before this many consecutive absent objects.
constexpr uint64_t kProbeCount = 64;
// A header that covers more objects is taken as corrupt.
constexpr uint64_t kMaxJournalObjectCount = 1 << 18;

using ObjectIndexes = std::set<uint64_t>;

std::array<cephfs::InodeNumber, 2> list_journal_inodes(cephfs::Rank rank) {
  return {cephfs::get_journal_inode(rank), cephfs::get_backup_journal_inode(rank)};
}

std::string format_listing_counter(cephfs::Rank rank) { return fmt::format("needs_listing.{}", rank); }
std::string format_lost_map_counter(cephfs::Rank rank) { return fmt::format("lost_session_map.{}", rank); }
std::string format_lost_journal_counter(cephfs::Rank rank) { return fmt::format("lost_journal.{}", rank); }
std::string format_torn_journal_counter(cephfs::Rank rank) { return fmt::format("torn_journal.{}", rank); }
// These two are set only if a deep scrub is the last writer of the journal's newest object.
std::string format_write_epoch_maximum(cephfs::Rank rank) { return fmt::format("write_epoch.{}", rank); }
std::string format_change_epoch_maximum(cephfs::Rank rank) { return fmt::format("change_epoch.{}", rank); }

// A primary that reverts its own copy replaces only the object's version, so a revert to the version of a
// scrub looks like a later scrub. But no object becomes unfound without peering.
bool may_be_reverted(const engine::StageResult& located, cephfs::Rank rank, store::Cluster& cluster) {
  const auto write_epoch = located.maxima.find(format_write_epoch_maximum(rank));
  return write_epoch != located.maxima.end() &&
         cluster.may_have_peered(write_epoch->second, located.maxima.at(format_change_epoch_maximum(rank)));
}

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
  explicit RankSurvey(engine::TaskContext& context)
      : context_(context),
        pool_(deserialize<store::PoolId>(context.get_stage_parameters())),
        rank_(deserialize<cephfs::Rank>(context.get_task_parameters())) {}

  void read_located_objects() {
    read_session_map();
    bool has_header = false;
    bool is_trimmed = false;
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank_)) {
      const std::optional<cephfs::JournalHeader> header = read_header(inode);
      if (header) read_journal(inode, header->layout.object_size, probe_journal(inode, *header), header);
      has_header |= header.has_value();
      is_trimmed |= header && header->trimmed_position > header->layout.object_size;
    }
    if (!has_header || is_restarted_) context_.add_counter(format_listing_counter(rank_), 1);
    // `cephfs-table-tool reset session` leaves version 0, but so do a new rank and a repair. Their journals
    // have each session's address, and the MDS saves the map before it trims one.
    const bool is_map_reset = is_map_unsaved_ && (ends_with_reset_ || is_trimmed);
    const bool lacks_address = is_map_unsaved_ && std::ranges::any_of(records_, [](const auto& record) {
                                 return record.second == std::set<std::string>{""};
                               });
    if (is_map_damaged_ || is_map_reset) context_.add_counter(format_lost_map_counter(rank_), 1);
    const bool is_journal_lost = !has_header || is_journal_damaged_ || is_journal_reset_;
    if (is_journal_lost) context_.add_counter(format_lost_journal_counter(rank_), 1);
    if (is_tail_torn_) context_.add_counter(format_torn_journal_counter(rank_), 1);
    if (is_map_damaged_ || is_session_corrupt_ || lacks_address || is_journal_lost || is_tail_torn_)
      context_.add_counter(kLossCounter, 1);
  }

  void read_listed_objects() {
    for (const cephfs::InodeNumber inode : list_journal_inodes(rank_)) {
      const std::optional<cephfs::JournalHeader> header = read_header(inode);
      const uint64_t object_size = header ? header->layout.object_size : cephfs::kJournalObjectSize;
      ObjectIndexes indexes;
      for (auto cursor = context_.open_cursor(kJournalObjectsDataset, {inode, inode}); cursor->is_valid();
           cursor->advance()) {
        const auto index = deserialize<uint64_t>(cursor->get_payload());
        if (index != 0 && index < UINT64_MAX / object_size / 2) indexes.insert(index);
      }
      read_journal(inode, object_size, indexes, std::nullopt);
    }
  }

 private:
  store::ObjectId get_object(cephfs::InodeNumber inode, uint64_t index) const {
    return {pool_, "", cephfs::format_object_name(inode, index)};
  }

  void read_session_map() {
    constexpr std::string_view kKeyPrefix = "client.";
    const store::ObjectId object{pool_, "", cephfs::format_session_map_object_name(rank_)};
    const std::string header =
        context_.get_store().read_object({.object = object, .omap_header = true}).omap_header;
    is_map_damaged_ =
        !try_decoding([&] { is_map_unsaved_ = cephfs::decode_session_map_header(header).version == 0; });
    store::for_each_omap_entry(
        context_.get_store(), object, "", [&](const std::string& key, const std::string& value) {
          uint64_t id = 0;
          const bool has_id =
              key.starts_with(kKeyPrefix) && absl::SimpleAtoi(key.substr(kKeyPrefix.size()), &id);
          if (has_id) add_record(id, "");
          // The key of the MDS interlock has no value.
          if (!try_decoding([&] { add_client(cephfs::decode_session(value).client); }) && !has_id &&
              !value.empty())
            is_map_damaged_ = true;
          is_session_corrupt_ |= has_id && records_[id].size() == 1;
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

  // With `header`, it notes what is lost of the live entries.
  void read_journal(cephfs::InodeNumber inode, uint64_t object_size, const ObjectIndexes& indexes,
                    const std::optional<cephfs::JournalHeader>& header) {
    const uint64_t live_begin = header ? header->expire_position : UINT64_MAX;
    const uint64_t live_end = header ? header->write_position : 0;
    if (live_begin < live_end && !indexes.contains(live_begin / object_size)) is_journal_damaged_ = true;
    if (indexes.empty()) return;
    const uint8_t stream_format = header ? std::min(header->stream_format, cephfs::kResilientStreamFormat)
                                         : cephfs::kResilientStreamFormat;
    // The legacy format has no sentinels, so it can be parsed only from the start of an entry.
    const uint64_t begin_position =
        stream_format == cephfs::kLegacyStreamFormat ? live_begin : *indexes.begin() * object_size;
    cephfs::JournalParser parser(
        begin_position,
        [&](uint64_t position, std::string_view payload) {
          const bool is_decoded = try_decoding([&] {
            const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
            const bool is_reset = std::holds_alternative<cephfs::ResetJournalEvent>(event.body);
            // A reset without the old header starts a new stream in the first objects, far from the old one.
            is_restarted_ |= is_reset && position / object_size < kProbeCount;
            is_journal_reset_ |=
                (is_reset || std::holds_alternative<cephfs::NoOpEvent>(event.body)) && position >= live_begin;
            if (position >= live_begin) ends_with_reset_ = is_reset;
            add_event(event);
          });
          is_journal_damaged_ |= !is_decoded && position >= live_begin;
        },
        stream_format, make_stream_reader(context_.get_store(), pool_, inode, object_size));
    for (const uint64_t index : indexes) {
      if (index < begin_position / object_size) continue;
      const store::ReadResult object =
          context_.get_store().read_object({.object = get_object(inode, index),
                                            .data = store::ByteRange{0, object_size},
                                            .truncate_sequence = true});
      // `mark_unfound_lost revert` removes whole entries, so the bytes show no loss.
      is_journal_damaged_ |= object.is_trimmed_since_write && index >= live_begin / object_size;
      if (object.is_writer_unknown && header && index == *indexes.rbegin()) {
        context_.raise_maximum(format_write_epoch_maximum(rank_), object.write_epoch);
        context_.raise_maximum(format_change_epoch_maximum(rank_), object.change_epoch);
      }
      parser.add_chunk(index * object_size, object.data);
    }
    for (const cephfs::ByteRange& range : parser.finish(live_end)) {
      if (range.end <= live_begin) continue;
      const uint64_t begin = std::max(range.begin, live_begin);
      const bool is_tail = begin >= std::max(live_end, parser.get_end_position());
      const bool is_torn = is_tail && is_tail_torn(context_.get_store(), pool_, inode, object_size, begin);
      (is_torn ? is_tail_torn_ : is_journal_damaged_) = true;
    }
  }

  // A closed session counts too: its client may have been evicted with dirty data.
  void add_event(const cephfs::JournalEvent& event) {
    std::visit(
        [this](const auto& body) {
          if constexpr (requires { body.client; }) add_client(body.client);
          if constexpr (requires { body.clients; }) add_clients(body.clients);
          if constexpr (requires { body.metablob; }) add_metablob(body.metablob);
          if constexpr (requires { body.client_map; }) {
            if (!body.client_map.empty()) add_clients(cephfs::decode_client_map(body.client_map));
          }
        },
        event.body);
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
  store::PoolId pool_;
  cephfs::Rank rank_;
  RecordedClients records_;
  bool is_restarted_ = false;
  bool is_map_damaged_ = false;
  bool is_map_unsaved_ = false;
  bool is_session_corrupt_ = false;
  bool is_journal_damaged_ = false;
  bool is_tail_torn_ = false;  // By a crash, or by the loss of the newest objects.
  bool is_journal_reset_ = false;
  bool ends_with_reset_ = false;  // No MDS has run since.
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

engine::StageSpec make_rank_stage(const char* name, store::PoolId pool,
                                  const std::vector<cephfs::Rank>& ranks) {
  engine::StageSpec stage{.name = name,
                          .function = name,
                          .progress_label = kPhase,
                          .parameters = serialize(pool),
                          .side_inputs = {kJournalObjectsDataset}};
  for (const cephfs::Rank rank : ranks)
    stage.tasks.push_back({serialize(rank), {0, 0}, "", fmt::format("sessions of rank {}", rank)});
  return stage;
}

}  // namespace

void register_client_survey_tasks(engine::TaskRegistry& registry) {
  registry[kFindStage] = [](engine::TaskContext& context) { RankSurvey(context).read_located_objects(); };
  registry[kListStage] = list_journal_objects;
  registry[kFindListedStage] = [](engine::TaskContext& context) {
    RankSurvey(context).read_listed_objects();
  };
}

ClientSurvey survey_recorded_clients(engine::StageRunner& runner, store::Cluster& cluster,
                                     const evidence::Settings& settings) {
  std::vector<cephfs::Rank> ranks = settings.ranks;
  const engine::StageResult located =
      runner.run_stage(make_rank_stage(kFindStage, settings.metadata_pool, ranks));
  std::erase_if(ranks,
                [&](cephfs::Rank rank) { return !located.counters.contains(format_listing_counter(rank)); });
  if (!ranks.empty()) {
    runner.run_stage({.name = kListStage,
                      .function = kListStage,
                      .progress_label = kPhase,
                      .tasks = make_pool_tasks(cluster, {.metadata_pool = settings.metadata_pool})});
    runner.run_stage(make_rank_stage(kFindListedStage, settings.metadata_pool, ranks));
  }
  ClientSurvey survey{.has_lost_records = located.counters.contains(kLossCounter)};
  for (const cephfs::Rank rank : settings.ranks) {
    if (!survey.lost_session_map && located.counters.contains(format_lost_map_counter(rank)))
      survey.lost_session_map = rank;
    if (!survey.lost_journal && (located.counters.contains(format_lost_journal_counter(rank)) ||
                                 may_be_reverted(located, rank, cluster)))
      survey.lost_journal = rank;
    if (!survey.torn_journal && located.counters.contains(format_torn_journal_counter(rank)))
      survey.torn_journal = rank;
  }
  survey.has_lost_records |= survey.lost_journal.has_value();
  for (auto cursor = runner.open_cursor(kClientsDataset, {}); cursor->is_valid(); cursor->advance()) {
    std::set<std::string>& addresses = survey.clients[cursor->get_key()];
    if (!cursor->get_payload().empty()) addresses.emplace(cursor->get_payload());
  }
  return survey;
}

}  // namespace nsrebuild::scan

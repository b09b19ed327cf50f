// The stage scan_logs has one task for each chunk. What depends on several chunks is left to the one task of
// summarize_logs: the lost ranges, the snap table, and the peer updates whose outcome is in another chunk.
#include "scan/log_scan.h"

#include <absl/algorithm/container.h>

#include "cephfs/purge_queue.h"
#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "scan/client_scan.h"
#include "scan/encoding_refusal.h"
#include "scan/metablob_extractor.h"
#include "scan/scan.h"
#include "scan/snap_table_replay.h"
#include "scan/table_reader.h"

namespace nsrebuild::scan {
namespace {

constexpr char kProgressLabel[] = "scan";
constexpr char kScanFunction[] = "scan_logs";
constexpr char kSummarizeFunction[] = "summarize_logs";
constexpr char kChunkResultsDataset[] = "log_chunk_results";  // Key: get_chunk_key(). ChunkResult.
constexpr char kEntriesCounter[] = "journal_entries";
constexpr cephfs::Rank kTableServerRank = 0;
constexpr unsigned kChunkIndexBits = 32;

constexpr uint64_t get_chunk_key(uint64_t log_index, uint64_t chunk_index) {
  return log_index << kChunkIndexBits | chunk_index;
}

struct LogParameters {
  evidence::Settings settings;
  std::vector<LiveLog> logs;
  NSREBUILD_FIELDS(settings, logs)
};

using PeerRequest = std::pair<int32_t, cephfs::RequestId>;  // With its leader's rank.

// A peer's prepared update takes effect only if its request committed.
struct PeerUpdates {
  std::map<PeerRequest, std::vector<ByteRange>> undecided;  // The entries of the prepared updates.
  std::vector<ByteRange> accepted;

  void decide_request(const PeerRequest& request, bool is_committed) {
    const auto node = undecided.extract(request);
    if (node && is_committed) absl::c_copy(node.mapped(), std::back_inserter(accepted));
  }
};

struct ChunkResult {
  std::vector<ByteRange> valid_ranges;  // Without those of table_events, like entry_count.
  uint64_t entry_count = 0;
  bool has_reset = false;
  std::vector<std::pair<ByteRange, std::string>> table_events;  // With their payloads.
  std::map<PeerRequest, bool> first_outcomes;                   // As a peer: whether the request committed.
  std::map<PeerRequest, std::vector<ByteRange>> undecided;
  std::vector<cephfs::RequestId>
      led_commits;  // The requests with peers that this rank committed as their leader.
  NSREBUILD_FIELDS(valid_ranges, entry_count, has_reset, table_events, first_outcomes, undecided, led_commits)
};

// Reads the ascending `entries` again, in one pass.
void extract_peer_updates(engine::TaskContext& context, const Log& log, std::span<const ByteRange> entries,
                          MetablobExtractor& extractor) {
  if (entries.empty()) return;
  read_entries(context, log, {entries.front().begin, entries.back().end},
               [&](ByteRange entry, std::string_view payload) {
                 if (absl::c_binary_search(entries, entry))
                   extractor.extract_peer_update(
                       std::get<cephfs::PeerUpdateEvent>(cephfs::decode_journal_event(payload).body), entry);
               });
}

class ChunkScanner {
 public:
  ChunkScanner(engine::TaskContext& context, const LiveLog& live)
      : context_(context),
        live_(live),
        writer_(context.get_output(evidence::kEvidenceDataset)),
        extractor_(live.log.rank, context.get_output(evidence::kEvidenceDataset)) {}

  ChunkResult scan_chunk(ByteRange chunk) {
    read_entries(context_, live_.log, chunk, [&](ByteRange entry, std::string_view payload) {
      if (live_.log.is_purge_queue()) return add_purge_item(entry, cephfs::decode_purge_item(payload));
      add_event(entry, payload, cephfs::decode_journal_event(payload));
    });
    absl::c_sort(peer_updates_.accepted);
    extract_peer_updates(context_, live_.log, peer_updates_.accepted, extractor_);
    extractor_.flush_evidence();
    result_.undecided = std::move(peer_updates_.undecided);
    return std::move(result_);
  }

 private:
  void require_live(ByteRange entry) const {
    evidence::require_plausible(entry.begin < live_.live_range.end, "entry after the live stream");
  }

  void count_entry(ByteRange entry) {
    append_range(result_.valid_ranges, entry);
    ++result_.entry_count;
  }

  void add_purge_item(ByteRange entry, const cephfs::PurgeItem& item) {
    require_live(entry);
    evidence::require_plausible(evidence::is_linkable_inode(item.inode), "inode number");
    if (item.action == cephfs::PurgeAction::kPurgeFile) {
      const std::set<cephfs::SnapId> ids(item.snap_ids.begin(), item.snap_ids.end());
      writer_.write_record(item.inode, evidence::Deletion{evidence::SnapIds(ids.begin(), ids.end())});
    } else if (item.action == cephfs::PurgeAction::kPurgeDirectory) {
      writer_.write_record(item.inode, evidence::Deletion{});
    }
    count_entry(entry);
  }

  void add_event(ByteRange entry, std::string_view payload, const cephfs::JournalEvent& event) {
    require_live(entry);
    if (std::holds_alternative<cephfs::TableServerEvent>(event.body))
      return result_.table_events.push_back({entry, std::string(payload)});
    result_.has_reset |= std::holds_alternative<cephfs::ResetJournalEvent>(event.body);
    if (const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body); update && update->had_peers) {
      result_.led_commits.push_back(update->request_id);
    } else if (const auto* committed = std::get_if<cephfs::CommittedEvent>(&event.body)) {
      result_.led_commits.push_back(committed->request_id);
    }
    if (const cephfs::MetaBlob* metablob = event.get_metablob()) {
      check_metablob(*metablob);
      const auto* update = std::get_if<cephfs::PeerUpdateEvent>(&event.body);
      if (update != nullptr) track_peer_update(entry, *update);
      if (update == nullptr || update->operation != cephfs::PeerOperation::kPrepare)
        extractor_.extract_metablob(*metablob, entry);
    }
    count_entry(entry);
  }

  void track_peer_update(ByteRange entry, const cephfs::PeerUpdateEvent& update) {
    const PeerRequest request{update.leader_rank, update.request_id};
    if (update.operation == cephfs::PeerOperation::kPrepare)
      return peer_updates_.undecided[request].push_back(entry);
    const bool is_committed = update.operation == cephfs::PeerOperation::kCommit;
    result_.first_outcomes.emplace(request, is_committed);
    peer_updates_.decide_request(request, is_committed);
  }

  engine::TaskContext& context_;
  const LiveLog& live_;
  EvidenceWriter writer_;
  MetablobExtractor extractor_;
  PeerUpdates peer_updates_;
  ChunkResult result_;
};

void scan_log_chunk(engine::TaskContext& context) {
  const auto parameters = deserialize<LogParameters>(context.get_stage_parameters());
  const uint64_t key = context.get_range().first;
  const LiveLog& live = parameters.logs.at(key >> kChunkIndexBits);
  const ChunkResult result =
      ChunkScanner(context, live).scan_chunk(live.chunks.at(static_cast<uint32_t>(key)));
  context.get_output(kChunkResultsDataset).append_record(key, result);
}

class LogSummarizer {
 public:
  explicit LogSummarizer(engine::TaskContext& context)
      : context_(context),
        parameters_(deserialize<LogParameters>(context.get_stage_parameters())),
        pool_(parameters_.settings.metadata_pool),
        snap_table_(read_snap_table(context.get_store(), pool_)) {}

  void summarize_logs() {
    engine::GroupReader<ChunkResult> results(context_, kChunkResultsDataset);
    for (size_t index = 0; index < parameters_.logs.size(); ++index) summarize_log(index, results);
    accept_led_commits();
    for (auto& [rank, journal] : journals_) {
      extract_remaining_updates(journal);
      if (!journal.is_complete)
        context_.get_output(evidence::kIncompleteJournalsDataset).append_payload(rank, {});
    }
    for (const auto& report : read_inode_tables(context_.get_store(), pool_, parameters_.settings.ranks))
      write_report(report);
    const auto server = journals_.find(kTableServerRank);
    write_report(snap_table_.make_report(server == journals_.end() || server->second.is_complete));
    EvidenceWriter writer(context_.get_output(evidence::kEvidenceDataset));
    for (const auto& [id, snapshot] : snap_table_.get_snapshots())
      writer.write_record(snapshot.inode, evidence::TableSnapshot{snapshot});
  }

 private:
  struct Journal {
    const Log* log = nullptr;
    uint64_t loss_end = 0;     // Only an entry that was written before this offset may be lost.
    bool is_complete = false;  // No entry is lost, and no journal reset has discarded any.
    PeerUpdates peer_updates;
  };

  void summarize_log(uint64_t log_index, engine::GroupReader<ChunkResult>& results) {
    const auto& [log, live_range, chunks] = parameters_.logs[log_index];
    evidence::JournalReport report{log.rank, log.is_purge_queue(), log.is_pointer_lost || !log.header};
    Journal journal{.log = &log, .is_complete = true};
    std::vector<ByteRange> valid_ranges;
    for (size_t index = 0; index < chunks.size(); ++index) {
      const ChunkResult result = results.read_last(get_chunk_key(log_index, index)).value();
      absl::c_copy(result.valid_ranges, std::back_inserter(valid_ranges));
      report.entry_count += result.entry_count;
      journal.is_complete &= !result.has_reset;
      for (const auto& [entry, payload] : result.table_events) {
        if (log.rank == kTableServerRank && !try_apply_table_event(log, entry, payload)) continue;
        valid_ranges.push_back(entry);
        ++report.entry_count;
      }
      for (const auto& [request, is_committed] : result.first_outcomes)
        journal.peer_updates.decide_request(request, is_committed);
      for (const auto& [request, entries] : result.undecided)
        absl::c_copy(entries, std::back_inserter(journal.peer_updates.undecided[request]));
    }
    absl::c_sort(valid_ranges);
    for (const ByteRange& range : list_lost_ranges(log, live_range.begin, valid_ranges))
      report.lost_ranges.emplace_back(range.begin, range.end);
    context_.add_counter(kEntriesCounter, report.entry_count);
    write_report(report);
    if (log.is_purge_queue()) return;
    journal.loss_end = find_loss_end(log, live_range, report);
    journal.is_complete &= journal.loss_end == 0;
    journals_[log.rank] = std::move(journal);
  }

  bool try_apply_table_event(const Log& log, ByteRange entry, std::string_view payload) {
    return try_decode_object(log.get_object(entry.begin / log.object_size), [&] {
      snap_table_.apply_event(std::get<cephfs::TableServerEvent>(cephfs::decode_journal_event(payload).body));
    });
  }

  // An entry that a crash tore is no loss: the MDS never acted on it.
  uint64_t find_loss_end(const Log& log, ByteRange live_range, const evidence::JournalReport& report) {
    if (!log.header) return UINT64_MAX;
    uint64_t loss_end = 0;
    for (const auto& [begin, end] : report.lost_ranges) {
      if (begin < live_range.end || !is_tail_torn(context_.get_store(), log, live_range.end)) loss_end = end;
    }
    return loss_end;
  }

  void accept_led_commits() {
    if (absl::c_all_of(journals_,
                       [](const auto& entry) { return entry.second.peer_updates.undecided.empty(); }))
      return;
    for (auto cursor = context_.open_cursor(kChunkResultsDataset, {}); cursor->is_valid();
         cursor->advance()) {
      const auto leader =
          static_cast<int32_t>(parameters_.logs.at(cursor->get_key() >> kChunkIndexBits).log.rank);
      for (const cephfs::RequestId& request : deserialize<ChunkResult>(cursor->get_payload()).led_commits) {
        for (auto& [rank, journal] : journals_) journal.peer_updates.decide_request({leader, request}, true);
      }
    }
  }

  void extract_remaining_updates(Journal& journal) {
    std::vector<ByteRange>& accepted = journal.peer_updates.accepted;
    for (const auto& [request, entries] : journal.peer_updates.undecided) {
      // Nearly all requests commit, so one whose outcome may have been lost is accepted.
      const auto leader = journals_.find(static_cast<cephfs::Rank>(request.first));
      if (leader == journals_.end() || !leader->second.is_complete ||
          journal.loss_end > entries.front().begin)
        absl::c_copy(entries, std::back_inserter(accepted));
    }
    absl::c_sort(accepted);
    MetablobExtractor extractor(journal.log->rank, context_.get_output(evidence::kEvidenceDataset));
    // Entries that are close together are read together.
    constexpr uint64_t kMaxSkippedBytes = 1 << 20;
    for (auto first = accepted.begin(); first != accepted.end();) {
      auto last =
          std::adjacent_find(first, accepted.end(), [](const ByteRange& left, const ByteRange& right) {
            return right.begin - left.end > kMaxSkippedBytes;
          });
      if (last != accepted.end()) ++last;
      extract_peer_updates(context_, *journal.log, {std::exchange(first, last), last}, extractor);
    }
    extractor.flush_evidence();
  }

  void write_report(const evidence::SystemEvidence& report) {
    context_.get_output(evidence::kSystemEvidenceDataset).append_record(0, report);
  }

  engine::TaskContext& context_;
  const LogParameters parameters_;
  const store::PoolId pool_;
  SnapTableReplay snap_table_;
  std::map<cephfs::Rank, Journal> journals_;
};

uint64_t scan_logs(engine::StageRunner& runner, const std::vector<Log>& logs,
                   const evidence::Settings& settings, const std::string& stage_suffix) {
  const LogParameters parameters{settings,
                                 index_logs(runner, logs, stage_suffix, kProgressLabel).current_logs};
  engine::StageSpec stage{.name = kScanFunction + stage_suffix,
                          .function = kScanFunction,
                          .progress_label = kProgressLabel,
                          .parameters = serialize(parameters),
                          .outputs = {evidence::kEvidenceDataset, kChunkResultsDataset}};
  for (size_t log_index = 0; log_index < parameters.logs.size(); ++log_index) {
    const auto& [log, live_range, chunks] = parameters.logs[log_index];
    for (size_t index = 0; index < chunks.size(); ++index) {
      const uint64_t key = get_chunk_key(log_index, index);
      stage.tasks.push_back(
          {.range = {key, key},
           .description = "object " + log.get_object(chunks[index].begin / log.object_size).name});
    }
  }
  runner.run_stage(stage);
  return runner
      .run_stage({.name = kSummarizeFunction + stage_suffix,
                  .function = kSummarizeFunction,
                  .progress_label = kProgressLabel,
                  .parameters = stage.parameters,
                  .joined_inputs = {kChunkResultsDataset},
                  .outputs = {evidence::kEvidenceDataset, evidence::kSystemEvidenceDataset,
                              evidence::kIncompleteJournalsDataset},
                  .tasks = {{.description = "logs and tables"}}})
      .counters[kEntriesCounter];
}

}  // namespace

void register_log_scan_tasks(engine::TaskRegistry& registry) {
  registry[kScanFunction] = scan_log_chunk;
  registry[kSummarizeFunction] = [](engine::TaskContext& context) {
    LogSummarizer(context).summarize_logs();
  };
}

LogScan::LogScan(engine::Coordinator& coordinator, store::Cluster& cluster,
                 const evidence::Settings& settings)
    : coordinator_(coordinator),
      settings_(settings),
      logs_(locate_logs(coordinator, cluster, settings)),
      branch_(coordinator.start_branch(
          [this](engine::Coordinator& branch) { entry_count_ = scan_logs(branch, logs_, settings_, ""); })) {}

uint64_t LogScan::finish_scan() {
  const std::vector<Log> listed = find_listed_logs(coordinator_.get_store(), settings_,
                                                   *coordinator_.open_cursor(kSystemObjectsDataset, {}));
  if (listed != logs_) {
    branch_.reset();
    return scan_logs(coordinator_, listed, settings_, ".again");
  }
  branch_->join();
  return entry_count_;
}

}  // namespace nsrebuild::scan

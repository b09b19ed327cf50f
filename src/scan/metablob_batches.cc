#include "scan/metablob_batches.h"

#include <fmt/format.h>

#include <numeric>

namespace nsrebuild::scan {
namespace {

constexpr char kStageName[] = "scan_metablobs";
constexpr Dataset<MetablobBatches> kBatchesDataset{"metablob_batches"};  // Key: the rank.
constexpr size_t kBatchesPerTask = 4;

using MetablobHandler = std::function<void(const cephfs::MetaBlob&, cephfs::ByteRange entry)>;

void read_metablobs(engine::TaskContext& context, const MetablobBatches& batches,
                    const MetablobHandler& handler) {
  const auto& [rank, stream, ranges] = batches;
  if (ranges.empty()) return;
  auto range = ranges.begin();
  uint64_t next_position = range->begin;
  const auto handle_entry = [&](uint64_t position, std::string_view payload) {
    if (range == batches.ranges.end() || position != next_position) return;
    const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
    if (event.get_metablob() == nullptr) return;
    check_metablob(*event.get_metablob());
    next_position += payload.size() + cephfs::kJournalEntryOverhead;
    handler(*event.get_metablob(), {position, next_position});
    if (next_position == range->end && ++range != batches.ranges.end()) next_position = range->begin;
  };
  cephfs::JournalParser parser(next_position, handle_entry, cephfs::kResilientStreamFormat,
                               make_stream_reader(context.get_store(), stream));
  std::vector<uint64_t> indexes;
  for (const auto [begin, end] : ranges) {
    for (uint64_t index = begin / stream.object_size; index * stream.object_size < end; ++index) {
      if (indexes.empty() || indexes.back() < index) indexes.push_back(index);
    }
  }
  parse_stream_objects(context, stream, indexes, parser, ranges.back().end);
  parser.finish(0);
  if (range == ranges.end()) return;
  throw Error(
      fmt::format("the entry at offset {:#x} of the journal of rank {} has changed during the scan; "
                  "--restart starts a new "
                  "job",
                  next_position, rank));
}

void run_metablob_task(engine::TaskContext& context) {
  const auto batches = deserialize<MetablobBatches>(context.get_task_parameters());
  MetablobExtractor extractor(batches.rank, context.get_output(evidence::kEvidenceDataset));
  read_metablobs(context, batches, std::bind_front(&MetablobExtractor::extract_metablob, &extractor));
}

void append_range(std::vector<cephfs::ByteRange>& ranges, cephfs::ByteRange range) {
  if (ranges.empty() || ranges.back().end != range.begin) return ranges.push_back(range);
  ranges.back().end = range.end;
}

}  // namespace

void MetablobBatcher::add_entry(cephfs::ByteRange entry) {
  append_range(last_ranges_, entry);
  if (!extractor_.count_entry_bytes(entry)) return;
  for (const cephfs::ByteRange range : std::exchange(last_ranges_, {})) append_range(batches_.ranges, range);
  if (++batch_count_ == kBatchesPerTask) write_batches();
}

void MetablobBatcher::finish_batches() {
  if (batch_count_ > 0) write_batches();
  read_metablobs(context_, {batches_.rank, batches_.stream, std::exchange(last_ranges_, {})},
                 [&](const cephfs::MetaBlob& metablob, cephfs::ByteRange entry) {
                   extractor_.add_metablob(metablob, entry.begin);
                 });
}

void MetablobBatcher::write_batches() {
  context_.get_output(kBatchesDataset).append_record(batches_.rank, batches_);
  batches_.ranges.clear();
  batch_count_ = 0;
}

void register_metablob_task(engine::TaskRegistry& registry) { registry[kStageName] = run_metablob_task; }

void extract_metablob_batches(engine::StageRunner& runner) {
  engine::StageSpec stage{.name = kStageName, .progress_label = "scan"};
  for (auto cursor = runner.open_cursor(kBatchesDataset, {}); cursor->is_valid(); cursor->advance()) {
    const auto [rank, stream, ranges] = cursor->get_record();
    const uint64_t middle = std::midpoint(ranges.front().begin, ranges.back().end);
    stage.tasks.push_back({std::string(cursor->get_payload()),
                           {0, 0},
                           stream.find_host(runner.get_placement(), middle / stream.object_size),
                           fmt::format("journal of rank {} from offset {:#x}", rank, ranges.front().begin)});
  }
  if (!stage.tasks.empty()) runner.run_stage(std::move(stage));
}

}  // namespace nsrebuild::scan

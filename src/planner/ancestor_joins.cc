#include "planner/ancestor_joins.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <bit>

#include "planner/emitter.h"
#include "planner/stage_table.h"
#include "planner/system_tables.h"

namespace nsrebuild::planner {
namespace {

constexpr uint64_t kMaxRowsWithoutJoins = 1 << 20;
constexpr uint64_t kRowsPerRange = 512;
// The joins end after kMaxRoundCount levels, or with fewer requests than one for kRowsPerLookup rows.
constexpr uint32_t kMaxRoundCount = 32;
constexpr uint64_t kRowsPerLookup = 64;

// A request has the key of an ancestor, and as its payload the index of the key range that needs its row.
class RequestWriter {
 public:
  RequestWriter(engine::TaskContext& context, Emitter& emitter) : context_(context), emitter_(emitter) {}

  void request_parent(const DirectoryRow& row, uint64_t range_index) {
    constexpr uint64_t kBytesPerRequest = 64;
    if (written_.size() * kBytesPerRequest > context_.get_memory_budget()) written_.clear();
    if (cephfs::is_regular_inode(row.link.parent) && written_.emplace(row.link.parent, range_index).second)
      emitter_.emit_record(emitter_.get_parameters().join_round.output, row.link.parent, range_index);
  }

 private:
  engine::TaskContext& context_;
  Emitter& emitter_;
  absl::flat_hash_set<std::pair<InodeNumber, uint64_t>> written_;
};

}  // namespace

void request_ancestors(engine::TaskContext& context) {
  Emitter emitter(context);
  const StageParameters& parameters = emitter.get_parameters();
  RequestWriter requests(context, emitter);
  engine::GroupReader<DirectoryRow> rows(context, kIrregularRowsDataset);
  engine::for_each_key_batch(context, {kIrregularRowsDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      const DirectoryRow row = rows.read_last(key).value();
      if (row.is_in_tree() && (row.may_close_cycle || parameters.join_round.starts == JoinRound::kAllRows))
        requests.request_parent(row, parameters.gathered_rows.get_range_index(key));
    }
  });
}

void gather_ancestors(engine::TaskContext& context) {
  Emitter emitter(context);
  const StageParameters& parameters = emitter.get_parameters();
  const GatheredRows& gathered = parameters.gathered_rows;
  RequestWriter next_requests(context, emitter);
  engine::GroupReader<uint64_t> requests(context, parameters.join_round.input);
  engine::GroupReader<DirectoryRow> rows(context, kIrregularRowsDataset);
  engine::for_each_key_batch(context, {parameters.join_round.input}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      const std::optional<DirectoryRow> row = rows.read_last(key);
      if (!row) continue;
      const std::string payload = serialize(GatheredRow{get_key_inode(key), *row});
      std::optional<uint64_t> previous_index;
      requests.read_group(key, [&](uint64_t range_index) {
        if (std::exchange(previous_index, range_index) == range_index) return;
        context.get_output(gathered.dataset).append_payload(gathered.get_first_key(range_index), payload);
        next_requests.request_parent(*row, range_index);
      });
    }
  });
}

AncestorJoins::AncestorJoins(const engine::DatasetReader& reader, uint64_t irregular_row_count,
                             StageParameters& parameters, StageFunction run_stage)
    : irregular_row_count_(irregular_row_count),
      uses_joins_(irregular_row_count > reader.scale_batch_size(kMaxRowsWithoutJoins) ||
                  parameters.settings.ignores_filters),
      range_bits_(std::bit_width(irregular_row_count / reader.scale_batch_size(kRowsPerRange) | 1)),
      parameters_(parameters),
      run_stage_(std::move(run_stage)) {}

std::string AncestorJoins::run_rounds(engine::StageSpec stage, const std::string& name, std::string input) {
  stage.function = stage.name;
  stage.outputs.emplace_back();
  for (uint32_t round = 1; round <= kMaxRoundCount; ++round) {
    stage.name = fmt::format("{}.{}", name, round);
    const std::string output = stage.name + ".requests";
    stage.inputs = {input};
    stage.outputs.back() = output;
    parameters_.join_round = {input, output};
    const uint64_t request_count = get_count(run_stage_(stage).record_counts, output);
    input = output;
    if (request_count <= irregular_row_count_ / kRowsPerLookup) break;
  }
  return input;
}

void AncestorJoins::run_require_parents() {
  std::string input(kRequiredParentsDataset);
  if (uses_joins_) input = run_rounds(kRequireParents, kRequireParents.name, input);
  engine::StageSpec stage = kRequireParents;
  stage.inputs = {input};
  parameters_.join_round = {input};
  run_stage_(stage);
}

void AncestorJoins::run_walks(engine::StageSpec stage, JoinRound::Starts starts) {
  if (uses_joins_) {
    const std::string name = "gather_ancestors." + stage.name;
    const std::string requests = name + ".0.requests";
    parameters_.gathered_rows = {name + ".rows", range_bits_};
    parameters_.join_round = {.output = requests, .starts = starts};
    engine::StageSpec request_stage = kRequestAncestors;
    request_stage.function = std::exchange(request_stage.name, name + ".0");
    request_stage.outputs = {requests};
    run_stage_(request_stage);
    engine::StageSpec gather_stage = kGatherAncestors;
    gather_stage.outputs = {parameters_.gathered_rows.dataset};
    run_rounds(gather_stage, name, requests);
    stage.side_inputs.emplace_back(parameters_.gathered_rows.dataset);
  }
  run_stage_(stage);
  parameters_.gathered_rows = {};
}

}  // namespace nsrebuild::planner

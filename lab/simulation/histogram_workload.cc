#include "lab/simulation/histogram_workload.h"

#include <fmt/format.h>

namespace nsrebuild::lab {
namespace {

const engine::JobLocation kLocation{9, "job"};
constexpr HistogramParameters kParameters{
    .item_count = 6000, .key_count = 1500, .task_count = 6, .items_per_read = 40};

}  // namespace

void HistogramWorkload::run_command(SimulatedNode& node, const engine::WorkerOptions& options) {
  const auto job = engine::Job::create_or_join(node, kLocation, "", node.get_process());
  const std::string outcome = job.run_request(program_, serialize(kParameters), options);
  if (outcome != read_total()) report_violation(fmt::format("a command returned '{}'", outcome));
}

void HistogramWorkload::run_agent(SimulatedNode& node, const engine::WorkerOptions& options) {
  if (const auto job = engine::Job::open_existing(node, kLocation, node.get_process()))
    job->run_agent(program_, options);
}

std::optional<std::string> HistogramWorkload::read_total() {
  const auto job = engine::Job::open_existing(store_, kLocation);
  return job ? job->get_value("total") : std::nullopt;
}

bool HistogramWorkload::is_finished() { return is_sealed(); }

void HistogramWorkload::check_result() {
  if (read_total() != compute_histogram_outcome(kParameters))
    report_violation("the total is wrong: " + *read_total());
  const auto reader = engine::Job::open_existing(store_, kLocation)->open_datasets();
  uint64_t item_count = 0;
  for (const auto counts = reader->open_cursor("counts", {}); counts->is_valid(); counts->advance()) {
    item_count += deserialize<uint64_t>(counts->get_payload());
  }
  if (item_count != kParameters.item_count)
    report_violation(fmt::format("the sealed dataset has {} items", item_count));
}

}  // namespace nsrebuild::lab

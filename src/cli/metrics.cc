#include "cli/metrics.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/job_json.h"

namespace nsrebuild::cli {
namespace {

using Json = nlohmann::ordered_json;
using Labels = std::vector<std::pair<std::string_view, std::string>>;

constexpr std::chrono::seconds kWriteInterval{5};

// Collects gauges, and keeps the samples of each together, as the format requires.
class Exposition {
 public:
  explicit Exposition(Labels common_labels) : common_labels_(std::move(common_labels)) {}

  void add_sample(std::string_view name, std::string_view help, const Json& value, Labels labels = {}) {
    std::string& text = families_[name];
    if (text.empty())
      text = fmt::format("# HELP nsrebuild_{0} {1}\n# TYPE nsrebuild_{0} gauge\n", name, help);
    labels.insert(labels.begin(), common_labels_.begin(), common_labels_.end());
    std::vector<std::string> pairs;
    for (const auto& [key, label] : labels) {
      pairs.push_back(fmt::format(
          "{}=\"{}\"", key, absl::StrReplaceAll(label, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}})));
    }
    text += fmt::format("nsrebuild_{}{{{}}} {}\n", name, fmt::join(pairs, ","), value.dump());
  }

  std::string format_text() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  const Labels common_labels_;
  std::map<std::string_view, std::string> families_;
};

void add_stage(Exposition& metrics, const Json& stage) {
  const Labels labels = {{"phase", stage["phase"]}, {"stage", stage["name"]}};
  metrics.add_sample("stage_progress_ratio", "The finished share of a stage.", stage["progress"], labels);
  metrics.add_sample("stage_duration_seconds", "The time from a stage's start to its end, or until now.",
                     stage["seconds"], labels);
  metrics.add_sample("stage_remaining_seconds", "A stage's estimated remaining time; 0 if unknown.",
                     stage["remaining_seconds"], labels);
  metrics.add_sample("stage_written_bytes", "What a stage has written to the state pool.",
                     stage["written_bytes"], labels);
  if (stage["name"] != scan::kScanStageName) return;
  metrics.add_sample("scanned_objects", "The objects whose scan is committed.",
                     stage["counters"].value(scan::kListedObjectsCounter, uint64_t{0}));
}

std::string format_metrics(const Json& job) {
  // Prometheus itself sets the label "job".
  Exposition metrics({{"filesystem", job["filesystem"]}, {"job_number", job["job"].dump()}});
  metrics.add_sample("job_info", "Always 1, with the job's phase and its latest request's state.", 1,
                     {{"phase", job["phase"]}, {"state", job["state"]}});
  metrics.add_sample("last_report_timestamp_seconds", "When the coordinator last reported.",
                     job["update_time"]);
  metrics.add_sample("agents", "The live agents.", job["agent_count"]);
  metrics.add_sample("wait_reasons", "The number of reasons for which the job waits.",
                     job["waiting_for"].size());
  if (!job["agent_coverage"].is_null()) {
    metrics.add_sample("hosts_without_agent", "The storage servers that had no agent in the scan.",
                       job["agent_coverage"]["agentless_host_count"]);
  }
  for (const Json& host : job["slowest_hosts"]) {
    metrics.add_sample("slow_host_progress_ratio",
                       "The scanned share of the PGs of each of the slowest hosts.", host["progress"],
                       {{"host", host["host"]}});
  }
  for (const Json& stage : job["stages"]) add_stage(metrics, stage);
  if (job["plan"].is_null()) return metrics.format_text();
  for (const auto& [code, count] : job["plan"]["findings"].items()) {
    metrics.add_sample("findings", "The plan's findings.", count, {{"code", code}});
  }
  return metrics.format_text();
}

}  // namespace

MetricsFile::MetricsFile(std::filesystem::path path, job::RecoveryJob job)
    : path_(std::move(path)), job_(std::move(job)) {
  write_file();
}

MetricsFile::~MetricsFile() { try_write_file(); }

void MetricsFile::update_file() {
  const auto now = std::chrono::steady_clock::now();
  if (now - write_time_ < kWriteInterval) return;
  write_time_ = now;
  try_write_file();
}

void MetricsFile::write_file() const {
  if (path_.empty()) return;
  const std::string text = format_metrics(make_job_json(job_));
  // The collector reads only names that end in ".prom".
  const std::string temporary_path = fmt::format("{}.{}.tmp", path_.string(), getpid());
  const absl::Cleanup remove_temporary = [&] { unlink(temporary_path.c_str()); };
  if (!(std::ofstream(temporary_path) << text << std::flush) ||
      std::rename(temporary_path.c_str(), path_.c_str()) != 0) {
    throw fmt::system_error(errno, "cannot write the metrics file {}", path_.string());
  }
}

void MetricsFile::try_write_file() const {
  try {
    write_file();
  } catch (const std::exception& exception) {
    spdlog::warn("{}", exception.what());
  }
}

}  // namespace nsrebuild::cli

// A job's progress in Prometheus's text format, for the textfile collector of node_exporter.
#pragma once

#include <chrono>
#include <filesystem>

#include "job/recovery_job.h"

namespace nsrebuild::cli {

class MetricsFile {
 public:
  // Writes the file, and throws if that fails. With an empty `path`, no method does anything.
  MetricsFile(std::filesystem::path path, job::RecoveryJob job);
  MetricsFile(const MetricsFile&) = delete;
  MetricsFile& operator=(const MetricsFile&) = delete;
  // Writes the final state.
  ~MetricsFile();

  // Replaces the file atomically, at most every few seconds. A failure is logged, so it never stops a job.
  void update_file();

 private:
  void write_file() const;
  void try_write_file() const;

  const std::filesystem::path path_;
  const job::RecoveryJob job_;
  std::chrono::steady_clock::time_point write_time_ = std::chrono::steady_clock::now();
};

}  // namespace nsrebuild::cli

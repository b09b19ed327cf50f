// The histogram job as a workload. It exercises the engine alone.
#pragma once

#include "lab/memory/memory_store.h"
#include "lab/simulation/histogram_job.h"
#include "lab/simulation/scenario.h"

namespace nsrebuild::lab {

class HistogramWorkload : public Workload {
 public:
  store::ObjectStore& get_store() override { return store_; }
  void run_command(SimulatedNode& node, const engine::WorkerOptions& options) override;
  void run_agent(SimulatedNode& node, const engine::WorkerOptions& options) override;
  bool is_sealed() override { return read_total().has_value(); }
  bool is_finished() override;
  void check_result() override;
  void check_final_state() override { check_result(); }

 private:
  std::optional<std::string> read_total();

  MemoryStore store_{{.max_omap_entries = 5}};
  const engine::Program program_ = make_histogram_program();
};

}  // namespace nsrebuild::lab

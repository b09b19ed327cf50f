// The filesystem in service: stock clients change it through a SimulatedMds, and the model follows.
#pragma once

#include "lab/simulation/sequence/model.h"
#include "lab/simulation/sequence/simulated_mds.h"
#include "lab/simulation/simulator.h"

namespace nsrebuild::lab {

class Service {
 public:
  // Every tree of `model` must be the one in `store`.
  Service(Simulator& simulator, MemoryStore& store, Model& model)
      : simulator_(simulator), store_(store), model_(model), mds_(store) {}

  // These two end with everything written back.
  void populate_filesystem();
  // Appends to every file, where a late truncation would cut it, and runs some other operations.
  void run_clients();

  // Ends the service with operations that only the journal holds, renames that only backtraces hold, and lost
  // dirfrags. Removes from the model what no surviving object holds. Each inode's path always survives.
  void crash_with_damage();

 private:
  void run_operation(Operation operation);
  void run_operations(OperationKind kind, uint64_t draw_count);
  void run_journaled_operations();
  // Returns the renamed inodes.
  std::set<InodeNumber> run_unjournaled_renames();
  void destroy_journal();
  void destroy_dirfrags(std::set<InodeNumber> spared_directories);

  Simulator& simulator_;
  MemoryStore& store_;
  Model& model_;
  SimulatedMds mds_;
};

}  // namespace nsrebuild::lab

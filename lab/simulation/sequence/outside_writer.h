// Writes of other programs to the pools of a stopped filesystem.
#pragma once

#include "lab/memory/memory_store.h"
#include "lab/simulation/sequence/model.h"
#include "lab/simulation/simulator.h"

namespace nsrebuild::lab {

class OutsideWriter {
 public:
  OutsideWriter(Simulator& simulator, MemoryStore& store, Model& model)
      : simulator_(simulator), store_(store), model_(model) {}

  // Writes an object of another application that shares the data pool.
  void write_foreign_object();
  // Links a new file into a stored dirfrag, as cephfs-data-scan does: it raises no version and does not
  // update the ancestors' statistics. Returns false if the drawn directory has no readable, unsplit dirfrag.
  bool inject_file();

 private:
  Simulator& simulator_;
  MemoryStore& store_;
  Model& model_;
  // The inode table of a new filesystem marks these numbers as used.
  InodeNumber next_inode_ = cephfs::kFirstRegularInode;
};

}  // namespace nsrebuild::lab

// What an MDS on a half-published tree can do to the inodes that a job moves.
#pragma once

#include <map>
#include <set>

#include "lab/memory/memory_store.h"
#include "lab/simulation/sequence/model.h"
#include "lab/simulation/simulator.h"

namespace nsrebuild::lab {

class MovedInodes {
 public:
  MovedInodes(MemoryStore& store, Model& model) : store_(store), model_(model) {}

  // Call it after the damage, before any job.
  void record_stored_inodes();
  // Call it when an MDS runs because the operator has removed the interlock. Returns how many inodes have
  // lost their newest stored dentry to a job. No later job can tell those from inodes that a client has
  // changed.
  size_t record_inodes_in_transit();
  // Makes the model accept each of those that is restricted to root in `actual`, and forgets them all.
  void accept_restrictions(const ModelTree& actual);

  // A client restricts a renamed file to its owner, the MDS stores that, and the dentry is lost. Returns
  // false if no file suits.
  bool change_mode_and_lose_dentry(Simulator& simulator);

 private:
  MemoryStore& store_;
  Model& model_;
  std::map<InodeNumber, uint64_t> stored_versions_;
  std::set<InodeNumber> inodes_in_transit_;
};

}  // namespace nsrebuild::lab

// Writes a generated filesystem, and its damage, to a store. No MDS may be running.
//
// Each function is idempotent, and its shards may run in any order or at the same time. In a unit test:
//
//   const NamespaceParameters parameters{.seed = seed, .file_count = 2000, .rank_count = 4};
//   const DamageParameters damage{.lost_dirfrag_count = 5, .rename_count = 50, .cycle_count = 1};
//   write_filesystem(store, parameters, damage);
//   ... recover ...
//   EXPECT_THAT(check_filesystem(store, parameters, damage).examples, IsEmpty());  // lab/checker/checker.h
#pragma once

#include <cstdint>

#include "lab/damage/parameters.h"
#include "lab/generator/parameters.h"
#include "store/object_store.h"

namespace nsrebuild::lab {

struct WriteCounts {
  uint64_t written_count = 0;
  uint64_t removed_count = 0;
};

// Replaces the contents of both pools. The default `damage` gives a healthy filesystem.
WriteCounts write_filesystem(store::ObjectStore& store, const NamespaceParameters& parameters,
                             const DamageParameters& damage = {}, const Shard& shard = {});

// Changes only the objects that `damage` affects, and reads none. The store must hold the healthy filesystem.
WriteCounts inject_damage(store::ObjectStore& store, const NamespaceParameters& parameters,
                          const DamageParameters& damage, const Shard& shard = {});

// Undoes whatever a recovery or an MDS has done: reads every object, rewrites those that differ from the
// damaged filesystem, and removes those that are not part of it.
WriteCounts restore_damage(store::ObjectStore& store, const NamespaceParameters& parameters,
                           const DamageParameters& damage, const Shard& shard = {});

}  // namespace nsrebuild::lab

// Finds the stored entries that must compete for their names although no journal or backtrace contests them.
#pragma once

#include <absl/functional/function_ref.h>

#include "planner/emitter.h"

namespace nsrebuild::planner {

// An omap entry whose key is well-formed.
struct StoredEntry {
  const evidence::FragmentSummary& fragment;
  std::string_view omap_key;
  cephfs::DentryKey key;
  std::string value;
  // It is outside its leaf, or is a head entry of a parent that can have none.
  bool is_misplaced = false;
};

// Visits the entries of the fragments that can have misplaced ones or, with `reads_all`, of all fragments.
void visit_stored_entries(store::ObjectReader& reader, store::PoolId metadata_pool,
                          const rules::Resolution& parent, const DirectoryRow& row, bool reads_all,
                          absl::FunctionRef<void(StoredEntry&)> visit);

// Emits a NameRecord for each misplaced entry of `parent`, and for every entry if it is deleted. The shuffle
// sorts them by name, so a directory of any size needs no memory.
void emit_misplaced_entries(const rules::Resolution& parent, const DirectoryRow& row,
                            store::ObjectReader& reader, Emitter& emitter);

}  // namespace nsrebuild::planner

#include "planner/misplaced_entries.h"

#include "evidence/plausibility.h"
#include "rules/fragments.h"
#include "store/omap_paging.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::planner {

void visit_stored_entries(store::ObjectReader& reader, store::PoolId metadata_pool,
                          const rules::Resolution& parent, const DirectoryRow& row, bool reads_all,
                          absl::FunctionRef<void(StoredEntry&)> visit) {
  for (const evidence::FragmentSummary& fragment : parent.directory.fragments) {
    const bool may_be_misplaced =
        !row.accepts_entries() || rules::has_misplaced_keys(parent.directory, fragment);
    if (fragment.key_count == 0 || !(reads_all || may_be_misplaced)) continue;
    const auto visit_entry = [&](std::string& omap_key, std::string& value) {
      const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
      if (!key) return;
      const bool is_in_leaf = rules::find_name_leaf(parent.directory, key->name) == fragment.frag;
      StoredEntry entry{fragment, omap_key, *key, std::move(value),
                        !is_in_leaf || (key->is_head() && !row.accepts_entries())};
      visit(entry);
    };
    store::for_each_omap_entry(reader, tree::get_dirfrag_object(metadata_pool, {parent.inode, fragment.frag}),
                               "", visit_entry);
  }
}

void emit_misplaced_entries(const rules::Resolution& parent, const DirectoryRow& row,
                            store::ObjectReader& reader, Emitter& emitter) {
  const auto emit_entry = [&](StoredEntry& entry) {
    NameRecord record{std::string(entry.key.name), StoredName{}};
    if (entry.is_misplaced && entry.key.is_head()) {
      const auto& fnode = entry.fragment.fnode;
      record.value = StoredHead{entry.fragment.frag, fnode ? fnode->version : 0, std::move(entry.value)};
    } else if (cephfs::Dentry dentry;
               entry.is_misplaced && evidence::try_decode_dentry(entry.value, entry.key.last, dentry)) {
      emitter.emit_entry_change(parent.inode,
                                rules::RemoveEntry{entry.fragment.frag, std::string(entry.omap_key)});
      record.value = evidence::JournalSnapshotDentry{record.name, entry.key.last, 0, std::move(entry.value)};
    } else if (!row.is_deleted) {
      return;
    }
    emitter.emit_record(kNamesDataset, parent.inode, record);
  };
  visit_stored_entries(reader, emitter.get_settings().metadata_pool, parent, row, row.is_deleted, emit_entry);
}

}  // namespace nsrebuild::planner

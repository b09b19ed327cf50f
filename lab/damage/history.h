// What happened to a generated namespace: the renames that were in flight, and what was destroyed.
//
// File renames are computed on demand. The file ordinals are cut into one stratum per rename. Each stratum
// has a source file, which is renamed, and an anchor file, whose directory receives the source of the paired
// stratum. So both "where did this file go" and "what came into this directory" take O(depth) time.
// Directory renames, cycles and damaged dirfrags are few, and are drawn into tables by the constructor.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "lab/damage/parameters.h"
#include "lab/generator/namespace_tree.h"

namespace nsrebuild::lab {

// Nodes are given by their indices.
struct Rename {
  uint64_t subject = 0;
  uint64_t destination = 0;  // The new parent.
  std::string name;
  uint64_t version = 0;
  bool is_source_flushed = false;       // The old dentry is gone.
  bool is_destination_flushed = false;  // The new dentry is stored.
  bool is_backtrace_flushed = false;
  std::optional<uint32_t> journal_rank;
  std::optional<uint64_t> replaced_file;  // The file that had `name`.
  std::optional<uint64_t> flushed_child;  // A file in the renamed directory whose backtrace has the new path.
  bool closes_cycle = false;              // The destination is a descendant of the subject.
};

// A directory that a journal holds unchanged, because an MDS replays an event only if it has all of its
// ancestors.
struct ContextDirectory {
  uint64_t index = 0;
  uint64_t split_total = 0;  // The fragtree splits of this directory and of those before it.
};

enum class DirfragDamage : uint8_t { kNone, kLost, kCorruptFnode, kCorruptDentries };

// Immutable, and so thread-safe.
class History {
 public:
  // Throws Error with ExitCode::kUsage if the namespace is too small for the damage.
  History(const NamespaceParameters& namespace_parameters, const DamageParameters& parameters);

  const NamespaceTree& get_tree() const { return tree_; }
  const DamageParameters& get_parameters() const { return parameters_; }

  std::optional<Rename> find_rename(const Node& subject) const;
  // Returns the rename that takes the name of `node`.
  std::optional<Rename> find_collision(const Node& node) const;
  // Returns the rename of `directory`, if it has one.
  const Rename* find_directory_rename(const Directory& directory) const;
  std::span<const Rename> get_directory_renames() const { return directory_renames_; }
  // `ordinal` is below DamageParameters::rename_count.
  Rename get_file_rename(uint64_t ordinal) const;

  // The renames into a directory are the values of get_incoming_rename for the slots below the count.
  uint32_t count_incoming_slots(const Directory& directory) const;
  std::optional<Rename> get_incoming_rename(const Directory& directory, uint32_t slot) const;
  // Whether the dentry that `node` was generated with is still in its dirfrag, readable or not.
  bool has_original_dentry(const Node& node) const;

  DirfragDamage get_dirfrag_damage(const Directory& directory, uint32_t leaf_ordinal) const;
  // Whether a dentry called `name` in `directory`, if there is one, can be decoded.
  bool is_dentry_readable(const Directory& directory, std::string_view name) const;
  // Whether object 0 of `directory`, which has its backtrace, exists.
  bool has_backtrace_object(const Directory& directory) const;

  uint64_t count_journaled_renames(uint32_t rank) const;
  Rename get_journaled_rename(uint32_t rank, uint64_t ordinal) const;
  // The source and destination directories of the rank's renames and their ancestors but the root, in
  // preorder.
  std::span<const ContextDirectory> get_journal_context(uint32_t rank) const {
    return contexts_by_rank_[rank];
  }
  // The version in the context, which precedes a rename of `directory`.
  uint64_t get_context_version(const Directory& directory) const;
  bool is_in_surviving_context(const Directory& directory) const;
  bool is_journal_destroyed(uint32_t rank) const;
  bool is_journal_header_destroyed(uint32_t rank) const;

 private:
  uint64_t get_source_file(uint64_t stratum) const;
  uint64_t get_anchor_file(uint64_t stratum) const;
  uint64_t get_paired_stratum(uint64_t stratum) const;
  std::optional<uint64_t> find_stratum(uint64_t file) const;
  // The first stratum that overlaps the directory's files, and the number that do.
  std::pair<uint64_t, uint32_t> get_strata(const Directory& directory) const;
  uint64_t count_journaled_file_renames(uint32_t rank) const;
  uint32_t get_destruction_order(uint32_t rank) const;
  // Returns the index of a file in `directory` that is neither a source nor an anchor.
  std::optional<uint64_t> find_stable_file(const Directory& directory) const;

  // Each draws one item from `random`, and returns false if the draw is unsuitable.
  bool try_add_cycle(uint64_t random);
  bool try_add_directory_rename(uint64_t random);
  bool try_damage_dirfrag(uint64_t random, DirfragDamage damage);
  void add_directory_rename(Rename rename);
  std::vector<ContextDirectory> collect_journal_context(uint32_t rank) const;

  NamespaceTree tree_;
  DamageParameters parameters_;
  uint64_t random_state_;
  uint64_t stratum_size_ = 0;
  uint64_t journal_stride_ = 0;  // Every journal_stride_-th file rename is journaled.

  std::vector<Rename> directory_renames_;
  // These three hold indices into directory_renames_, by subject, by destination and by rank.
  absl::flat_hash_map<uint64_t, uint32_t> rename_by_subject_;
  absl::flat_hash_map<uint64_t, std::vector<uint32_t>> renames_by_destination_;
  std::vector<std::vector<uint32_t>> renames_by_rank_;
  std::vector<std::vector<ContextDirectory>> contexts_by_rank_;
  absl::flat_hash_set<uint64_t> cycle_members_;
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, DirfragDamage> damaged_dirfrags_;
  uint64_t last_damaged_directory_ = 0;
};

}  // namespace nsrebuild::lab

#include "lab/damage/history.h"

#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "lab/generator/metadata.h"
#include "lab/generator/random.h"

namespace nsrebuild::lab {
namespace {

// What an MDS keeps by default: 128 segments of 1,024 events.
constexpr uint64_t kMaxJournalEventCount = 128 * 1024;

void require_at_most(std::string_view name, uint64_t value, std::string_view limit_name, uint64_t limit) {
  if (value <= limit) return;
  throw Error(fmt::format("{} is {}, but must not exceed {} ({})", name, value, limit_name, limit),
              ExitCode::kUsage);
}

// Calls `try_add` with successive random values until it has succeeded `count` times.
void draw_items(std::string_view name, uint64_t count, uint64_t state,
                const std::function<bool(uint64_t random)>& try_add) {
  constexpr uint64_t kMaxConsecutiveFailures = 10'000;
  uint64_t failure_count = 0;
  for (uint64_t added_count = 0, attempt = 0; added_count < count; ++attempt) {
    if (try_add(derive_random(state, attempt))) {
      ++added_count;
      failure_count = 0;
    } else if (++failure_count > kMaxConsecutiveFailures) {
      require_at_most(name, count, "what the namespace has room for", added_count);
    }
  }
}

// Chooses which writes of a rename reached RADOS. It is never all three, and none only if a journal has the
// rename. A tie needs both locations, so its old dentry stays.
void choose_flushed_writes(uint64_t random, bool is_tied, Rename& rename) {
  const uint64_t first_mask = rename.journal_rank ? 0 : 1;
  const uint64_t mask = first_mask + random % ((is_tied ? 4 : 7) - first_mask);
  rename.is_backtrace_flushed = (mask & 1) != 0;
  rename.is_destination_flushed = (mask & 2) != 0;
  rename.is_source_flushed = (mask & 4) != 0;
}

// A rename that its destination dirfrag lacks is newer than that dirfrag. With a lower version it would be a
// rename that was stored and whose dentry was removed later.
void raise_unflushed_version(Rename& rename) {
  if (!rename.is_destination_flushed) rename.version += kFnodeVersion;
}

}  // namespace

History::History(const NamespaceParameters& namespace_parameters, const DamageParameters& parameters)
    : tree_(namespace_parameters),
      parameters_(parameters),
      random_state_(derive_random(parameters.seed, namespace_parameters.seed)),
      renames_by_rank_(namespace_parameters.rank_count) {
  const uint64_t rename_count = parameters.rename_count;
  const uint32_t rank_count = namespace_parameters.rank_count;
  require_at_most("rename_count", rename_count, "a third of the files", tree_.count_files() / 3);
  require_at_most("tied_rename_count", parameters.tied_rename_count, "rename_count", rename_count);
  require_at_most("collision_count", parameters.collision_count, "rename_count", rename_count);
  require_at_most("destroyed_journal_count", parameters.destroyed_journal_count, "the ranks", rank_count);
  if (rename_count > 0) stratum_size_ = tree_.count_files() / rename_count;
  journal_stride_ = std::max<uint64_t>(3, 1 + rename_count / (rank_count * kMaxJournalEventCount));

  draw_items("cycle_count", parameters.cycle_count, ~random_state_,
             [&](uint64_t random) { return try_add_cycle(random); });
  draw_items("directory_rename_count", parameters.directory_rename_count, ~random_state_ + 1,
             [&](uint64_t random) { return try_add_directory_rename(random); });
  draw_items("lost_dirfrag_count", parameters.lost_dirfrag_count, ~random_state_ + 2,
             [&](uint64_t random) { return try_damage_dirfrag(random, DirfragDamage::kLost); });
  draw_items("corrupt_dirfrag_count", parameters.corrupt_dirfrag_count, ~random_state_ + 3,
             [&](uint64_t random) {
               return try_damage_dirfrag(random, damaged_dirfrags_.size() % 2 == 0
                                                     ? DirfragDamage::kCorruptFnode
                                                     : DirfragDamage::kCorruptDentries);
             });
  for (uint32_t rank = 0; rank < rank_count; ++rank)
    contexts_by_rank_.push_back(collect_journal_context(rank));
}

uint64_t History::get_source_file(uint64_t stratum) const {
  return stratum * stratum_size_ + derive_random(random_state_, 3 * stratum) % stratum_size_;
}

uint64_t History::get_anchor_file(uint64_t stratum) const {
  const uint64_t distance = 1 + derive_random(random_state_, 3 * stratum + 1) % (stratum_size_ - 1);
  return stratum * stratum_size_ + (get_source_file(stratum) + distance) % stratum_size_;
}

// An involution. A quarter of the strata are paired with themselves, which gives renames over a short
// distance.
uint64_t History::get_paired_stratum(uint64_t stratum) const {
  const uint64_t count = parameters_.rename_count;
  const uint64_t mirror = (random_state_ % count + count - stratum) % count;
  return derive_random(random_state_ + 1, std::min(stratum, mirror)) % 4 == 0 ? stratum : mirror;
}

std::optional<uint64_t> History::find_stratum(uint64_t file) const {
  if (file >= stratum_size_ * parameters_.rename_count) return std::nullopt;
  return file / stratum_size_;
}

std::pair<uint64_t, uint32_t> History::get_strata(const Directory& directory) const {
  const std::optional<uint64_t> first = find_stratum(directory.first_file);
  if (!first || directory.file_count == 0) return {0, 0};
  const uint64_t last =
      find_stratum(directory.first_file + directory.file_count - 1).value_or(parameters_.rename_count - 1);
  return {*first, last - *first + 1};
}

Rename History::get_file_rename(uint64_t ordinal) const {
  const uint64_t count = parameters_.rename_count;
  const Node anchor = tree_.locate_file(get_anchor_file(get_paired_stratum(ordinal)));
  const bool is_tied = permute_index(ordinal, count, random_state_) < parameters_.tied_rename_count;
  // The ties and the collisions are ranges of one permutation. They overlap in a tenth of the collisions.
  const uint64_t collision_start = parameters_.collision_count * 9 / 10;
  const bool collides =
      permute_index(ordinal, count, random_state_ % count + collision_start) < parameters_.collision_count;

  Rename rename;
  rename.subject = tree_.locate_file(get_source_file(ordinal)).get_index();
  rename.destination = anchor.get_directory().index;
  rename.version = get_inode_version(tree_.get_random(rename.subject)) + (is_tied ? 0 : 2);
  if (collides) {
    rename.replaced_file = anchor.get_index();
    rename.name = tree_.get_name(anchor);
    const uint64_t replaced_version = get_inode_version(tree_.get_random(anchor.get_index()));
    if (!is_tied) rename.version = std::max(rename.version, replaced_version + ordinal % 2 * 2);
  } else {
    rename.name = absl::StrCat("delivery_", ordinal, ".final.cram");
  }
  if (ordinal % journal_stride_ == 0) {
    rename.journal_rank = ordinal / journal_stride_ % tree_.get_parameters().rank_count;
  }
  choose_flushed_writes(derive_random(random_state_, 3 * ordinal + 2), is_tied, rename);
  if (!is_tied && !collides) raise_unflushed_version(rename);
  return rename;
}

const Rename* History::find_directory_rename(const Directory& directory) const {
  const auto entry = rename_by_subject_.find(directory.index);
  return entry == rename_by_subject_.end() ? nullptr : &directory_renames_[entry->second];
}

std::optional<Rename> History::find_rename(const Node& subject) const {
  if (!subject.file) {
    const Rename* rename = find_directory_rename(subject.get_directory());
    return rename == nullptr ? std::nullopt : std::optional(*rename);
  }
  const std::optional<uint64_t> stratum = find_stratum(*subject.file);
  if (!stratum || get_source_file(*stratum) != *subject.file) return std::nullopt;
  return get_file_rename(*stratum);
}

std::optional<Rename> History::find_collision(const Node& node) const {
  if (!node.file) return std::nullopt;
  const std::optional<uint64_t> stratum = find_stratum(*node.file);
  if (!stratum || get_anchor_file(*stratum) != *node.file) return std::nullopt;
  Rename rename = get_file_rename(get_paired_stratum(*stratum));
  return rename.replaced_file ? std::optional(std::move(rename)) : std::nullopt;
}

uint32_t History::count_incoming_slots(const Directory& directory) const {
  const auto entry = renames_by_destination_.find(directory.index);
  return get_strata(directory).second + (entry == renames_by_destination_.end() ? 0 : entry->second.size());
}

std::optional<Rename> History::get_incoming_rename(const Directory& directory, uint32_t slot) const {
  const auto [first_stratum, stratum_count] = get_strata(directory);
  if (slot >= stratum_count) {
    return directory_renames_[renames_by_destination_.at(directory.index)[slot - stratum_count]];
  }
  const uint64_t anchor = get_anchor_file(first_stratum + slot);
  if (anchor < directory.first_file || anchor >= directory.first_file + directory.file_count) {
    return std::nullopt;
  }
  return get_file_rename(get_paired_stratum(first_stratum + slot));
}

bool History::has_original_dentry(const Node& node) const {
  if (const std::optional<Rename> rename = find_rename(node)) return !rename->is_source_flushed;
  const std::optional<Rename> collision = find_collision(node);
  return !collision || !collision->is_destination_flushed;
}

std::optional<uint64_t> History::find_stable_file(const Directory& directory) const {
  for (uint32_t ordinal = 0; ordinal < directory.file_count; ++ordinal) {
    const uint64_t file = directory.first_file + ordinal;
    const std::optional<uint64_t> stratum = find_stratum(file);
    if (!stratum || (get_source_file(*stratum) != file && get_anchor_file(*stratum) != file)) {
      return directory.index + 1 + ordinal;
    }
  }
  return std::nullopt;
}

void History::add_directory_rename(Rename rename) {
  const uint32_t index = directory_renames_.size();
  rename_by_subject_[rename.subject] = index;
  renames_by_destination_[rename.destination].push_back(index);
  if (rename.journal_rank) renames_by_rank_[*rename.journal_rank].push_back(index);
  directory_renames_.push_back(std::move(rename));
}

// The history of a cycle: `bottom` was moved out of `top`, and `top` into `bottom`; later both moves were
// reversed, and the reversal of `top` was lost.
bool History::try_add_cycle(uint64_t random) {
  const Node bottom = tree_.locate_directory(random % tree_.count_directories());
  // Only a child's backtrace survives the loss of the metadata pool. Its cycle has two members, because the
  // versions that descendants record for further members would not determine the cut.
  const bool uses_child_backtrace = parameters_.loses_metadata_pool || derive_random(random, 0) % 4 == 0;
  const size_t length = uses_child_backtrace ? 2 : 2 + derive_random(random, 1) % 3;
  if (bottom.path.size() < length + 2) return false;
  const std::span<const Directory> members = std::span(bottom.path).last(length);
  const Directory& top = members.front();
  if (std::any_of(members.begin(), members.end(),
                  [&](const Directory& member) { return cycle_members_.contains(member.index); }) ||
      !find_stable_file(top) || !find_stable_file(members.back())) {
    return false;
  }

  Rename rename{.subject = top.index, .destination = bottom.get_index(), .closes_cycle = true};
  rename.name = absl::StrCat("previous_", directory_renames_.size());
  rename.version = get_inode_version(top.random) + 2;
  if (uses_child_backtrace) {
    rename.flushed_child = find_stable_file(top);
    rename.version = std::max(rename.version, get_inode_version(members.back().random) + 2);
  } else {
    choose_flushed_writes(derive_random(random, 2), false, rename);
    rename.is_destination_flushed = rename.is_destination_flushed || !rename.is_backtrace_flushed;
  }
  for (const Directory& member : members) cycle_members_.insert(member.index);
  add_directory_rename(std::move(rename));
  return true;
}

// The destination precedes the subject in preorder, as every generated parent does, so no cycle arises.
bool History::try_add_directory_rename(uint64_t random) {
  const uint64_t subject_ordinal = 1 + random % (tree_.count_directories() - 1);
  const Directory subject = tree_.locate_directory(subject_ordinal).get_directory();
  const Directory destination =
      tree_.locate_directory(derive_random(random, 0) % subject_ordinal).get_directory();
  if (rename_by_subject_.contains(subject.index) || cycle_members_.contains(subject.index) ||
      !find_stable_file(destination)) {
    return false;
  }

  Rename rename{.subject = subject.index, .destination = destination.index};
  rename.name = absl::StrCat("archived_", directory_renames_.size());
  if (derive_random(random, 1) % 4 == 0) rename.flushed_child = find_stable_file(subject);
  const bool is_tied =
      !rename.flushed_child && derive_random(random, 2) % 10 == 0 && find_stable_file(subject);
  rename.version = get_inode_version(subject.random) + (is_tied ? 0 : 2);
  // A journal entry has a fixed size, which leaves no room for a large fragtree.
  if (derive_random(random, 3) % 3 == 0 && get_split_bits(tree_, subject) <= 3) {
    rename.journal_rank = derive_random(random, 4) % tree_.get_parameters().rank_count;
  }
  if (!rename.flushed_child) choose_flushed_writes(derive_random(random, 5), is_tied, rename);
  if (is_tied && rename.journal_rank) rename.is_destination_flushed = true;  // See raise_unflushed_version.
  if (!is_tied) raise_unflushed_version(rename);
  add_directory_rename(std::move(rename));
  return true;
}

// An eighth of the draws weights directories by their files, so that huge ones are hit. Another eighth takes
// the parent of the previous draw, so that losses nest. Cycles keep their evidence.
bool History::try_damage_dirfrag(uint64_t random, DirfragDamage damage) {
  const uint64_t method = derive_random(random, 0) % 8;
  Node node = tree_.locate_directory(random % tree_.count_directories());
  if (method == 0 && tree_.count_files() > 0) {
    node = tree_.locate_file(random % tree_.count_files()).get_parent();
  } else if (method == 1 && last_damaged_directory_ != 0) {
    node = tree_.locate_node(last_damaged_directory_).get_parent();
  }
  const Directory& directory = node.get_directory();
  const uint32_t leaf_ordinal = derive_random(random, 1) % (1U << get_split_bits(tree_, directory));
  if (cycle_members_.contains(directory.index) ||
      !damaged_dirfrags_.try_emplace({directory.index, leaf_ordinal}, damage).second) {
    return false;
  }
  last_damaged_directory_ = directory.index;
  return true;
}

DirfragDamage History::get_dirfrag_damage(const Directory& directory, uint32_t leaf_ordinal) const {
  if (parameters_.loses_metadata_pool) return DirfragDamage::kLost;
  const auto entry = damaged_dirfrags_.find(std::pair(directory.index, leaf_ordinal));
  return entry == damaged_dirfrags_.end() ? DirfragDamage::kNone : entry->second;
}

bool History::is_dentry_readable(const Directory& directory, std::string_view name) const {
  const DirfragDamage damage =
      get_dirfrag_damage(directory, find_leaf_ordinal(get_split_bits(tree_, directory), name));
  if (damage != DirfragDamage::kCorruptDentries) return damage != DirfragDamage::kLost;
  return cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, name) % 4 != 0;
}

bool History::has_backtrace_object(const Directory& directory) const {
  if (get_split_bits(tree_, directory) > 0) return !parameters_.loses_metadata_pool;
  return get_dirfrag_damage(directory, 0) != DirfragDamage::kLost;
}

uint64_t History::count_journaled_file_renames(uint32_t rank) const {
  const uint32_t rank_count = tree_.get_parameters().rank_count;
  const uint64_t total = (parameters_.rename_count + journal_stride_ - 1) / journal_stride_;
  return (total + rank_count - 1 - rank) / rank_count;
}

uint64_t History::count_journaled_renames(uint32_t rank) const {
  return count_journaled_file_renames(rank) + renames_by_rank_[rank].size();
}

Rename History::get_journaled_rename(uint32_t rank, uint64_t ordinal) const {
  const uint64_t file_rename_count = count_journaled_file_renames(rank);
  if (ordinal >= file_rename_count) {
    return directory_renames_[renames_by_rank_[rank][ordinal - file_rename_count]];
  }
  return get_file_rename((ordinal * tree_.get_parameters().rank_count + rank) * journal_stride_);
}

std::vector<ContextDirectory> History::collect_journal_context(uint32_t rank) const {
  std::vector<ContextDirectory> context;
  absl::flat_hash_set<uint64_t> added_indices{0};
  for (uint64_t ordinal = 0; ordinal < count_journaled_renames(rank); ++ordinal) {
    const Rename rename = get_journaled_rename(rank, ordinal);
    for (const Node& parent :
         {tree_.locate_node(rename.subject).get_parent(), tree_.locate_node(rename.destination)}) {
      for (const Directory& directory : parent.path) {
        // Each split has 8 children.
        const uint64_t split_count = (uint64_t{1} << get_split_bits(tree_, directory)) / 7;
        if (added_indices.insert(directory.index).second) context.push_back({directory.index, split_count});
      }
    }
  }
  std::ranges::sort(context, {}, &ContextDirectory::index);
  for (size_t index = 1; index < context.size(); ++index)
    context[index].split_total += context[index - 1].split_total;
  return context;
}

uint64_t History::get_context_version(const Directory& directory) const {
  const uint64_t version = get_inode_version(directory.random);
  const Rename* rename = find_directory_rename(directory);
  return rename == nullptr ? version : std::min(version, rename->version - 1);
}

bool History::is_in_surviving_context(const Directory& directory) const {
  for (uint32_t rank = 0; rank < contexts_by_rank_.size(); ++rank) {
    if (!is_journal_destroyed(rank) &&
        std::ranges::binary_search(contexts_by_rank_[rank], directory.index, {}, &ContextDirectory::index)) {
      return true;
    }
  }
  return false;
}

uint32_t History::get_destruction_order(uint32_t rank) const {
  const uint32_t rank_count = tree_.get_parameters().rank_count;
  return (random_state_ % rank_count + rank) % rank_count;
}

bool History::is_journal_destroyed(uint32_t rank) const {
  return parameters_.loses_metadata_pool || get_destruction_order(rank) < parameters_.destroyed_journal_count;
}

bool History::is_journal_header_destroyed(uint32_t rank) const {
  return is_journal_destroyed(rank) && get_destruction_order(rank) == 0;
}

}  // namespace nsrebuild::lab

// The tree that a correct recovery produces: the decision rules, applied to what survives of the history.
// This is a second implementation of the rules. It must share no code with src/rules or src/planner.
#pragma once

#include <optional>
#include <string>

#include "lab/damage/directory_entries.h"
#include "lab/damage/history.h"

namespace nsrebuild::lab {

// From the weakest to the strongest.
enum class EvidenceSource : uint8_t { kDescendantBacktrace, kOwnBacktrace, kDentry, kJournal };

// The winning claim of an inode.
struct Location {
  uint64_t parent = 0;  // A node index.
  std::string name;
  uint64_t version = 0;  // A lower bound if the source is kDescendantBacktrace.
  EvidenceSource source = EvidenceSource::kDescendantBacktrace;
  bool has_attributes = false;  // A readable dentry or journal has the inode.
};

enum class LostReason : uint8_t { kNone, kNameCollision, kCycle };

struct Placement {
  Location location;
  LostReason lost_reason = LostReason::kNone;  // Unless it is kNone, the inode is in lost+found instead.
};

// Thread-safe. `history` must outlive it.
class ExpectedTree {
 public:
  explicit ExpectedTree(const History& history) : history_(history), entries_(history) {}

  const NamespaceTree& get_tree() const { return history_.get_tree(); }
  const DirectoryEntries& get_entries() const { return entries_; }

  // Returns nullopt for a directory that left no evidence. `node` must not be the root.
  std::optional<Placement> get_placement(const Node& node) const;
  // Whether the dirfrag of `location` is later than the claim of the renamed `node`, and lacks its dentry.
  bool has_vacated_name(const Node& node, const Location& location) const;
  // Whether the file `node` is linked at a vacated name of an intact dirfrag, and so must be private.
  bool requires_restriction(const Node& node, const Location& location) const;
  // Returns the name of the second link of `node`, unless it has none or the damage has destroyed it.
  std::optional<std::string> find_surviving_link(const Node& node) const;

 private:
  std::optional<Location> find_location(const Node& node) const;
  bool is_winning_parent(const Node& directory) const;
  bool loses_name(const Node& file, const Location& location) const;
  bool is_cut_from_cycle(const Node& directory) const;

  const History& history_;
  DirectoryEntries entries_;
};

}  // namespace nsrebuild::lab

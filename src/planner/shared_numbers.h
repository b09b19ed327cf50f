// The rule for a file whose backtrace names a lost dirfrag that no other record links it in. Either it was
// renamed, or its objects are those of another file with the same inode number, whose dentry is lost.
#pragma once

#include <span>

#include "planner/emitter.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

// Returns rules::Candidate::file_count.
int64_t count_recursive_files(const rules::Resolution& resolution);

// Whether the file's repaired size or layout covers bytes that the recorded ones do not.
bool gains_data(const rules::Resolution& resolution);

// Whether `decision` is that of a probable rename, whose note is reported only if the file's mode changes.
bool is_conditional_note(const rules::LinkDecision& decision);

// Compares the names in the lost leaves of one directory with the counts in its inode.
class SharedNumberCheck {
 public:
  // `directory` is empty if `parent` has no Resolution.
  SharedNumberCheck(InodeNumber parent, const rules::Resolution& directory, Emitter& emitter)
      : parent_(parent), directory_(directory), emitter_(emitter) {}

  // `files` are the backtraces with `name`, and `conflict` has the name's candidates.
  void add_name(const std::string& name, const rules::NameConflict& conflict,
                std::span<const rules::UnconfirmedBacktrace> files);
  void emit_decisions() const;

 private:
  bool has_unclaimed_file() const;
  void emit_uncounted_decision(const rules::UnconfirmedBacktrace& file, const std::string& name) const;
  rules::LinkDecision make_decision(const rules::UnconfirmedBacktrace& file, const std::string& name,
                                    bool is_root_only) const;

  InodeNumber parent_;
  const rules::Resolution& directory_;
  Emitter& emitter_;
  evidence::Usage claimed_;  // Only entry_files, which counts entries of any type, and files are used.
  std::vector<std::pair<rules::UnconfirmedBacktrace, std::string>> files_;
};

// If a shared inode number makes the file root's, adds its former owner, group and mode to that finding.
void describe_former_ownership(rules::Resolution& resolution, std::span<rules::LinkDecision> decisions,
                               store::ObjectReader& reader, const evidence::Settings& settings);

}  // namespace nsrebuild::planner

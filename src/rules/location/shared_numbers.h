// The rule for a file whose backtrace names a lost dirfrag that no other record links it in. Either it was
// renamed, or its objects are those of another file with the same inode number, whose dentry is lost.
#pragma once

#include <functional>
#include <span>

#include "rules/dentry_reader.h"
#include "rules/location/name_records.h"

namespace nsrebuild::rules {

// Returns Candidate::file_count.
int64_t count_recursive_files(const Resolution& resolution);

// Whether the file's repaired size or layout covers bytes that the recorded ones do not.
bool gains_data(const Resolution& resolution);

// Whether `decision` is that of a probable rename, whose note is reported only if the file's mode changes.
bool is_conditional_note(const LinkDecision& decision);

// Compares the names in the lost leaves of one directory with the counts in its inode.
class SharedNumberCheck {
 public:
  using DecisionConsumer = std::function<void(InodeNumber, const LinkDecision&)>;

  // `directory` is empty if `parent` has no Resolution.
  SharedNumberCheck(InodeNumber parent, const Resolution& directory, const Settings& settings,
                    DecisionConsumer emit_decision)
      : parent_(parent),
        directory_(directory),
        settings_(settings),
        emit_decision_(std::move(emit_decision)) {}

  // `files` are the backtraces with `name`, and `conflict` has the name's candidates.
  void add_name(const std::string& name, const NameConflict& conflict,
                std::span<const UnconfirmedBacktrace> files);
  void emit_decisions() const;

 private:
  bool has_unclaimed_file() const;
  bool may_gain_foreign_data(const UnconfirmedBacktrace& file) const;
  void emit_uncounted_decision(const UnconfirmedBacktrace& file, const std::string& name) const;
  LinkDecision make_decision(const UnconfirmedBacktrace& file, const std::string& name,
                             bool is_root_only) const;

  InodeNumber parent_;
  const Resolution& directory_;
  const Settings& settings_;
  DecisionConsumer emit_decision_;
  evidence::Usage claimed_;  // Only entry_files, which counts entries of any type, and files are used.
  std::vector<std::pair<UnconfirmedBacktrace, std::string>> files_;
};

// Two files with one number and one btime look like the copies of a renamed file. Complete journals would
// have that rename or the removal of the older name, so without either, a file whose copies have two owners
// becomes root's.
void restrict_file_of_two_owners(const InodeEvidence& evidence, const Settings& settings,
                                 absl::FunctionRef<bool(const Claim&)> is_removed, Resolution& resolution);

// If a shared inode number makes the file root's, adds its former owner, group and mode to that finding.
void describe_former_ownership(Resolution& resolution, std::span<LinkDecision> decisions,
                               DentryReader read_dentry);

}  // namespace nsrebuild::rules

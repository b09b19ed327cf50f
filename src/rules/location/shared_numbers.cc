#include "rules/location/shared_numbers.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/text.h"
#include "rules/fragments.h"

namespace nsrebuild::rules {
namespace {

// Returns what the directory's inode counts for its stored leaves.
evidence::Usage sum_stored_leaves(const DirectoryState& directory) {
  evidence::Usage usage;
  for (const evidence::FragmentSummary& fragment : directory.fragments) {
    if (fragment.fnode && is_leaf(directory.frag_tree, fragment.frag))
      usage += make_usage(fragment.fnode->accounted_fragstat, fragment.fnode->accounted_rstat);
  }
  return usage;
}

// The directory's owner has either moved the file, or written the lost one.
bool is_directory_owner(uint32_t uid, const Resolution& directory) {
  return directory.summary && directory.summary->directory &&
         uid == directory.summary->directory->ownership.uid;
}

// Unlike may_have_lost_entries(), this includes a directory without a dentry or without any record.
bool may_have_lost_name(const Resolution& directory, const std::string& name) {
  if (!directory.is_directory()) return !directory.summary;
  const evidence::FragmentSummary* leaf =
      find_fragment(directory.directory, find_name_leaf(directory.directory, name));
  return directory.snapshots.has_lost_entries || (leaf != nullptr && !leaf->fnode && leaf->key_count > 0);
}

}  // namespace

int64_t count_recursive_files(const Resolution& resolution) {
  if (!resolution.is_directory()) return 1;
  return resolution.summary ? evidence::get_summary_usage(*resolution.summary).files
                            : sum_stored_leaves(resolution.directory).files;
}

bool gains_data(const Resolution& resolution) {
  const evidence::InodeSummary& summary = resolution.summary.value();
  return resolution.file.size > summary.size || resolution.file.layout != summary.layout;
}

bool is_conditional_note(const LinkDecision& decision) {
  return decision.kind == LinkDecision::kNoted && decision.reason == Finding::kInodeReused;
}

void SharedNumberCheck::add_name(const std::string& name, const NameConflict& conflict,
                                 std::span<const UnconfirmedBacktrace> files) {
  const DirectoryState& state = directory_.directory;
  // An MDS stores the root's inode independently of its dirfrag.
  const bool is_counted = parent_ != cephfs::kRootInode && directory_.summary &&
                          directory_.summary->directory &&
                          find_fragment(state, find_name_leaf(state, name)) == nullptr;
  for (const UnconfirmedBacktrace& file : files) {
    if (is_counted && may_have_lost_entries(directory_)) {
      files_.emplace_back(file, name);
    } else {
      emit_uncounted_decision(file, name);
    }
  }
  if (!is_counted) return;
  const auto claimed = absl::c_find_if(conflict.candidates, [&](const Candidate& candidate) {
    return absl::c_none_of(files,
                           [&](const UnconfirmedBacktrace& file) { return file.inode == candidate.inode; }) &&
           (!conflict.null_dentry || candidate.claim.version >= conflict.null_dentry->version);
  });
  if (claimed != conflict.candidates.end()) claimed_ += {.entry_files = 1, .files = claimed->file_count};
}

// Without a count that could show a lost file, the file is restricted only as far as its access would widen.
void SharedNumberCheck::emit_uncounted_decision(const UnconfirmedBacktrace& file,
                                                const std::string& name) const {
  if (!may_have_lost_name(directory_, name)) return;
  LinkDecision decision = make_decision(file, name, may_gain_foreign_data(file));
  decision.reason = Finding::kInodeReused;
  emit_decision_(file.inode, decision);
}

// Root reads every file anyway.
bool SharedNumberCheck::may_gain_foreign_data(const UnconfirmedBacktrace& file) const {
  return file.gains_data && !settings_.incomplete_journal_ranks.empty() && file.uid != 0 &&
         !is_directory_owner(file.uid, directory_);
}

LinkDecision SharedNumberCheck::make_decision(const UnconfirmedBacktrace& file, const std::string& name,
                                              bool is_root_only) const {
  const std::string detail =
      fmt::format("its data may be that of a lost file '{}' with the same number in directory {:#x}; {}",
                  escape_name(name), parent_,
                  is_root_only ? "it belongs to root"
                               : fmt::format("it is taken for a rename, and keeps uid {}", file.uid));
  return {.kind = is_root_only ? LinkDecision::kRootOnly : LinkDecision::kNoted,
          .note = {Finding::kInodeReused, detail}};
}

// A rename lowers both counts of the directory, and a lost file with the same number lowers neither. A lost
// hard link has no other record either, but it is an entry that the recursive statistics do not count.
bool SharedNumberCheck::has_unclaimed_file() const {
  const evidence::DirectorySummary& recorded = *directory_.summary->directory;
  evidence::Usage unclaimed = make_usage(recorded.dirstat, recorded.rstat);
  unclaimed -= sum_stored_leaves(directory_.directory);
  unclaimed -= claimed_;
  return unclaimed.entry_files + unclaimed.entry_directories > 0 && unclaimed.files != 0;
}

void SharedNumberCheck::emit_decisions() const {
  if (files_.empty()) return;
  // Only complete journals make the counts current.
  const bool is_shared = settings_.incomplete_journal_ranks.empty() && has_unclaimed_file();
  for (const auto& [file, name] : files_) {
    // An undecided file keeps the access that its dentry grants. See also rules/moved_inode_access.h.
    if (file.uid == 0 || !is_directory_owner(file.uid, directory_)) {
      emit_decision_(file.inode, make_decision(file, name, is_shared || may_gain_foreign_data(file)));
    } else if (is_shared) {
      LinkDecision decision = make_decision(file, name, false);
      decision.parent = parent_;  // It makes restrict_moved_mode compare this directory with the file's.
      emit_decision_(file.inode, decision);
    } else {
      emit_uncounted_decision(file, name);
    }
  }
}

void restrict_file_of_two_owners(const InodeEvidence& evidence, const Settings& settings,
                                 absl::FunctionRef<bool(const Claim&)> is_removed, Resolution& resolution) {
  if (!settings.incomplete_journal_ranks.empty() || resolution.file_type != DT_REG ||
      !resolution.source.address || resolution.file.size == 0 || resolution.lost_reason || evidence.reuse ||
      evidence.journal_primary || !evidence.peer_renames.empty()) {
    return;
  }
  const evidence::DentryAddress& kept = *resolution.source.address;
  const auto other = absl::c_find_if(evidence.stored_primaries, [&](const evidence::StoredPrimary& stored) {
    const auto& [parent, frag, name] = stored.address;
    return stored.summary.uid != resolution.summary->uid && stored.summary.birth_seconds != 0 &&
           (parent != kept.parent || name != kept.name) &&
           !is_removed({parent, name, stored.summary.version});
  });
  if (other == evidence.stored_primaries.end()) return;
  resolution.file.is_root_only = true;
  resolution.findings.push_back(
      {Finding::kInodeReused,
       fmt::format("a dentry of uid {} has its number too, so it belongs to root", other->summary.uid)});
}

void describe_former_ownership(Resolution& resolution, std::span<LinkDecision> decisions,
                               DentryReader read_dentry) {
  const auto append_ownership = [&](FindingNote& note) {
    const cephfs::Inode inode = read_dentry(resolution.source).store.inode;
    note.detail +=
        fmt::format("; it had uid {}, gid {} and mode {:04o}", inode.uid, inode.gid, inode.mode & ALLPERMS);
  };
  for (LinkDecision& decision : decisions) {
    if (decision.kind == LinkDecision::kRootOnly) append_ownership(decision.note);
  }
  for (FindingNote& note : resolution.findings) {
    if (resolution.file.is_root_only && note.finding == Finding::kInodeReused) append_ownership(note);
  }
}

}  // namespace nsrebuild::rules

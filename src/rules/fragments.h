// The rules for a directory's fragments: which objects are its leaves, and whether their statistics hold.
#pragma once

#include <span>
#include <vector>

#include "evidence/inode_evidence.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// The MDS splits a fragment that has more entries.
constexpr size_t kMaxEntriesPerFragment = 10000;

evidence::Usage make_usage(const cephfs::FragStat& fragstat, const cephfs::NestStat& rstat);

// Returns the time of the last change to the entries that a stored or journaled fnode records.
cephfs::Time find_newest_fragment_mtime(const DirectoryState& directory);

// Whether the inode is a directory of the tree whose stored dirfrags may lack entries that they once had.
bool may_have_lost_entries(const Resolution& resolution);

// Sets the dir_hash and frag_tree of resolution.directory, whose `fragments` are set, and adds the findings.
void resolve_fragments(const InodeEvidence& evidence, Resolution& resolution);

// Whether `note` is the kFragmentMissing of a directory whose creation is in an untrimmed journal entry.
bool is_unflushed_dirfrag(const FindingNote& note);

const evidence::FragmentSummary* find_fragment(const DirectoryState& directory, cephfs::Frag frag);
cephfs::Frag find_name_leaf(const DirectoryState& directory, std::string_view name);
bool is_leaf(const cephfs::FragTree& frag_tree, cephfs::Frag frag);

// Whether the object must be emptied or removed because it is not a leaf. The root frag's object stays for
// the backtrace.
bool is_leftover(const cephfs::FragTree& frag_tree, const evidence::FragmentSummary& fragment);
// Whether some of the fragment's keys belong in another object.
bool has_misplaced_keys(const DirectoryState& directory, const evidence::FragmentSummary& fragment);
// Whether keys may have been lost: the fnode is unreadable, or counts more entries than the object has.
bool lacks_counted_entries(const evidence::FragmentSummary& fragment);
// Whether the fnode is readable, agrees with the entries and has nothing left to pass to the inode.
bool has_accounted_fnode(const evidence::FragmentSummary& fragment);

// The entry counts and the recursive statistics of the directory with its stored entries, itself included.
evidence::Usage sum_stored_usage(const Resolution& resolution);

// Returns the fragtree with each leaf split that has no stored keys and would get too many new entries.
cephfs::FragTree split_rebuilt_leaves(const Resolution& resolution,
                                      const std::map<cephfs::Frag, size_t>& new_entry_counts);

}  // namespace nsrebuild::rules

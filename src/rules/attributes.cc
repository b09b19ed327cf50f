#include "rules/attributes.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::rules {

AttributeChoice choose_attributes(const InodeEvidence& evidence) {
  AttributeChoice choice;
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries) {
    if (choice.summary == nullptr || stored.summary.version > choice.summary->version) {
      choice = {&stored.summary, &stored};
    }
  }
  const auto& journal = evidence.journal_primary;
  if (journal && (choice.summary == nullptr || journal->summary.version > choice.summary->version)) {
    choice = {&journal->summary, nullptr};
  }
  return choice;
}

DentrySource get_attribute_source(const InodeEvidence& evidence) {
  const evidence::StoredPrimary* stored = choose_attributes(evidence).stored;
  return stored != nullptr ? DentrySource{stored->address}
                           : DentrySource{std::nullopt, evidence.journal_primary->encoded_dentry};
}

std::vector<DentrySource> list_overruled_copies(const evidence::StoredPrimary& stored,
                                                const InodeEvidence& evidence) {
  std::vector<DentrySource> copies;
  if ((stored.summary.flags & InodeSummary::kVersionAboveFnode) == 0) return copies;
  const auto is_overruled = [&](const InodeSummary& copy) {
    return copy.version > 0 && copy.version <= stored.summary.version;
  };
  for (const evidence::StoredPrimary& other : evidence.stored_primaries) {
    if (&other != &stored && is_overruled(other.summary)) copies.push_back({other.address});
  }
  if (evidence.journal_primary && is_overruled(evidence.journal_primary->summary))
    copies.push_back({std::nullopt, evidence.journal_primary->encoded_dentry});
  return copies;
}

// change_attr counts the changes of one inode, so it orders two copies independently of their versions. With
// an equal count and ctime, no client has renamed or unlinked the inode in between. The MDS moves a stray
// without counting.
void correct_damaged_version(const cephfs::Inode& inode, const cephfs::Inode& copy,
                             evidence::StoredPrimary& stored, InodeEvidence& evidence) {
  if (copy.btime != inode.btime || copy.change_attr < inode.change_attr) return;
  if (copy.change_attr > inode.change_attr) {
    stored.summary.version = std::min(stored.summary.version, copy.version - 1);
  } else if (copy.ctime == inode.ctime && evidence.stored_primaries.size() == 1 &&
             absl::c_none_of(evidence.claims,
                             [](const Claim& claim) { return cephfs::is_stray_directory(claim.parent); })) {
    stored.summary.version = std::min(stored.summary.version, copy.version);
  }
  for (Claim& claim : evidence.claims) {
    if (claim.source == Source::kDentry && claim.parent == stored.address.parent &&
        claim.name == stored.address.name)
      claim.version = stored.summary.version;
  }
}

std::optional<DentrySource> find_old_inode_source(const InodeEvidence& evidence, const Settings& settings) {
  if (!evidence.journal_primary || evidence.reuse || settings.incomplete_journal_ranks.empty() ||
      choose_attributes(evidence).stored != nullptr) {
    return std::nullopt;
  }
  std::optional<DentrySource> source;
  SnapId last_id = evidence::get_last_old_inode_id(evidence.journal_primary->summary);
  const auto has_later_old_inode = [&](const InodeSummary& summary) {
    if (evidence::get_last_old_inode_id(summary) <= last_id) return false;
    last_id = evidence::get_last_old_inode_id(summary);
    return true;
  };
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries) {
    if (has_later_old_inode(stored.summary)) source = {stored.address};
  }
  if (const auto& older = evidence.older_journal_primary; older && has_later_old_inode(older->summary))
    source = {std::nullopt, older->encoded_dentry};
  return source;
}

void adopt_old_inodes(const cephfs::Dentry& source, InodeEvidence& evidence) {
  evidence::JournalPrimary& newest = *evidence.journal_primary;
  cephfs::Dentry dentry = cephfs::decode_dentry(newest.encoded_dentry);
  dentry.store.old_inodes = source.store.old_inodes;
  dentry.store.oldest_snap = std::min(dentry.store.oldest_snap, source.store.oldest_snap);
  newest.summary.versions = evidence::summarize_inode(dentry).versions;
  newest.encoded_dentry = cephfs::encode_dentry(dentry);
}

}  // namespace nsrebuild::rules

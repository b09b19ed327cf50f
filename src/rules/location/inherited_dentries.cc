#include "rules/location/inherited_dentries.h"

#include <sys/stat.h>

#include <utility>

#include "rules/attributes.h"
#include "rules/dentry_builder.h"

namespace nsrebuild::rules {
namespace {

bool is_outdated(const evidence::InheritedDentry& inherited, const AttributeChoice& newest) {
  if (newest.summary == nullptr) return false;
  // An MDS that removes a name also journals a newer version of its inode.
  if (inherited.kind == evidence::InheritedDentry::kLinkedByMount) return newest.stored == nullptr;
  return inherited.source_version > 0 && newest.summary->version >= inherited.source_version;
}

// A later job has stored the orphan as a stray. Only the orphan's claim outranks a journal's null dentry
// there.
void renew_stored_orphan(evidence::InheritedDentry& inherited, const AttributeChoice& newest) {
  if (inherited.kind != evidence::InheritedDentry::kUnlinkedByMount || newest.stored == nullptr ||
      newest.stored->address.parent != inherited.parent || !is_outdated(inherited, newest))
    return;
  inherited.version = newest.summary->version;
  inherited.source_version = 0;
}

// Each job has its own directories in lost+found, and only the latest one may have begun the move.
void remove_superseded_moves(std::vector<evidence::InheritedDentry>& records) {
  const auto is_primary_move = [](const evidence::InheritedDentry& record) {
    return record.kind == evidence::InheritedDentry::kMoved &&
           cephfs::decode_dentry(record.encoded_dentry).is_primary();
  };
  std::pair<uint64_t, uint64_t> latest;  // The version and the job number.
  bool proves_existence = false;
  for (const evidence::InheritedDentry& record : records) {
    if (!is_primary_move(record)) continue;
    latest = std::max(latest, {record.version, record.job_number});
    proves_existence |= record.proves_existence;
  }
  std::erase_if(records, [&](const evidence::InheritedDentry& record) {
    return is_primary_move(record) && std::pair(record.version, record.job_number) < latest;
  });
  for (evidence::InheritedDentry& record : records)
    record.proves_existence |= proves_existence && is_primary_move(record);
}

// Keeps the first ownership that it replaces, since a second one would be root's.
void revoke_ownership(std::string& encoded_dentry, InodeEvidence& evidence) {
  const cephfs::Inode inode = cephfs::decode_dentry(encoded_dentry).store.inode;
  if (!evidence.former_ownership) evidence.former_ownership = {inode.uid, inode.gid, inode.mode & ALLPERMS};
  restrict_to_root(encoded_dentry);
}

// The mount has removed the primary dentry, so a stored one is not older than the orphan. Every other claim
// is, and so are the owner and mode in a journal or a move log.
void adopt_corrupt_orphan(const evidence::InheritedDentry& orphan, InodeEvidence& evidence) {
  if (choose_attributes(evidence).stored != nullptr || evidence.claims.empty()) return;
  const uint64_t next_version = std::ranges::max(evidence.claims, {}, &Claim::version).version + 1;
  evidence.claims.push_back(
      {orphan.parent, orphan.name, next_version, Source::kJournal, evidence::kEarlierJobRank});
  if (!evidence.journal_primary) return;
  evidence::JournalPrimary& primary = *evidence.journal_primary;
  revoke_ownership(primary.encoded_dentry, evidence);
  const uint64_t version = primary.summary.version;
  primary.summary = evidence::summarize_inode(cephfs::decode_dentry(primary.encoded_dentry));
  primary.summary.version = version;
  primary.summary.flags |= InodeSummary::kLostOwnership;
}

// A repair gives no group or other permissions, so a client has set those of any other copy.
void mark_substitute_attributes(InodeEvidence& evidence) {
  const auto mark_summary = [](InodeSummary& summary) {
    if (summary.directory && (summary.directory->ownership.permissions & (S_IRWXG | S_IRWXO)) == 0)
      summary.flags |= InodeSummary::kSubstituteAttributes;
  };
  for (evidence::StoredPrimary& stored : evidence.stored_primaries) mark_summary(stored.summary);
  if (evidence.journal_primary) mark_summary(evidence.journal_primary->summary);
}

}  // namespace

void restrict_to_root(std::string& encoded_dentry) {
  cephfs::Dentry dentry = cephfs::decode_dentry(encoded_dentry);
  apply_ownership({0, 0, dentry.store.inode.is_directory() ? 0700U : 0600U}, dentry.store.inode);
  encoded_dentry = cephfs::encode_dentry(dentry);
}

void adopt_inherited_dentries(InodeEvidence& evidence) {
  if (evidence.inherited_dentries.empty()) return;
  std::vector<evidence::InheritedDentry> records = std::exchange(evidence.inherited_dentries, {});
  const auto extract_kind = [&](evidence::InheritedDentry::Kind kind) {
    return std::erase_if(records, [&](const auto& record) { return record.kind == kind; }) > 0;
  };
  const bool has_lost_attributes = extract_kind(evidence::InheritedDentry::kLostAttributes);
  if (extract_kind(evidence::InheritedDentry::kCancelledPurge)) {
    evidence.is_deleted = false;
    evidence.has_cancelled_purge = true;
  }
  for (const evidence::InheritedDentry& record : records)
    evidence.is_unlinked_by_mount |= record.kind == evidence::InheritedDentry::kUnlinkedByMount;
  std::optional<evidence::InheritedDentry> corrupt_orphan;
  std::erase_if(records, [&](const evidence::InheritedDentry& record) {
    if (record.encoded_dentry.empty()) corrupt_orphan = record;
    return record.encoded_dentry.empty();
  });
  const AttributeChoice newest = choose_attributes(evidence);
  for (evidence::InheritedDentry& record : records) renew_stored_orphan(record, newest);
  std::erase_if(records,
                [&](const evidence::InheritedDentry& record) { return is_outdated(record, newest); });
  if (records.size() > 1) remove_superseded_moves(records);

  for (evidence::InheritedDentry& record : records) {
    if (record.has_lost_ownership) revoke_ownership(record.encoded_dentry, evidence);
    const cephfs::Dentry dentry = cephfs::decode_dentry(record.encoded_dentry);
    if (!dentry.is_primary()) {
      evidence.add_record(evidence::JournalRemote{.parent = record.parent,
                                                  .name = std::move(record.name),
                                                  .version = record.version,
                                                  .file_type = dentry.remote_type,
                                                  .rank = evidence::kEarlierJobRank,
                                                  .encoded_dentry = std::move(record.encoded_dentry)});
      continue;
    }
    // A clean record does not bring back an inode whose objects and links a client has deleted since.
    evidence::JournalPrimary primary{.parent = record.parent,
                                     .name = std::move(record.name),
                                     .summary = evidence::summarize_inode(dentry),
                                     .is_dirty = record.proves_existence ||
                                                 !evidence.stored_remotes.empty() ||
                                                 !evidence.journal_remotes.empty(),
                                     .rank = evidence::kEarlierJobRank,
                                     .encoded_dentry = std::move(record.encoded_dentry)};
    evidence.has_unfinished_move |= record.proves_existence;
    primary.summary.version = record.version;
    if (record.has_lost_ownership) primary.summary.flags |= InodeSummary::kLostOwnership;
    evidence.add_record(std::move(primary));
  }
  if (corrupt_orphan) adopt_corrupt_orphan(*corrupt_orphan, evidence);
  if (has_lost_attributes) mark_substitute_attributes(evidence);
}

}  // namespace nsrebuild::rules

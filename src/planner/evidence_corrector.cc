#include "planner/evidence_corrector.h"

#include <functional>

#include "evidence/plausibility.h"
#include "planner/claim_origins.h"
#include "planner/renumbering.h"
#include "rules/attributes.h"
#include "rules/location/backtrace_checks.h"
#include "rules/location/inherited_dentries.h"
#include "rules/location/reused_numbers.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::planner {

using evidence::InodeEvidence;

void EvidenceCorrector::correct_evidence(InodeEvidence& evidence) {
  correct_damaged_versions(evidence);
  inherit_stored_time_warp_ctime(evidence);
  evidence.discard_earlier_deletion();
  rules::adopt_inherited_dentries(evidence);
  rules::collect_snapshot_inode_versions(evidence, settings_,
                                         std::bind_front(&EvidenceCorrector::read_stored_inodes, this));
  rules::discard_untrusted_backtraces(
      evidence, settings_, [&] { return read_newest_inode(evidence).old_pools; },
      [this](const evidence::OwnBacktrace& backtrace) { return link_finder_.is_superseded(backtrace); },
      [this](const evidence::Claim& link) { return link_finder_.is_vacated(link); });
  for (const rules::DisplacedInode& displaced : rules::split_reused_number(evidence, settings_)) {
    emitter_.emit_record(kDisplacedInodesDataset, evidence.inode, displaced);
    context_.raise_maximum(kDisplacedInodeMaximum, displaced.index + 1);
  }
  rules::discard_untrusted_ancestor_claims(
      evidence, settings_,
      std::bind_front(&EvidenceCorrector::is_trusted_ancestor_claim, this, evidence.inode));
  mark_implausible_backtraces(evidence);
  if (const std::optional<rules::DentrySource> source = rules::find_old_inode_source(evidence, settings_))
    rules::adopt_old_inodes(read_source(evidence, *source), evidence);
}

cephfs::Inode EvidenceCorrector::read_newest_inode(const InodeEvidence& evidence) const {
  return read_source(evidence, rules::get_attribute_source(evidence)).store.inode;
}

cephfs::Dentry EvidenceCorrector::read_source(const InodeEvidence& evidence,
                                              const rules::DentrySource& source) const {
  return read_dentry_source(context_.get_store(), settings_.metadata_pool, evidence.inode, source);
}

// A rules::StoredInodeReader. The fragtree of `parent` is not known yet, so each frag that can hold the name
// is read.
std::vector<cephfs::Inode> EvidenceCorrector::read_stored_inodes(InodeNumber parent, std::string_view name,
                                                                 cephfs::SnapId last) const {
  const uint32_t hash = cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, name);
  const cephfs::Frag leaf{cephfs::kFragHashBits << cephfs::kFragHashBits | (hash & cephfs::kFragHashMask)};
  const std::string key = cephfs::format_dentry_key(name, last);
  std::vector<store::ReadRequest> requests;
  for (uint32_t bits = 0; bits <= cephfs::kFragHashBits; ++bits) {
    requests.push_back(
        {.object = get_dirfrag_object(settings_.metadata_pool, {parent, leaf.get_ancestor(bits)}),
         .omap_keys = {key}});
  }
  std::vector<cephfs::Inode> inodes;
  for (const store::ReadResult& result : context_.get_store().read_batch(requests)) {
    const std::string* value = find_omap_value(result, key);
    if (cephfs::Dentry dentry;
        value != nullptr && evidence::try_decode_dentry(*value, last, dentry) && dentry.is_primary())
      inodes.push_back(std::move(dentry.store.inode));
  }
  return inodes;
}

void EvidenceCorrector::correct_damaged_versions(InodeEvidence& evidence) const {
  for (evidence::StoredPrimary& stored : evidence.stored_primaries) {
    for (const rules::DentrySource& copy : rules::list_overruled_copies(stored, evidence)) {
      rules::correct_damaged_version(read_source(evidence, {stored.address}).store.inode,
                                     read_source(evidence, copy).store.inode, stored, evidence);
    }
  }
}

void EvidenceCorrector::inherit_stored_time_warp_ctime(InodeEvidence& evidence) const {
  std::optional<evidence::JournalPrimary>& newest = evidence.journal_primary;
  if (!newest || !evidence::has_explicit_mtime(newest->summary)) return;
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries)
    evidence::inherit_time_warp_ctime(read_source(evidence, {stored.address}).store.inode, stored.summary,
                                      *newest);
}

bool EvidenceCorrector::is_trusted_ancestor_claim(InodeNumber inode, const evidence::Claim& claim,
                                                  const evidence::InodeSummary* summary) const {
  OriginReader origins(settings_);
  origins.request_origins(inode, claim);
  origins.read_origins(context_.get_store());
  return (!settings_.incomplete_journal_ranks.empty() ||
          rules::is_trusted_link(origins.list_origins(inode, claim), summary, -1, settings_)) &&
         !rules::has_damaged_number(inode, claim, origins.list_backtraces(inode, claim),
                                    std::bind_front(&EvidenceCorrector::read_stored_inodes, this));
}

// The claims of such a backtrace stay.
void EvidenceCorrector::mark_implausible_backtraces(InodeEvidence& evidence) const {
  const auto read_xattrs = [&](int64_t pool, InodeNumber owner) {
    return context_.get_store().read_object(
        {.object = {pool, "", cephfs::format_object_name(owner, 0)}, .xattrs = true});
  };
  const auto read_own_version = [&](InodeNumber directory) -> std::optional<uint64_t> {
    const store::ReadResult dirfrag = read_xattrs(settings_.metadata_pool, directory);
    const rules::BacktraceLinks links = decode_links(dirfrag, directory);
    return links.empty() ? std::nullopt : std::optional(links.front().version);
  };
  for (evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    if (!backtrace.has_high_ancestor_version) continue;
    const store::ReadResult object = read_xattrs(backtrace.object_pool, evidence.inode);
    backtrace.is_corrupt |=
        rules::has_implausible_ancestor_version(decode_links(object, evidence.inode), read_own_version);
  }
}

}  // namespace nsrebuild::planner

#include "planner/evidence_corrector.h"

#include <functional>
#include <map>

#include "evidence/plausibility.h"
#include "planner/claim_origins.h"
#include "planner/renumbering.h"
#include "rules/attributes.h"
#include "rules/fragments.h"
#include "rules/location/backtrace_checks.h"
#include "rules/location/committed_versions.h"
#include "rules/location/inherited_dentries.h"
#include "rules/location/reused_numbers.h"
#include "rules/snapshots/snapshot_resolution.h"
#include "store/omap_paging.h"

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
  mark_completed_dirfrags(evidence);
  count_removed_links(evidence);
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

// An MDS can store an fnode that counts entries which it has only journaled: see committed_versions.h. Their
// changes follow that of every stored entry. Any other absent key is lost, whatever the journals have.
void EvidenceCorrector::mark_completed_dirfrags(InodeEvidence& evidence) const {
  if (!settings_.incomplete_journal_ranks.empty() || evidence.journal_versions.empty()) return;
  const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
  if (summary == nullptr || !summary->directory) return;
  for (evidence::FragmentSummary& fragment : evidence.fragments) {
    if (!fragment.fnode || fragment.key_count == 0 || !rules::lacks_counted_entries(fragment)) continue;
    rules::DirectoryState directory{.fragments = {fragment}};
    rules::find_committed_versions(evidence, settings_, directory);
    const uint64_t stored_version =
        std::max(rules::get_committed_version(directory, fragment), fragment.max_entry_version);
    if (stored_version >= fragment.fnode->version) continue;
    const auto journaled_names =
        link_finder_.list_journaled_names(evidence.inode, stored_version + 1, fragment.fnode->version);
    uint64_t entry_count = absl::c_count_if(journaled_names, [&](const auto& entry) {
      return entry.second &&
             fragment.frag.contains(cephfs::hash_dentry_name(summary->directory->dir_hash, entry.first));
    });
    store::for_each_omap_entry(
        context_.get_store(), get_dirfrag_object(settings_.metadata_pool, {evidence.inode, fragment.frag}),
        "", [&](std::string& omap_key, std::string&) {
          const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
          entry_count += key && key->is_head() && !journaled_names.contains(std::string(key->name)) ? 1 : 0;
        });
    const cephfs::FragStat& counted = fragment.fnode->fragstat;
    fragment.is_completed_by_journals = entry_count == static_cast<uint64_t>(counted.file_count) +
                                                           static_cast<uint64_t>(counted.subdirectory_count);
  }
}

void EvidenceCorrector::count_removed_links(InodeEvidence& evidence) const {
  if (evidence.clean_remotes.empty()) return;
  std::map<std::pair<InodeNumber, std::string>, uint64_t> versions;
  const auto add_link = [&](InodeNumber parent, const std::string& name, uint64_t version) {
    uint64_t& newest = versions[{parent, name}];
    newest = std::max(newest, version);
  };
  for (const evidence::StoredRemote& link : evidence.stored_remotes)
    add_link(link.address.parent, link.address.name, link.fnode_version);
  for (const auto* links : {&evidence.journal_remotes, &evidence.clean_remotes}) {
    for (const evidence::JournalRemote& link : *links) add_link(link.parent, link.name, link.version);
  }
  const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
  if (summary == nullptr || std::ssize(versions) < summary->link_count) return;
  evidence.removed_link_count = absl::c_count_if(versions, [&](const auto& entry) {
    return link_finder_.is_removed_by_journal({entry.first.first, entry.first.second, entry.second});
  });
}

}  // namespace nsrebuild::planner

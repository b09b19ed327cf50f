#include "rules/location/backtrace_checks.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"
#include "rules/attributes.h"
#include "rules/fragments.h"
#include "rules/location/untrusted_backtraces.h"

namespace nsrebuild::rules {

bool may_lack_claimed_entries(const Resolution& directory) {
  if (!directory.is_directory() || !directory.summary || directory.snapshots.has_lost_entries ||
      may_have_lost_entries(directory))
    return true;
  // After the loss of its metadata pool, a filesystem may have got a new, empty root.
  return directory.inode == cephfs::kRootInode &&
         absl::c_all_of(directory.directory.fragments,
                        [](const evidence::FragmentSummary& fragment) { return fragment.key_count == 0; });
}

bool has_implausible_ancestor_version(const BacktraceLinks& links, OwnVersionReader read_own_version) {
  for (size_t index = 1; index < links.size(); ++index) {
    if (links[index].version <= evidence::kMaxVersionLead) continue;
    const std::optional<uint64_t> own_version = read_own_version(links[index - 1].parent);
    if (!own_version || links[index].version > *own_version + evidence::kMaxVersionLead) return true;
  }
  return false;
}

bool has_damaged_number(InodeNumber inode, const Claim& claim, std::span<const BacktraceLinks> backtraces,
                        StoredInodeReader read_inodes) {
  for (const cephfs::Inode& directory : read_inodes(claim.parent, claim.name, cephfs::kHeadSnapId)) {
    if (directory.number == inode) continue;
    for (const BacktraceLinks& links : backtraces) {
      InodeNumber child = claim.source_object;
      for (const cephfs::BackpointerView& link : links) {
        // A rename sets backtrace_version.
        const auto was_linked = [&](const cephfs::Inode& stored) {
          return stored.number == child && stored.backtrace_version <= link.version &&
                 link.version <= stored.version;
        };
        if (link.parent == inode &&
            absl::c_any_of(read_inodes(directory.number, link.name, cephfs::kHeadSnapId), was_linked))
          return true;
        child = link.parent;
      }
    }
  }
  return false;
}

void discard_untrusted_ancestor_claims(
    InodeEvidence& evidence, const Settings& settings,
    absl::FunctionRef<bool(const Claim&, const InodeSummary*)> is_trusted) {
  const InodeSummary* summary = choose_attributes(evidence).summary;
  // A file has no descendants, so such a claim is from a damaged backtrace or is about an earlier inode.
  if (summary != nullptr && !summary->directory) {
    std::erase_if(evidence.claims,
                  [](const Claim& claim) { return claim.source == evidence::Source::kDescendantBacktrace; });
  }
  std::vector<Claim> untrusted;
  for (const Claim& claim : evidence.claims) {
    if (overrules_mds_records(evidence, claim, settings) && !is_trusted(claim, summary))
      untrusted.push_back(claim);
  }
  evidence.has_ignored_claims = !untrusted.empty();
  std::erase_if(evidence.claims, [&](const Claim& claim) { return absl::c_linear_search(untrusted, claim); });
}

void collect_snapshot_inode_versions(InodeEvidence& evidence, const Settings& settings,
                                     StoredInodeReader read_inodes) {
  const InodeSummary* summary = choose_attributes(evidence).summary;
  if (summary == nullptr || summary->directory || settings.incomplete_journal_ranks.empty()) return;
  for (const evidence::SnapshotReference& reference : evidence.snapshot_references) {
    if (reference.remote_type != 0 ||
        absl::c_none_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
          return backtrace.version > summary->version && backtrace.parent == reference.parent &&
                 backtrace.name == reference.name;
        }))
      continue;
    for (const cephfs::Inode& inode : read_inodes(reference.parent, reference.name, reference.range.last))
      evidence.snapshot_inode_versions.emplace_back(reference.parent, inode.version);
  }
}

}  // namespace nsrebuild::rules

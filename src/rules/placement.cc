#include "rules/placement.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "rules/resolve.h"

namespace nsrebuild::rules {
namespace {

using Location = std::pair<InodeNumber, std::string_view>;

// What a finding requires to be rewritten.
enum class Scope { kNothing, kStatistics, kFragments, kBacktrace, kVersion, kDentry };

Scope get_scope(Finding finding, bool is_directory) {
  switch (finding) {
    case Finding::kDataUnreferenced:
    case Finding::kDataMissing:
    case Finding::kDataUncertain:
    case Finding::kMtimeUncertain:
    case Finding::kDescendantOverride:
    case Finding::kLocationUncertain:
      return Scope::kNothing;
    case Finding::kStatistics:
      return is_directory ? Scope::kStatistics : Scope::kVersion;
    case Finding::kFragmentMissing:
    case Finding::kFnodeCorrupt:
    case Finding::kFragTreeChanged:
    case Finding::kFragmentLeftover:
    case Finding::kDentryCorrupt:
      return Scope::kFragments;
    case Finding::kBacktraceMissing:
    case Finding::kBacktraceCorrupt:
    case Finding::kBacktraceStale:
      return is_directory ? Scope::kBacktrace : Scope::kDentry;
    case Finding::kVersionBehind:
      return Scope::kVersion;
    default:
      return Scope::kDentry;
  }
}

class InodePlacer {
 public:
  InodePlacer(const Resolution& resolution, std::span<const LinkDecision> decisions)
      : resolution_(resolution) {
    for (const LinkDecision& decision : decisions) {
      if (decision.kind == LinkDecision::kRequired) {
        is_required_ = true;
      } else if (decision.kind == LinkDecision::kNoted || decision.kind == LinkDecision::kRootOnly) {
        is_root_only_ |= decision.kind == LinkDecision::kRootOnly;
        notes_.push_back(decision.note);
      } else if (decision.kind == LinkDecision::kPurged) {
        purge_decision_ = &decision;
      } else if (decision.kind == LinkDecision::kMisplaced) {
        misplaced_.emplace(decision.parent, decision.name);
      } else if (decision.is_remote) {
        remote_decisions_[{decision.parent, decision.name}] = &decision;
      } else if (decision.kind != LinkDecision::kOrphaned ||
                 (decision.reason != Finding::kDeleted &&
                  (resolution.has_objects || decision.note.finding == Finding::kPossiblyDeleted))) {
        primary_decision_ = &decision;
      }
    }
  }

  Placement build_placement(bool propagates_statistics) {
    for (const RemoteLink& link : resolution_.remote_links) {
      if (!remote_decisions_.contains(get_location(link.claim))) remotes_.push_back(&link);
    }
    placement_.exists = decide_existence();
    if (placement_.exists) {
      choose_location();
      add_location_findings();
      add_backtrace_findings();
      plan_primary_link(propagates_statistics && resolution_.has_pending_statistics);
      plan_remote_links();
    } else {
      report_unrecorded_removal();
    }
    plan_removals();
    return std::move(placement_);
  }

 private:
  static Location get_location(const Claim& claim) { return {claim.parent, claim.name}; }

  bool is_superseded() const {
    return primary_decision_ != nullptr && primary_decision_->kind == LinkDecision::kSuperseded;
  }

  bool decide_existence() const {
    switch (resolution_.presence) {
      case Presence::kExists:
        return true;
      case Presence::kJournalOnly:
        return is_required_ || !remotes_.empty() || !resolution_.stored_links.empty() ||
               (!is_superseded() && resolution_.lost_reason != Finding::kDeleted);
      default:
        return is_required_;
    }
  }

  FindingGroup make_group(InodeNumber parent, std::string_view name, const LinkDecision* decision) const {
    FindingGroup group{parent, std::string(name)};
    group.record = {.inode = resolution_.inode,
                    .file_type = resolution_.file_type,
                    .size = resolution_.file.size,
                    .claims = resolution_.claims,
                    .winner = resolution_.location,
                    .rule = resolution_.rule};
    if (resolution_.summary) group.record.readers.uid = resolution_.summary->uid;
    if (decision != nullptr) {
      group.record.winner = decision->winner;
      group.record.other_inode = decision->winner_inode;
      group.record.rule = decision->rule;
    }
    return group;
  }

  // These help a user to recognize a file in lost+found.
  void add_file_hints(AuditRecord& record) const {
    const cephfs::FileLayout layout = evidence::expand_layout(resolution_.file.layout);
    record.data_location = {layout.pool, layout.pool_namespace};
    record.change_seconds = std::max(resolution_.summary ? resolution_.summary->ctime_ceiling : 0,
                                     evidence::make_time(resolution_.file.mtime_ns).seconds);
  }

  void add_note(Finding finding, std::string detail = {}) { notes_.push_back({finding, std::move(detail)}); }

  // For a stray without a surviving hard link. Attributes from before it became a stray also count the
  // removed name.
  Finding classify_stray() const {
    const std::optional<InodeSummary>& summary = resolution_.summary;
    if (resolution_.is_directory() || resolution_.is_unlinked_everywhere) return Finding::kDeleted;
    if (!summary) return resolution_.location ? Finding::kUnlinked : Finding::kDeleted;
    const bool counts_removed_name = absl::c_any_of(resolution_.claims, [&](const Claim& claim) {
      return claim.version == summary->version && !cephfs::is_stray_directory(claim.parent);
    });
    return summary->link_count > (counts_removed_name ? 1 : 0) ? Finding::kLinksLost : Finding::kDeleted;
  }

  void unlink_purged_file() {
    for (const RemoteLink* link : std::exchange(remotes_, {}))
      remote_decisions_[get_location(link->claim)] = purge_decision_;
    placement_.lost_reason = purge_decision_->reason;
    std::erase_if(notes_, [](const FindingNote& note) { return note.finding == Finding::kPossiblyDeleted; });
    notes_.push_back(purge_decision_->note);
  }

  void choose_location() {
    absl::c_copy(resolution_.findings, std::back_inserter(notes_));
    if (purge_decision_ != nullptr) return unlink_purged_file();
    std::optional<Finding>& lost_reason = placement_.lost_reason = resolution_.lost_reason;
    // The MDS checks a key's path, and finds the snap realm, through the primary dentry.
    if (!remotes_.empty() && (lost_reason || primary_decision_ != nullptr)) {
      if (!lost_reason && !is_superseded())
        add_link_finding(get_location(*resolution_.location), classify_link_removal(primary_decision_),
                         primary_decision_);
      promoted_ = remotes_.front();
      remotes_.erase(remotes_.begin());
      location_ = &promoted_->claim;
      lost_reason.reset();
      add_note(Finding::kLinkPromoted);
      return;
    }
    if (primary_decision_ != nullptr) lost_reason = primary_decision_->reason;
    if (lost_reason == Finding::kDeleted) lost_reason = classify_stray();
    if (lost_reason) {
      add_note(*lost_reason);
    } else {
      location_ = &*resolution_.location;
    }
  }

  void add_location_findings() {
    const auto stored_count =
        absl::c_count_if(resolution_.stored_links, std::mem_fn(&StoredLink::is_primary));
    placement_.is_relocated = location_ == nullptr || count_stored_links(resolution_, *location_, true) == 0;
    if (stored_count > 1) add_note(Finding::kDuplicatePrimary, fmt::format("count {}", stored_count));
    if (location_ != nullptr && promoted_ == nullptr) {
      if (placement_.is_relocated)
        add_note(stored_count == 0 || is_retained_stray() ? Finding::kDentryRestored : Finding::kMoved);
      if (misplaced_.contains(get_location(*location_))) add_note(Finding::kDentryMisplaced);
    }
    // Through a losing dentry, the mount reaches the directory by a path that is not its repaired one.
    placement_.is_relocated |= stored_count > 1 && resolution_.is_directory();
    if (!resolution_.summary) {
      add_note(cephfs::is_private_directory(resolution_.inode) ? Finding::kDentryRestored
                                                               : Finding::kAttributesLost);
    } else if (resolution_.summary->link_count != get_link_count() &&
               placement_.lost_reason != Finding::kDeleted) {
      add_note(Finding::kLinkCount,
               fmt::format("nlink {} -> {}", resolution_.summary->link_count, get_link_count()));
    }
  }

  // To users such an inode is deleted, not moved.
  bool is_retained_stray() const {
    return location_ != nullptr && cephfs::is_stray_directory(location_->parent);
  }

  int32_t get_link_count() const {
    return static_cast<int32_t>(remotes_.size()) + (is_retained_stray() ? 0 : 1);
  }

  void add_backtrace_findings() {
    const BacktraceState& backtrace = resolution_.backtrace;
    // An mdsdir needs no backtrace, but a scrub reports a corrupt one.
    if (cephfs::is_mdsdir(resolution_.inode) && backtrace.status != BacktraceState::kCorrupt) return;
    PrimaryLink& link = placement_.link;
    const bool is_stale = location_ == nullptr || backtrace.has_stale_layout || backtrace.is_outdated ||
                          Location(backtrace.parent, backtrace.name) != get_location(*location_);
    for (const FindingNote& note : notes_) {
      if (!note.loss_marker.empty()) link.loss_marker = note.loss_marker;
    }
    link.writes_backtrace =
        is_stale || backtrace.status != BacktraceState::kReadable || !link.loss_marker.empty();
    if (resolution_.is_directory()) link.directory_layout = get_directory_layout(resolution_);
    link.writes_first_pool_backtrace = backtrace.lacks_first_pool_copy;
    if (backtrace.status == BacktraceState::kCorrupt) {
      add_note(Finding::kBacktraceCorrupt);
    } else if (backtrace.status == BacktraceState::kMissing || backtrace.lacks_first_pool_copy) {
      add_note(Finding::kBacktraceMissing);
    } else if (is_stale && location_ != nullptr) {
      add_note(Finding::kBacktraceStale);
    }
  }

  DentrySource find_replaced_link() const {
    if (promoted_ != nullptr) return promoted_->get_source();
    const auto found = absl::c_find_if(resolution_.stored_links, [&](const StoredLink& link) {
      return !link.is_primary && location_ != nullptr &&
             Location(link.address.parent, link.address.name) == get_location(*location_);
    });
    return found == resolution_.stored_links.end() ? DentrySource{} : DentrySource{found->address};
  }

  PutPrimary make_dentry(const std::string& name, bool is_repair) const {
    const std::optional<InodeSummary>& summary = resolution_.summary;
    const auto source_claim = absl::c_find_if(resolution_.claims, [&](const Claim& claim) {
      return summary && claim.version == summary->version && claim.source <= Source::kDentry &&
             claim.name == name;
    });
    PutPrimary dentry{
        .name = name,
        .inode = resolution_.inode,
        .file_type = resolution_.file_type,
        .is_repair = is_repair,
        .source = resolution_.source,
        // An earlier unlink of a promoted link's name must not cancel it in a later job.
        .version = std::max(resolution_.max_version, promoted_ != nullptr ? promoted_->claim.version : 0) + 1,
        .link_count = get_link_count(),
        .is_renamed = source_claim == resolution_.claims.end() || location_ == nullptr};
    dentry.replaced_link = find_replaced_link();
    if (resolution_.is_directory()) {
      dentry.usage =
          summary ? evidence::get_summary_usage(*summary) : evidence::Usage{.entry_directories = 1};
      dentry.dir_hash = resolution_.directory.dir_hash;
      dentry.directory_layout = resolution_.directory.layout;
      dentry.restored_snapshots = resolution_.directory.restored_snapshots;
    } else {
      FileState& file = dentry.file.emplace(resolution_.file);
      file.is_root_only |= is_root_only_;
      dentry.usage = {
          .entry_files = 1,
          .bytes = static_cast<int64_t>(file.size),
          .files = 1,
          .ctime_ceiling = std::max(summary ? summary->ctime_ceiling : 0,
                                    evidence::round_up_seconds(evidence::make_time(file.mtime_ns)))};
    }
    return dentry;
  }

  void plan_primary_link(bool propagates_statistics) {
    const bool is_directory = resolution_.is_directory();
    Scope max_scope =
        !propagates_statistics ? Scope::kNothing : get_scope(Finding::kStatistics, is_directory);
    for (const FindingNote& note : notes_) {
      // After an earlier recovery has cleared truncate_pending, only the journal event is missing.
      if (note.finding == Finding::kTruncateInterrupted &&
          (resolution_.summary->flags & InodeSummary::kTruncatePending) == 0) {
        continue;
      }
      if (note.finding == Finding::kAttributesLost && resolution_.summary) continue;
      const bool is_statistics =
          note.finding == Finding::kJournalUpdate && resolution_.has_journaled_statistics;
      const Scope scope = is_statistics ? Scope::kVersion : get_scope(note.finding, is_directory);
      max_scope = std::max(max_scope, scope);
      placement_.repairs_objects |= scope == Scope::kFragments || scope == Scope::kBacktrace;
    }
    if (!placement_.link.loss_marker.empty()) max_scope = Scope::kDentry;
    placement_.updates_statistics = is_directory ? max_scope != Scope::kNothing : placement_.repairs_objects;

    const Claim* shown = location_ != nullptr ? location_ : find_last_known_location(resolution_);
    const std::string name = shown != nullptr ? shown->name : std::string();
    if (location_ != nullptr) placement_.parent = location_->parent;
    if (max_scope >= Scope::kVersion) placement_.link.dentry = make_dentry(name, max_scope == Scope::kDentry);
    if (notes_.empty()) return;
    if (placement_.lost_reason == Finding::kCycle) {
      // The cut link leads only to the directory itself. An older claim tells users where it was.
      const auto older = absl::c_find_if(resolution_.claims,
                                         [&](const Claim& claim) { return claim.parent != shown->parent; });
      if (older != resolution_.claims.end()) shown = &*older;
    }
    FindingGroup& group = placement_.link.findings =
        shown != nullptr ? make_group(shown->parent, shown->name, primary_decision_)
                         : make_group(0, "", primary_decision_);
    group.keeps_attributes = resolution_.summary.has_value();
    if (absl::c_any_of(notes_, [](const FindingNote& note) {
          return audit::get_finding_info(note.finding).severity != audit::Severity::kRepaired;
        })) {
      for (const RemoteLink* link :
           std::span(remotes_).first(std::min(remotes_.size(), AuditRecord::kMaxLinkPathCount)))
        group.remote_links.emplace_back(get_location(link->claim));
    }
    group.is_journal_only = !resolution_.has_objects && resolution_.stored_links.empty();
    group.has_pending_backtrace = resolution_.backtrace.is_pending;
    if (placement_.lost_reason && resolution_.file_type == DT_REG) add_file_hints(group.record);
    // The MDS stores a new directory only when it trims the journal, which has all of its entries.
    for (FindingNote& note : notes_) {
      if ((note.finding == Finding::kFragmentMissing ||
           (note.finding == Finding::kFnodeCorrupt && resolution_.snapshots.is_unstored)) &&
          !resolution_.snapshots.has_lost_entries)
        note = {Finding::kJournalUpdate, "its dirfrag was not stored yet"};
    }
    absl::c_stable_sort(notes_,
                        [](const auto& left, const auto& right) { return left.finding < right.finding; });
    absl::c_unique_copy(notes_, std::back_inserter(group.notes),
                        [](const auto& left, const auto& right) { return left.finding == right.finding; });
  }

  void add_link_finding(const Location& location, Finding finding, const LinkDecision* decision) {
    FindingGroup& group =
        placement_.link_findings.emplace_back(make_group(location.first, location.second, decision));
    group.notes.push_back(
        {finding, decision != nullptr ? std::string(audit::get_finding_info(decision->reason).code) : ""});
  }

  void plan_remote_links() {
    for (const RemoteLink* link : remotes_) {
      const Location location = get_location(link->claim);
      const size_t stored_count = count_stored_links(resolution_, link->claim, false);
      const bool has_valid_first = link->first < evidence::kSnapIdLimit;
      if (stored_count == 1 && link->file_type == resolution_.file_type && has_valid_first &&
          !link->changes_first && !misplaced_.contains(location)) {
        kept_remotes_.insert(location);
        continue;
      }
      rewritten_remotes_.insert(location);
      placement_.added_remotes.emplace_back(
          location.first, PutRemote{link->claim.name, resolution_.inode, resolution_.file_type,
                                    link->claim.version, link->get_source(), !has_valid_first});
      add_link_finding(location,
                       misplaced_.contains(location) ? Finding::kDentryMisplaced
                       : has_valid_first             ? Finding::kLinkRestored
                                                     : Finding::kFirstInvalid,
                       nullptr);
    }
  }

  // The removal of a hard link needs no review if a journal has a later dentry at its name, or shows that the
  // inode has no name left.
  Finding classify_link_removal(const LinkDecision* cause) const {
    const bool is_journaled =
        cause != nullptr ? cause->winner && (cause->reason == Finding::kUnlinked || cause->is_replaced)
                         : resolution_.is_unlinked_everywhere && resolution_.location &&
                               resolution_.location->source == Source::kJournal;
    return is_journaled ? Finding::kDentryRemoved : Finding::kLinkRemoved;
  }

  // The absent objects of a file that had some show its purge. Any other inode may only have been renamed.
  void report_unrecorded_removal() {
    if (!is_superseded() || primary_decision_->note.finding != Finding::kLinkRemoved ||
        resolution_.presence != Presence::kJournalOnly)
      return;
    if (resolution_.file_type == DT_REG && resolution_.file.size > 0 && !resolution_.backtrace.is_pending &&
        (resolution_.summary->flags & InodeSummary::kInlineData) == 0)
      return;
    placement_.link_findings
        .emplace_back(make_group(primary_decision_->parent, primary_decision_->name, nullptr))
        .notes = {primary_decision_->note};
  }

  void plan_removals() {
    for (const StoredLink& link : resolution_.stored_links) {
      const Location location(link.address.parent, link.address.name);
      if (link.is_primary ? placement_.exists && !placement_.link.dentry : kept_remotes_.contains(location))
        continue;
      placement_.removed_links.push_back(link);
      if (link.is_primary) {
        if (!placement_.exists || (is_retained_stray() && location != get_location(*location_)))
          add_link_finding(location, Finding::kDentryRemoved, nullptr);
      } else if (!rewritten_remotes_.contains(location) &&
                 (location_ == nullptr || location != get_location(*location_))) {
        const auto decision = remote_decisions_.find(location);
        const LinkDecision* cause = decision == remote_decisions_.end() ? nullptr : decision->second;
        add_link_finding(location, classify_link_removal(cause), cause);
      }
    }
    // A link that only a journal holds has no dentry to remove, but losing its name is a decision too.
    for (const RemoteLink& link : resolution_.remote_links) {
      if (count_stored_links(resolution_, link.claim, false) > 0) continue;
      const auto decision = remote_decisions_.find(get_location(link.claim));
      if (decision == remote_decisions_.end()) {
        if (!placement_.exists) add_link_finding(get_location(link.claim), Finding::kLinkRemoved, nullptr);
      } else if (decision->second->reason != Finding::kUnlinked) {
        add_link_finding(decision->first, classify_link_removal(decision->second), decision->second);
      }
    }
  }

  const Resolution& resolution_;
  bool is_required_ = false;
  bool is_root_only_ = false;
  const LinkDecision* primary_decision_ = nullptr;
  const LinkDecision* purge_decision_ = nullptr;
  std::map<Location, const LinkDecision*> remote_decisions_;
  std::set<Location> misplaced_;

  const Claim* location_ = nullptr;  // Null for lost+found.
  const RemoteLink* promoted_ = nullptr;
  std::vector<const RemoteLink*> remotes_;  // The surviving links other than `promoted_`.
  absl::btree_set<Location> kept_remotes_;
  std::set<Location> rewritten_remotes_;
  std::vector<FindingNote> notes_;
  Placement placement_;
};

}  // namespace

const Claim* find_last_known_location(const Resolution& resolution) {
  if (resolution.location && !cephfs::is_stray_directory(resolution.location->parent)) {
    return &*resolution.location;
  }
  const auto found = absl::c_find_if(
      resolution.claims, [](const Claim& claim) { return !cephfs::is_stray_directory(claim.parent); });
  return found == resolution.claims.end() ? nullptr : &*found;
}

Placement place_inode(const Resolution& resolution, std::span<const LinkDecision> decisions,
                      bool propagates_statistics) {
  return InodePlacer(resolution, decisions).build_placement(propagates_statistics);
}

}  // namespace nsrebuild::rules

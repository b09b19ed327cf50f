#include "plan/moves.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"

namespace nsrebuild::plan {
namespace {

// Every inode with a claim gets a higher version.
constexpr uint64_t kNewDirectoryVersion = 1;

bool has_lost_found_name(InodeNumber inode, const DentryPosition& position) {
  return position.omap_key.starts_with(fmt::format("{:x}.", inode));
}

bool is_primary_head(const DentryChange& change) { return change.identity.second.empty(); }

// `is_in_place`: the key had a dentry of the same identity.
bool may_be_move_target(const DentryChange& insertion, bool is_in_place, const DentryListing& listing) {
  if (!listing.has_other_source) return true;
  if (!is_primary_head(insertion)) return !is_in_place;
  if (listing.has_other_source(insertion.position.omap_key)) return true;
  return !is_in_place && (insertion.version == kNewDirectoryVersion ||
                          has_lost_found_name(insertion.identity.first, insertion.position));
}

bool needs_log_entry(const Move& move, bool is_plan_damaged) {
  if (move.planned_dentry.empty()) return false;
  if (!move.source) {
    if (is_lost_without_backtrace(move)) return true;
    return move.source_version == kNewDirectoryVersion &&
           cephfs::decode_dentry(move.planned_dentry).store.inode.is_directory();
  }
  // A large change to one object takes several writes, so only a change of one key is atomic.
  return is_plan_damaged || move.source->tie_fields() != move.target.tie_fields();
}

}  // namespace

bool is_lost_without_backtrace(const Move& move) {
  return move.lacks_backtrace &&
         has_lost_found_name(cephfs::decode_dentry(move.planned_dentry).store.inode.number, move.target);
}

uint64_t hash_identity(const DentryIdentity& identity) {
  return XXH3_64bits_withSeed(identity.second.data(), identity.second.size(), identity.first);
}

std::optional<DentryChange> identify_dentry(const DentryPosition& position, std::string_view value) {
  const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(position.omap_key);
  cephfs::Dentry dentry;
  if (!key || !evidence::try_decode_dentry(value, key->last, dentry)) return std::nullopt;
  if (!key->is_head() || !dentry.is_primary())
    return DentryChange{.identity = {position.directory, position.omap_key}, .position = position};
  const cephfs::Inode& inode = dentry.store.inode;
  return DentryChange{.identity = {inode.number, ""}, .position = position, .version = inode.version};
}

std::vector<DentryChange> list_dentry_changes(const ObjectChange& change, const DentryListing& listing) {
  std::vector<DentryChange> changes;
  const auto backtrace = change.xattrs.find(cephfs::kBacktraceXattr);
  if (backtrace != change.xattrs.end() && !backtrace->second.prior)
    changes.push_back({{change.inode, ""}, DentryChange::kNewBacktrace});
  for (const auto& [omap_key, value] : change.omap) {
    const DentryPosition position{change.inode, {static_cast<uint32_t>(change.index)}, omap_key};
    auto removal = value.prior ? identify_dentry(position, *value.prior) : std::nullopt;
    auto insertion = value.planned ? identify_dentry(position, *value.planned) : std::nullopt;
    const bool is_in_place = removal && insertion && removal->identity == insertion->identity;
    if (insertion && !may_be_move_target(*insertion, is_in_place, listing)) {
      if (is_in_place) continue;
      insertion.reset();
    }
    if (removal && listing.is_plan_damaged && is_primary_head(*removal))
      removal->encoded_dentry = *value.prior;
    if (removal) changes.push_back(std::move(*removal));
    if (!insertion) continue;
    insertion->kind = DentryChange::kInsertion;
    insertion->encoded_dentry = *value.planned;
    if (!is_primary_head(*insertion))
      insertion->prior_header = change.omap_header ? change.omap_header->prior.value_or("") : "";
    changes.push_back(std::move(*insertion));
  }
  return changes;
}

// Removals sort before the insertion. Of several removed copies of an inode, the newest is the source.
void MoveCollector::add_change(DentryChange change) {
  Move& move = moves_[change.identity];
  move.lacks_backtrace |= change.kind == DentryChange::kNewBacktrace;
  if (change.kind == DentryChange::kRemoval) {
    if (move.source && change.version == move.source_version) move.tied_sources.push_back(change.position);
    if (move.source && change.version <= move.source_version) return;
    move.tied_sources.clear();
    move.source = change.position;
    move.source_version = change.version;
  }
  if (change.encoded_dentry.empty()) return;
  if (!move.source) move.source_version = change.version;
  move.target = std::move(change.position);
  move.planned_dentry = std::move(change.encoded_dentry);
  move.prior_target_header = std::move(change.prior_header);
}

std::vector<IdentifiedMove> MoveCollector::take_moves(bool is_plan_damaged) {
  std::vector<IdentifiedMove> moves;
  for (auto& [identity, move] : std::exchange(moves_, {})) {
    if (needs_log_entry(move, is_plan_damaged)) moves.push_back({identity, std::move(move)});
  }
  return moves;
}

}  // namespace nsrebuild::plan

#include "planner/foreign_journals.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

using Sign = ForeignJournalCheck::Sign;

std::string get_sign_maximum(cephfs::Rank rank, Sign sign, int64_t pool) {
  return fmt::format("journal_origin/{}/{}/{}", rank, static_cast<int>(sign), pool);
}

// A file's layout cannot change once it has data. The backtrace in a copy of its pool names the original.
bool has_data_in_other_pool(const evidence::InodeEvidence& evidence, int64_t pool) {
  return absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
    return !backtrace.is_corrupt && !backtrace.inode_pool && backtrace.object_pool != pool &&
           absl::c_any_of(evidence.data_objects, [&](const evidence::DataObject& object) {
             return object.pool == backtrace.object_pool && object.stat && object.stat->size > 0;
           });
  });
}

// The event of a rename or a creation asks for a backtrace, and stays in the journal until it is stored.
bool has_unjournaled_rename(const evidence::InodeEvidence& evidence, const evidence::StoredPrimary& stored) {
  const evidence::JournalPrimary& journaled = *evidence.journal_primary;
  return !evidence.has_pending_backtrace && evidence.peer_renames.empty() &&
         evidence.stored_primaries.size() == 1 && stored.summary.birth_seconds != 0 &&
         journaled.summary.version > stored.summary.version &&
         (journaled.parent != stored.address.parent || journaled.name != stored.address.name);
}

}  // namespace

void ForeignJournalCheck::check_inode(const evidence::InodeEvidence& evidence) {
  if (!evidence.journal_primary) return;
  const cephfs::Rank rank = evidence.journal_primary->rank;
  const evidence::InodeSummary& journaled = evidence.journal_primary->summary;
  if (settings_.detached_pools.contains(journaled.layout.pool)) {
    report_sign(rank, Sign::kDetachedPool, journaled.layout.pool);
  } else if (journaled.layout.pool >= 0 && journaled.layout.pool != settings_.metadata_pool) {
    report_sign(rank, absl::c_linear_search(settings_.data_pools, journaled.layout.pool) ? Sign::kOwnPool
                                                                                         : Sign::kOtherPool);
  }
  if (journaled.file_type == DT_REG && has_data_in_other_pool(evidence, journaled.layout.pool))
    report_sign(rank, Sign::kOtherInode);
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries) {
    if (stored.summary.birth_seconds == journaled.birth_seconds &&
        stored.summary.birth_nanoseconds == journaled.birth_nanoseconds) {
      if (journaled.birth_seconds != 0) report_sign(rank, Sign::kSameInode);
      continue;
    }
    report_sign(rank, Sign::kOtherInode);
    if (settings_.incomplete_journal_ranks.empty() && has_unjournaled_rename(evidence, stored))
      report_sign(rank, Sign::kUnrelatedInode);
  }
}

void ForeignJournalCheck::report_sign(cephfs::Rank rank, Sign sign, int64_t pool) {
  if (reported_signs_.emplace(rank, sign, pool).second)
    context_.raise_maximum(get_sign_maximum(rank, sign, pool), 1);
}

void require_no_foreign_journal(const engine::StageResult& resolved, const evidence::Settings& settings,
                                const PoolOwners& pool_owners) {
  for (const cephfs::Rank rank : settings.ranks) {
    const auto has_sign = [&](Sign sign, int64_t pool = ForeignJournalCheck::kNoPool) {
      return get_count(resolved.maxima, get_sign_maximum(rank, sign, pool)) > 0;
    };
    if (has_sign(Sign::kSameInode)) continue;
    bool has_own_pool = has_sign(Sign::kOwnPool);
    bool has_other_pool = has_sign(Sign::kOtherPool);
    for (const auto& [pool, name] : settings.detached_pools) {
      if (!has_sign(Sign::kDetachedPool, pool)) continue;
      const auto owner = pool_owners.find(pool);
      (owner == pool_owners.end() || owner->second.may_be_former_name ? has_own_pool : has_other_pool) = true;
    }
    if (has_own_pool || !(has_other_pool ? has_sign(Sign::kOtherInode) : has_sign(Sign::kUnrelatedInode)))
      continue;
    throw Error(fmt::format("the journal of rank {0} is that of another filesystem: its inodes use no data "
                            "pool of '{1}', and differ from the stored ones with their numbers. Run "
                            "`cephfs-journal-tool --rank={1}:{0} journal reset`, import the export of this "
                            "rank if you have it, and run `nsrebuild recover --fs {1} --restart`",
                            rank, settings.filesystem_name),
                ExitCode::kRefused);
  }
}

}  // namespace nsrebuild::planner

#include "planner/stages/check_dentry_counts.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/text.h"
#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "plan/moves.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

// The balances of an inode sum to zero in a correct plan.
struct DentryBalance {
  InodeNumber inode = 0;
  int64_t primary_count = 0;
  int64_t remote_count = 0;
  NSREBUILD_FIELDS(inode, primary_count, remote_count)
};

// The record of kDentryBalancesDataset.
using DentryRecord = std::variant<DentryBalance, plan::DentryChange>;

void emit_balance(const DentryBalance& balance, Emitter& emitter) {
  if (balance.primary_count == 0 && balance.remote_count == 0) return;
  emitter.get_output(kDentryBalancesDataset)
      .append_record(plan::hash_identity({balance.inode, ""}), DentryRecord{balance});
}

struct HeadDentry {
  InodeNumber inode = 0;
  bool is_primary = false;
  bool operator==(const HeadDentry&) const = default;
};

// Like the scan, it takes a corrupt value for no dentry.
std::optional<HeadDentry> decode_head_dentry(const std::optional<std::string>& value) {
  cephfs::Dentry dentry;
  if (!value || !evidence::try_decode_dentry(*value, cephfs::kHeadSnapId, dentry)) return std::nullopt;
  if (!dentry.is_primary() && !dentry.is_remote()) return std::nullopt;
  return HeadDentry{dentry.get_inode_number(), dentry.is_primary()};
}

void check_balance(const DentryBalance& total) {
  if (total.primary_count == 0 && total.remote_count == 0) return;
  reject_plan(total.inode,
              fmt::format("would have {:+} primary and {:+} remote dentries, compared with the decided ones",
                          total.primary_count, total.remote_count));
}

}  // namespace

void reject_plan(InodeNumber inode, const std::string& problem) {
  throw Error(fmt::format(
      "the plan failed its check: inode {:#x} {}. The filesystem is unchanged. This is a defect of nsrebuild",
      inode, problem));
}

bool is_reachable(std::span<const Ancestor> chain) {
  return !chain.empty() && cephfs::is_base_inode(chain.back().inode) &&
         absl::c_all_of(chain, [](const Ancestor& ancestor) {
           return ancestor.row != nullptr && ancestor.row->is_in_tree();
         });
}

void check_unreachable_change(std::span<const Ancestor> chain, const EntryChange& change) {
  const auto reject_insertion = [&](const auto& put) {
    reject_plan(put.inode, fmt::format("would be linked as '{}' in directory {:#x}, which is not reachable",
                                       escape_name(put.name), chain.empty() ? 0 : chain.front().inode));
  };
  if (const auto* primary = std::get_if<rules::PutPrimary>(&change)) reject_insertion(*primary);
  if (const auto* remote = std::get_if<rules::PutRemote>(&change)) reject_insertion(*remote);
  if (!chain.empty() && chain.front().row != nullptr && chain.front().row->is_in_tree()) {
    reject_plan(chain.front().inode, "is a directory that exists but would not be reachable");
  }
}

void emit_decided_balance(const rules::Resolution& resolution, const rules::Placement& placement,
                          Emitter& emitter) {
  if (cephfs::is_base_inode(resolution.inode)) return;
  DentryBalance balance{resolution.inode, placement.exists ? -1 : 0, -std::ssize(placement.added_remotes)};
  const int64_t stored_count =
      absl::c_count_if(resolution.stored_links, std::mem_fn(&rules::StoredLink::is_primary));
  if (resolution.former_number == 0) {
    balance.primary_count += stored_count;
  } else {
    emit_balance({resolution.former_number, stored_count}, emitter);
  }
  for (const rules::StoredLink& link : placement.removed_links)
    balance.remote_count += link.is_primary ? 0 : 1;
  emit_balance(balance, emitter);
}

void emit_new_directory_balance(InodeNumber inode, Emitter& emitter) { emit_balance({inode, -1}, emitter); }

void emit_encoded_dentries(const plan::ObjectChange& change, const std::set<std::string>& imported_keys,
                           Emitter& emitter) {
  const plan::DentryListing listing{
      .has_other_source = [&](const std::string& key) { return imported_keys.contains(key); }};
  for (plan::DentryChange& dentry : plan::list_dentry_changes(change, listing)) {
    const uint64_t key = plan::hash_identity(dentry.identity);
    emitter.get_output(kDentryBalancesDataset).append_record(key, DentryRecord{std::move(dentry)});
  }
  const auto count_dentry = [&](const HeadDentry& dentry, int64_t count) {
    emit_balance({dentry.inode, dentry.is_primary ? count : 0, dentry.is_primary ? 0 : count}, emitter);
  };
  for (const auto& [omap_key, value] : change.omap) {
    const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
    if (!key || !key->is_head()) continue;
    const std::optional<HeadDentry> prior = decode_head_dentry(value.prior);
    const std::optional<HeadDentry> planned = decode_head_dentry(value.planned);
    if (prior == planned) continue;
    if (prior) count_dentry(*prior, -1);
    if (planned) count_dentry(*planned, 1);
  }
}

void check_dentry_counts(engine::TaskContext& context) {
  engine::GroupReader<DentryRecord> records(context, kDentryBalancesDataset);
  engine::for_each_key_batch(context, {kDentryBalancesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      std::map<InodeNumber, DentryBalance> totals;
      plan::MoveCollector moves;
      records.read_group(key, [&](DentryRecord&& record) {
        if (auto* change = std::get_if<plan::DentryChange>(&record))
          return moves.add_change(std::move(*change));
        const auto& balance = std::get<DentryBalance>(record);
        DentryBalance& total = totals[balance.inode];
        total = {balance.inode, total.primary_count + balance.primary_count,
                 total.remote_count + balance.remote_count};
      });
      for (const auto& [inode, total] : totals) check_balance(total);
      for (const plan::IdentifiedMove& move : moves.take_moves())
        context.get_output(plan::kMovesDataset).append_record(key, move);
    }
  });
}

}  // namespace nsrebuild::planner

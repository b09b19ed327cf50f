#include <absl/algorithm/container.h>

#include "engine/groups.h"
#include "planner/claim_origins.h"
#include "planner/emitter.h"
#include "planner/stages.h"
#include "rules/location/backtrace_checks.h"
#include "rules/location/untrusted_backtraces.h"

namespace nsrebuild::planner {
namespace {

using evidence::Claim;

constexpr size_t kClaimsPerRead = 256;

class ClaimVerifier {
 public:
  explicit ClaimVerifier(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        ancestry_(context, context.get_memory_budget() / 2, RowSource::kAllRows,
                  [](const DirectoryRow& row) { return row.layout.pool < 0 && !row.has_lost_attributes; }),
        candidates_(context, kUnverifiedClaimsDataset),
        resolutions_(context, kResolutionsDataset),
        resolution_table_(context.open_table(kResolutionsDataset)) {}

  void verify_range() {
    engine::for_each_key_batch(context_, {kUnverifiedClaimsDataset}, [&](std::span<const uint64_t> keys) {
      for (const uint64_t key : keys) verify_directory(key);
    });
  }

 private:
  // Returns the pool of a new file in the directory, or nullopt if lost attributes may have set another.
  std::optional<int64_t> find_file_pool(uint64_t key) {
    ancestry_.load_ancestors({&key, 1});
    for (const auto& [inode, row] : ancestry_.list_chain(get_key_inode(key))) {
      if (row == nullptr) break;
      if (row->layout.pool >= 0) return row->layout.pool;
      if (row->has_lost_attributes) break;
    }
    return std::nullopt;
  }

  void verify_directory(uint64_t key) {
    const rules::Resolution directory = resolutions_.read_last(key).value_or(rules::Resolution{});
    const bool is_intact = !rules::may_lack_claimed_entries(directory);
    const std::optional<int64_t> pool = is_intact ? find_file_pool(key) : std::nullopt;
    std::vector<rules::Candidate> waiting;
    candidates_.read_group(key, [&](rules::Candidate&& candidate) {
      if (!is_intact) return emitter_.emit_verified_candidate(std::move(candidate));
      waiting.push_back(std::move(candidate));
      if (waiting.size() == kClaimsPerRead)
        verify_candidates(std::exchange(waiting, {}), *directory.summary, pool);
    });
    if (!waiting.empty()) verify_candidates(std::move(waiting), *directory.summary, pool);
  }

  // A descendant's backtrace can be the newest claim to a name that the MDS's own records have too.
  bool is_recorded_by_mds(const rules::Candidate& candidate) {
    bool is_recorded = false;
    const uint64_t key = get_inode_key(candidate.inode);
    resolution_table_->lookup_records({&key, 1}, [&](uint64_t, const rules::Resolution& resolution) {
      is_recorded = absl::c_any_of(resolution.claims, [&](const Claim& claim) {
        return rules::is_from_metadata_pool(claim, emitter_.get_settings()) &&
               claim.parent == candidate.claim.parent && claim.name == candidate.claim.name;
      });
    });
    return is_recorded;
  }

  void verify_candidates(std::vector<rules::Candidate> candidates, const evidence::InodeSummary& directory,
                         std::optional<int64_t> pool) {
    OriginReader reader(emitter_.get_settings());
    for (const rules::Candidate& candidate : candidates)
      reader.request_origins(candidate.inode, candidate.claim);
    reader.read_origins(context_.get_store());
    for (rules::Candidate& candidate : candidates) {
      const std::vector<rules::BacktraceOrigin> origins =
          reader.list_origins(candidate.inode, candidate.claim);
      // No object has the link of a claim that a rule has derived.
      if (origins.empty() ||
          rules::is_trusted_link(origins, &directory, pool.value_or(origins.front().pool),
                                 emitter_.get_settings()) ||
          is_recorded_by_mds(candidate)) {
        emitter_.emit_verified_candidate(std::move(candidate));
        continue;
      }
      rules::LinkDecision decision = rules::make_decision(rules::LinkDecision::kEvicted, candidate);
      decision.reason = Finding::kBacktraceUntrusted;
      emitter_.emit_record(kLinkDecisionsDataset, candidate.inode, decision);
      // The cycle check must not follow the lost link.
      emitter_.emit_row(candidate.inode, DirectoryRow{DirectoryRow::kEvicted});
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  Ancestry ancestry_;
  engine::GroupReader<rules::Candidate> candidates_;
  engine::GroupReader<rules::Resolution> resolutions_;
  std::unique_ptr<engine::RecordTable<rules::Resolution>> resolution_table_;
};

}  // namespace

void verify_claims(engine::TaskContext& context) { ClaimVerifier(context).verify_range(); }

}  // namespace nsrebuild::planner

#include "planner/stages/verify_claims.h"

#include <absl/algorithm/container.h>

#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "planner/dirfrag_reader.h"
#include "planner/emitter.h"
#include "planner/stages.h"
#include "rules/attributes.h"
#include "rules/fragments.h"
#include "rules/location/untrusted_backtraces.h"
#include "scan/encoding_refusal.h"

namespace nsrebuild::planner {
namespace {

using evidence::Claim;

constexpr size_t kClaimsPerRead = 256;

// Returns the inode of each stored primary dentry of `name` that ends at `last`. The fragtree of `parent` is
// not known yet, so each frag that can hold the name is read.
std::vector<cephfs::Inode> read_stored_inodes(InodeNumber parent, std::string_view name, cephfs::SnapId last,
                                              const evidence::Settings& settings,
                                              store::ObjectReader& reader) {
  const uint32_t hash = cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, name);
  const cephfs::Frag leaf{cephfs::kFragHashBits << cephfs::kFragHashBits | (hash & cephfs::kFragHashMask)};
  const std::string key = cephfs::format_dentry_key(name, last);
  std::vector<store::ReadRequest> requests;
  for (uint32_t bits = 0; bits <= cephfs::kFragHashBits; ++bits) {
    requests.push_back(
        {.object = get_dirfrag_object(settings.metadata_pool, {parent, leaf.get_ancestor(bits)}),
         .omap_keys = {key}});
  }
  std::vector<cephfs::Inode> inodes;
  for (const store::ReadResult& result : reader.read_batch(requests)) {
    const std::string* value = find_omap_value(result, key);
    if (cephfs::Dentry dentry;
        value != nullptr && evidence::try_decode_dentry(*value, last, dentry) && dentry.is_primary())
      inodes.push_back(std::move(dentry.store.inode));
  }
  return inodes;
}

bool has_implausible_ancestor_version(InodeNumber inode, int64_t pool, const evidence::Settings& settings,
                                      store::ObjectReader& reader) {
  const auto read_xattrs = [&](int64_t object_pool, InodeNumber owner) {
    return reader.read_object(
        {.object = {object_pool, "", cephfs::format_object_name(owner, 0)}, .xattrs = true});
  };
  const store::ReadResult object = read_xattrs(pool, inode);
  const std::vector<cephfs::BackpointerView> links = decode_links(object, inode);
  for (size_t index = 1; index < links.size(); ++index) {
    if (links[index].version <= evidence::kMaxVersionLead) continue;
    const InodeNumber ancestor = links[index - 1].parent;
    const store::ReadResult dirfrag = read_xattrs(settings.metadata_pool, ancestor);
    const std::vector<cephfs::BackpointerView> own_links = decode_links(dirfrag, ancestor);
    if (own_links.empty() || links[index].version > own_links.front().version + evidence::kMaxVersionLead)
      return true;
  }
  return false;
}

// Finds the objects whose backtraces have the link of a claim.
class OriginReader {
 public:
  explicit OriginReader(const evidence::Settings& settings) : pools_(settings.data_pools) {
    pools_.push_back(settings.metadata_pool);
  }

  void request_origins(InodeNumber inode, const Claim& claim) {
    for (const int64_t pool : pools_) {
      store::ReadRequest& request = reads_.get_request(get_object(pool, inode, claim));
      request.xattrs = request.truncate_sequence = true;
    }
  }
  void read_origins(store::ObjectReader& reader) { reads_.execute(reader); }

  std::vector<rules::BacktraceOrigin> list_origins(InodeNumber inode, const Claim& claim) const {
    std::vector<rules::BacktraceOrigin> origins;
    for (const int64_t pool : pools_) {
      const store::ReadResult& object = reads_.get_result(get_object(pool, inode, claim));
      const bool is_written_by_mds =
          object.writer_id == 0 && !object.is_writer_unknown && object.truncate_sequence <= 1;
      if (has_link(object, inode, claim)) origins.push_back({pool, object.mtime_ns, is_written_by_mds});
    }
    return origins;
  }

  // Whether a backtrace of the claim's descendant has a damaged number in place of that of another directory:
  // that directory has the claimed name, and had the next lower inode of the backtrace at the backtrace's
  // version.
  bool has_damaged_number(InodeNumber inode, const Claim& claim, const evidence::Settings& settings,
                          store::ObjectReader& reader) const {
    const auto read_heads = [&](InodeNumber parent, std::string_view name) {
      return read_stored_inodes(parent, name, cephfs::kHeadSnapId, settings, reader);
    };
    for (const cephfs::Inode& directory : read_heads(claim.parent, claim.name)) {
      if (directory.number == inode) continue;
      for (const int64_t pool : pools_) {
        InodeNumber child = claim.source_object;
        for (const cephfs::BackpointerView& link :
             decode_links(reads_.get_result(get_object(pool, inode, claim)), child)) {
          // A rename sets backtrace_version.
          const auto was_linked = [&](const cephfs::Inode& stored) {
            return stored.number == child && stored.backtrace_version <= link.version &&
                   link.version <= stored.version;
          };
          if (link.parent == inode && absl::c_any_of(read_heads(directory.number, link.name), was_linked))
            return true;
          child = link.parent;
        }
      }
    }
    return false;
  }

 private:
  static InodeNumber get_owner(InodeNumber inode, const Claim& claim) {
    return claim.source == evidence::Source::kOwnBacktrace ? inode : claim.source_object;
  }
  static store::ObjectId get_object(int64_t pool, InodeNumber inode, const Claim& claim) {
    return {pool, "", cephfs::format_object_name(get_owner(inode, claim), 0)};
  }

  static bool has_link(const store::ReadResult& object, InodeNumber inode, const Claim& claim) {
    InodeNumber child = get_owner(inode, claim);
    return absl::c_any_of(decode_links(object, child), [&](const cephfs::BackpointerView& link) {
      return std::exchange(child, link.parent) == inode && link.parent == claim.parent &&
             link.name == claim.name;
    });
  }

  std::vector<int64_t> pools_;
  ReadBatch reads_;
};

class ClaimVerifier {
 public:
  explicit ClaimVerifier(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        ancestry_(context, context.get_memory_budget() / 2,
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
  // Whether a lost record may have had the entries that only backtraces claim.
  static bool may_lack_entries(const rules::Resolution& directory) {
    if (!directory.is_directory() || !directory.summary || directory.snapshots.has_lost_entries ||
        rules::may_have_lost_entries(directory))
      return true;
    // After the loss of its metadata pool, a filesystem may have got a new, empty root.
    return directory.inode == cephfs::kRootInode &&
           absl::c_all_of(directory.directory.fragments,
                          [](const evidence::FragmentSummary& fragment) { return fragment.key_count == 0; });
  }

  // Returns the pool of a new file in the directory, or nullopt if lost attributes may have set another.
  std::optional<int64_t> find_file_pool(uint64_t key) {
    ancestry_.load_ancestors({&key, 1});
    const DirectoryRow* row = ancestry_.find_row(get_key_inode(key));
    // The cycles are not cut yet.
    for (size_t depth = 0; row != nullptr && depth < kMaxDirectoryDepth; ++depth) {
      if (row->layout.pool >= 0) return row->layout.pool;
      if (row->has_lost_attributes) break;
      row = ancestry_.find_row(row->link.parent);
    }
    return std::nullopt;
  }

  void verify_directory(uint64_t key) {
    const rules::Resolution directory = resolutions_.read_last(key).value_or(rules::Resolution{});
    const bool is_intact = !may_lack_entries(directory);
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
    resolution_table_->lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) {
      is_recorded = absl::c_any_of(deserialize<rules::Resolution>(payload).claims, [&](const Claim& claim) {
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
      emitter_.emit_record(plan::kDirectoryRowsDataset, candidate.inode,
                           DirectoryRow{DirectoryRow::kEvicted});
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  Ancestry ancestry_;
  engine::GroupReader<rules::Candidate> candidates_;
  engine::GroupReader<rules::Resolution> resolutions_;
  std::unique_ptr<engine::Table> resolution_table_;
};

}  // namespace

std::vector<cephfs::BackpointerView> decode_links(const store::ReadResult& object, InodeNumber inode) {
  const auto bytes = object.xattrs.find(cephfs::kBacktraceXattr);
  cephfs::BacktraceView backtrace;
  try {
    if (bytes == object.xattrs.end() || !evidence::try_decode_backtrace(bytes->second, inode, backtrace))
      return {};
  } catch (const cephfs::IncompatibleEncodingError&) {
    return {};  // The scan has counted it as corrupt.
  }
  return std::move(backtrace.ancestors);
}

void discard_untrusted_ancestor_claims(evidence::InodeEvidence& evidence, const evidence::Settings& settings,
                                       store::ObjectReader& reader) {
  const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
  // A file has no descendants, so such a claim is from a damaged backtrace or is about an earlier inode.
  if (summary != nullptr && !summary->directory) {
    std::erase_if(evidence.claims,
                  [](const Claim& claim) { return claim.source == evidence::Source::kDescendantBacktrace; });
  }
  std::vector<Claim> untrusted;
  for (const Claim& claim : evidence.claims) {
    if (!rules::overrules_mds_records(evidence, claim, settings)) continue;
    OriginReader origins(settings);
    origins.request_origins(evidence.inode, claim);
    origins.read_origins(reader);
    const bool is_trusted =
        !settings.incomplete_journal_ranks.empty() ||
        rules::is_trusted_link(origins.list_origins(evidence.inode, claim), summary, -1, settings);
    if (!is_trusted || origins.has_damaged_number(evidence.inode, claim, settings, reader))
      untrusted.push_back(claim);
  }
  evidence.has_ignored_claims = !untrusted.empty();
  std::erase_if(evidence.claims, [&](const Claim& claim) { return absl::c_linear_search(untrusted, claim); });
}

void read_snapshot_inode_versions(evidence::InodeEvidence& evidence, const evidence::Settings& settings,
                                  store::ObjectReader& reader) {
  const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
  if (summary == nullptr || summary->directory || settings.incomplete_journal_ranks.empty()) return;
  for (const evidence::SnapshotReference& reference : evidence.snapshot_references) {
    if (reference.remote_type != 0 ||
        absl::c_none_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
          return backtrace.version > summary->version && backtrace.parent == reference.parent &&
                 backtrace.name == reference.name;
        }))
      continue;
    for (const cephfs::Inode& inode :
         read_stored_inodes(reference.parent, reference.name, reference.range.last, settings, reader))
      evidence.snapshot_inode_versions.emplace_back(reference.parent, inode.version);
  }
}

void mark_implausible_backtraces(evidence::InodeEvidence& evidence, const evidence::Settings& settings,
                                 store::ObjectReader& reader) {
  for (evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    if (backtrace.has_high_ancestor_version &&
        has_implausible_ancestor_version(evidence.inode, backtrace.object_pool, settings, reader))
      backtrace.is_corrupt = true;
  }
}

void verify_claims(engine::TaskContext& context) { ClaimVerifier(context).verify_range(); }

}  // namespace nsrebuild::planner

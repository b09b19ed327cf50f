#include "planner/stages/check_purged_files.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "check/purged_files.h"
#include "planner/deleted_directories.h"
#include "planner/emitter.h"
#include "planner/journal_authority.h"
#include "planner/stages/classify_absent_objects.h"
#include "rules/resolve.h"
#include "scan/expired_purges.h"

namespace nsrebuild::planner {
namespace {

using rules::LinkDecision;
using rules::Resolution;

bool is_collision(const LinkDecision& decision) {
  return decision.kind == LinkDecision::kEvicted && decision.reason == Finding::kNameCollision;
}

class PurgedFileChecker {
 public:
  explicit PurgedFileChecker(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        stale_links_(context, emitter_.get_settings()),
        files_(context, check::kDatalessFilesDataset),
        resolutions_(context, kResolutionsDataset),
        decisions_(context, kLinkDecisionsDataset),
        displaced_files_(context, kDisplacedFilesDataset),
        expired_purges_(context, scan::kExpiredPurgesDataset) {}

  void check_file(uint64_t key) {
    const check::DatalessFile file = files_.read_last(key).value();
    std::optional<Resolution> resolution = resolutions_.read_last(key);
    // resolve_inodes keeps nothing of an intact file.
    const std::optional<evidence::StoredPrimary> dentry = resolution ? std::nullopt : file.dentry;
    if (dentry) resolution = rules::resolve_stored_file(get_key_inode(key), *dentry, emitter_.get_settings());
    if (!resolution || !resolution->summary || resolution->file_type != DT_REG ||
        resolution->file.size == 0 ||
        (resolution->summary->flags & evidence::InodeSummary::kInlineData) != 0) {
      return;
    }
    std::vector<DisplacedFile> displaced;
    displaced_files_.read_group(key, [&](DisplacedFile&& record) { displaced.push_back(std::move(record)); });
    const bool has_path = keeps_path(key, *resolution);
    if (!has_path && displaced.empty()) return;
    const bool has_complete_journal =
        emitter_.get_settings().incomplete_journal_ranks.empty() || authority_.covers_inode(*resolution);
    const auto evidence = check::find_purge_evidence(describe_file(*resolution), file, has_complete_journal,
                                                     context_.get_store());
    if (!evidence) return;
    if (has_path) remove_names(*resolution, dentry, *evidence);
    for (const DisplacedFile& record : displaced) return_name(record, displaced, resolution->inode);
  }

 private:
  bool keeps_path(uint64_t key, Resolution resolution) {
    std::vector<LinkDecision> decisions;
    decisions_.read_group(key, [&](LinkDecision&& decision) { decisions.push_back(std::move(decision)); });
    stale_links_.cancel_stale_links(resolution, decisions);
    rules::apply_purge_verdict(resolution, decisions, emitter_.get_settings());
    const rules::Placement placement = rules::place_inode(resolution, decisions, false);
    return placement.exists && !placement.lost_reason && !cephfs::is_stray_directory(placement.parent);
  }

  check::PlannedFile describe_file(const Resolution& resolution) {
    const cephfs::FileLayout layout = evidence::expand_layout(resolution.file.layout);
    return {resolution.inode,
            layout,
            resolution.summary->truncate_sequence,
            resolution.rename_stamp.has_value(),
            is_in_damaged_pg(emitter_.get_parameters(), layout, resolution.inode, 0),
            resolution.summary->birth_seconds,
            scan::read_purge_seconds(expired_purges_, get_inode_key(resolution.inode))};
  }

  void remove_names(const Resolution& resolution, const std::optional<evidence::StoredPrimary>& dentry,
                    std::string_view evidence) {
    const auto evict_link = [&](const evidence::Claim& claim, bool is_remote) {
      emitter_.emit_record(kLinkDecisionsDataset, resolution.inode,
                           LinkDecision{.kind = LinkDecision::kEvicted,
                                        .reason = Finding::kDeleted,
                                        .is_remote = is_remote,
                                        .parent = claim.parent,
                                        .name = claim.name,
                                        .dentry = dentry});
    };
    if (resolution.location) evict_link(*resolution.location, false);
    for (const rules::RemoteLink& link : resolution.remote_links) evict_link(link.claim, true);
    report_correction(
        resolution.inode, dentry,
        {.detail = fmt::format("{}, so it goes to lost+found and does not read as zeros", evidence),
         .loss_marker = rules::format_total_loss_marker(Finding::kDataUncertain)});
  }

  // A choice among several files would be a decision rule.
  void return_name(const DisplacedFile& file, std::span<const DisplacedFile> displaced, InodeNumber purged) {
    const bool is_only_file = absl::c_count_if(displaced, [&](const DisplacedFile& other) {
                                return other.parent == file.parent && other.name == file.name;
                              }) == 1;
    if (is_only_file) emitter_.emit_record(kReturnedNamesDataset, file.inode, file);
    report_correction(file.inode, file.dentry,
                      {.detail = fmt::format("the purged file {:#x} had taken its name, which {}", purged,
                                             is_only_file ? "it keeps" : "several files claim")});
  }

  void report_correction(InodeNumber inode, const std::optional<evidence::StoredPrimary>& dentry,
                         rules::FindingNote note) {
    note.finding = Finding::kPlanCorrected;
    emitter_.emit_record(
        kLinkDecisionsDataset, inode,
        LinkDecision{.kind = LinkDecision::kNoted, .dentry = dentry, .note = std::move(note)});
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  JournalAuthority authority_{context_, emitter_.get_settings()};
  StaleLinkFinder stale_links_;
  engine::GroupReader<check::DatalessFile> files_;
  engine::GroupReader<Resolution> resolutions_;
  engine::GroupReader<LinkDecision> decisions_;
  engine::GroupReader<DisplacedFile> displaced_files_;
  engine::GroupReader<scan::ExpiredPurge> expired_purges_;
};

}  // namespace

void list_displaced_files(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader decisions(context, kLinkDecisionsDataset);
  engine::GroupReader resolutions(context, kResolutionsDataset);
  engine::GroupReader dataless_files(context, check::kDatalessFilesDataset);
  engine::for_each_key_batch(context, {kLinkDecisionsDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      std::vector<LinkDecision> collisions;
      decisions.read_group(key, [&](LinkDecision&& decision) {
        if (is_collision(decision)) collisions.push_back(std::move(decision));
      });
      if (collisions.empty() || dataless_files.read_last(key)) continue;
      const std::optional<Resolution> resolution = resolutions.read_last(key);
      if (resolution && (resolution->is_directory() || !resolution->has_objects)) continue;
      for (const LinkDecision& decision : collisions) {
        emitter.emit_record(
            kDisplacedFilesDataset, decision.winner_inode,
            DisplacedFile{decision.parent, decision.name, get_key_inode(key), decision.dentry.copy_value()});
      }
    }
  });
}

void check_purged_files(engine::TaskContext& context) {
  PurgedFileChecker checker(context);
  engine::for_each_key_batch(context, {check::kDatalessFilesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) checker.check_file(key);
  });
}

void cancel_evictions(engine::GroupReader<DisplacedFile>& returned_names, uint64_t key,
                      std::vector<LinkDecision>& decisions) {
  returned_names.read_group(key, [&](const DisplacedFile& file) {
    std::erase_if(decisions, [&](const LinkDecision& decision) {
      return is_collision(decision) && decision.parent == file.parent && decision.name == file.name;
    });
  });
}

}  // namespace nsrebuild::planner

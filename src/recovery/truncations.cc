#include "recovery/truncations.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <array>
#include <set>

#include "cephfs/journal.h"
#include "mount/tree.h"
#include "mount/write_log.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kListFunction[] = "list_truncated_files";
constexpr std::array kTruncationFindings{audit::Finding::kTruncateInterrupted,
                                         audit::Finding::kTruncateScheduled};

// The stage's parameters are the name of its output dataset.
void filter_audit_log(engine::TaskContext& context) {
  for (auto cursor = context.open_cursor(rules::kAuditDataset, context.get_range()); cursor->is_valid();
       cursor->advance()) {
    const auto record = cursor->get_record();
    if (absl::c_linear_search(kTruncationFindings, record.finding)) {
      context.get_output(context.get_stage_parameters())
          .append_record(cursor->get_key(), TruncatedFile{record.inode, record.winner});
    }
  }
}

// Every bit is context, so replay dirties nothing. The MDS journals the inode when the truncation ends.
class TruncationEventBuilder {
 public:
  TruncationEventBuilder(store::ObjectReader& reader, const store::FilesystemInfo& filesystem,
                         cephfs::Rank rank)
      : reader_(reader),
        rank_(rank),
        max_file_size_(filesystem.max_file_size),
        views_(nullptr, filesystem.metadata_pool),
        tree_(reader, views_, filesystem) {}

  void add_truncation(const TruncatedFile& file) {
    const cephfs::InodeNumber number = file.inode;
    if (!added_files_.insert(number).second) return;  // It has both findings.
    std::optional<cephfs::Backpointer> known_link;
    if (file.link) known_link = {file.link->parent, file.link->name};
    const std::optional<mount::Entry> entry = tree_.locate_inode(number, false, known_link);
    if (!entry) {
      spdlog::warn("inode {:#x} is not in the repaired tree, so its truncation is not resumed", number);
      return;
    }
    std::vector<const mount::Node*> path;  // From the file up to, but excluding, its base inode.
    for (const mount::Node* node = entry->node.get(); node->parent; node = node->parent.get()) {
      path.push_back(node);
    }
    const cephfs::InodeNumber base = path.back()->parent->inode;
    if (base != cephfs::get_mdsdir_inode(rank_) && (base != cephfs::kRootInode || rank_ != 0)) return;
    const cephfs::Inode& stored = entry->store.inode;
    // The limit bounds the MDS's work if truncate_from is corrupt.
    const uint64_t truncate_from = std::min(stored.truncate_from, max_file_size_);
    // The MDS purges a deleted file that has no old_inode for a snapshot.
    if ((stored.nlink == 0 && entry->store.old_inodes.empty()) || stored.truncate_size >= truncate_from)
      return;

    for (size_t index = path.size(); --index > 0;) {
      if (added_directories_.insert(path[index]->inode).second) add_full_bit(*path[index]);
    }
    cephfs::Inode& inode = add_full_bit(*entry->node).store.inode;
    inode.truncate_from = truncate_from;
    inode.truncate_pending = 1;
    event_.metablob.truncate_start.push_back(number);
  }

  const cephfs::UpdateEvent& get_event() const { return event_; }

 private:
  cephfs::FullBit& add_full_bit(const mount::Node& node) {
    const mount::Node& parent = *node.parent;
    const cephfs::Frag frag = views_.get_view(parent).find_frag(node.name);
    cephfs::Dirlump& lump = event_.metablob.add_lump({parent.inode, frag});
    if (lump.full_bits.empty()) {
      lump.fnode = cephfs::decode_fnode(
          reader_.read_object({.object = views_.get_object(parent.inode, frag), .omap_header = true})
              .omap_header);
    }
    const cephfs::Dentry dentry = tree_.get_reader().find_dentry(parent, node.name).value();
    return lump.full_bits.emplace_back(cephfs::FullBit{.name = node.name,
                                                       .first = dentry.first,
                                                       .version = dentry.store.inode.version,
                                                       .store = dentry.store,
                                                       .state = 0,
                                                       .alternate_name = dentry.alternate_name});
  }

  store::ObjectReader& reader_;
  cephfs::Rank rank_;
  uint64_t max_file_size_;
  mount::ViewResolver views_;
  mount::Tree tree_;
  std::set<cephfs::InodeNumber> added_directories_;
  std::set<cephfs::InodeNumber> added_files_;
  cephfs::UpdateEvent event_{.description = "truncate"};
};

}  // namespace

void register_truncation_task(engine::TaskRegistry& registry) { registry[kListFunction] = filter_audit_log; }

bool has_truncations(const plan::PlanSummary& summary) {
  return absl::c_any_of(kTruncationFindings,
                        [&](audit::Finding finding) { return summary.finding_counts.contains(finding); });
}

std::vector<TruncatedFile> list_truncated_inodes(engine::StageRunner& runner,
                                                 const plan::PlanSummary& summary,
                                                 const std::string& progress_label) {
  if (!has_truncations(summary)) return {};
  const std::string name = fmt::format("{}.{}", kListFunction, progress_label);
  runner.run_stage({.name = name,
                    .function = kListFunction,
                    .progress_label = progress_label,
                    .parameters = name,
                    .inputs = {std::string(rules::kAuditDataset)}});
  std::vector<TruncatedFile> files;
  for (auto cursor = runner.open_cursor(name, {}); cursor->is_valid(); cursor->advance()) {
    files.push_back(deserialize<TruncatedFile>(cursor->get_payload()));
  }
  return files;
}

std::vector<TruncatedFile> list_files_truncated_by_mounts(const job::RecoveryJob& job) {
  std::vector<TruncatedFile> files;
  for (const auto& [inode, link] : mount::read_scheduled_truncations(job))
    files.push_back({inode, evidence::Claim{link.parent, link.name}});
  return files;
}

std::map<std::string, std::string> make_rank_journal(store::ObjectReader& reader, cephfs::Rank rank,
                                                     const store::FilesystemInfo& filesystem,
                                                     const std::vector<TruncatedFile>& files) {
  TruncationEventBuilder builder(reader, filesystem, rank);
  for (const TruncatedFile& file : files) {
    if (rank == 0 || (file.link && cephfs::is_stray_directory(file.link->parent)))
      builder.add_truncation(file);
  }
  std::vector payloads{cephfs::encode_journal_event(cephfs::make_initial_event(rank))};
  if (!builder.get_event().metablob.truncate_start.empty()) {
    payloads.push_back(cephfs::encode_journal_event({builder.get_event()}));
  }
  return cephfs::make_journal_objects(cephfs::get_journal_inode(rank), filesystem.metadata_pool, payloads);
}

}  // namespace nsrebuild::recovery

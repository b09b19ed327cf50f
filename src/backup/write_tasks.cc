// The tasks that combine the dirfrags with the journals, and store the segments.
#include <set>

#include "backup/inode_record.h"
#include "backup/segment.h"
#include "backup/stages.h"
#include "backup/tasks.h"
#include "engine/groups.h"
#include "evidence/records.h"

namespace nsrebuild::backup {
namespace {

using evidence::get_inode_key;
using evidence::get_key_inode;

// Calls `write_key` for each key of `cursors`, and checkpoints after each segment.
void write_segments(engine::TaskContext& context, const job::Backend& backend, Table table,
                    const std::vector<engine::Cursor*>& cursors,
                    const std::function<void(uint64_t key, SegmentWriter&)>& write_key) {
  const auto parameters = deserialize<BackupParameters>(context.get_stage_parameters());
  SegmentWriter writer({backend.open_state_store(parameters.backup_pool), parameters.backup_pool},
                       parameters.id);
  while (true) {
    std::optional<uint64_t> key;
    for (const engine::Cursor* cursor : cursors) {
      if (cursor->is_valid()) key = std::min(cursor->get_key(), key.value_or(UINT64_MAX));
    }
    if (!key || writer.is_full()) {
      if (const std::optional<SegmentInfo> segment = writer.finish_segment())
        context.get_output(kSegmentsDataset).append_record(table, *segment);
      if (!key || !context.checkpoint(*key)) return;
    }
    write_key(*key, writer);
  }
}

// Advances `cursor` past the records of `key`.
template <class Consumer>
void consume_group(engine::Cursor& cursor, uint64_t key, Consumer consume) {
  for (; cursor.is_valid() && cursor.get_key() == key; cursor.advance()) consume(cursor.get_payload());
}

// The records of one inode.
class InodeMerger {
 public:
  void add_observation(Observation observation) {
    if (auto* name = std::get_if<DentryName>(&observation)) {
      link_names_.insert(std::move(*name));
    } else if (auto& stored = std::get<StoredInode>(observation);
               !stored_ || stored.version > stored_->version) {
      stored_ = std::move(stored);
    }
  }

  void add_evidence(evidence::Evidence evidence) {
    is_deleted_ |= std::holds_alternative<evidence::Deletion>(evidence);
    auto* primary = std::get_if<evidence::JournalPrimary>(&evidence);
    // A clean record repeats a stored one, or is the replica of another rank's inode.
    if (primary == nullptr || !primary->is_dirty) return;
    if (primary->is_creation) creation_ = {primary->rank, primary->journal_offset};
    if (primary->has_pending_backtrace) pending_backtrace_ = {primary->rank, primary->journal_offset};
    if (!journaled_ || std::pair(primary->summary.version, primary->journal_offset) >
                           std::pair(journaled_->summary.version, journaled_->journal_offset))
      journaled_ = std::move(*primary);
  }

  // Returns nullopt if the inode is deleted, or has no attributes.
  std::optional<InodeRecord> take_record() {
    if (is_deleted_ || (!stored_ && !journaled_)) return std::nullopt;
    InodeRecord record = stored_ ? std::move(stored_->record) : InodeRecord{};
    if (journaled_) {
      const cephfs::Dentry dentry = cephfs::decode_dentry(journaled_->encoded_dentry);
      // An import has no creation event, and the exporter trims its own without storing the dentry.
      JournalState state{creation_ || stored_ ? creation_ : pending_backtrace_, std::nullopt,
                         dentry.store.inode.version, dentry.store.inode.ctime};
      if (!stored_ || state.version > stored_->version) {
        record = make_inode_record({journaled_->parent, journaled_->name}, dentry);
        state.update = {journaled_->rank, journaled_->journal_offset};
      }
      if (state.creation || state.update) record.journal = state;
    }
    if (!record.names.empty()) link_names_.erase(record.names.front());
    record.names.insert(record.names.end(), link_names_.begin(), link_names_.end());
    return record;
  }

 private:
  std::optional<StoredInode> stored_;
  std::optional<evidence::JournalPrimary> journaled_;
  std::optional<JournalPosition> creation_;
  std::optional<JournalPosition> pending_backtrace_;
  std::set<DentryName> link_names_;
  bool is_deleted_ = false;
};

}  // namespace

void resolve_links(engine::TaskContext& context) {
  // The scan of the journals writes no plain records.
  engine::GroupReader journals(context, Dataset<evidence::Evidence>(evidence::kEvidenceDataset));
  engine::GroupReader stored_links(context, kStoredLinksDataset);
  const auto observations = context.get_output(kObservationsDataset);
  const auto resolve_directory = [&](uint64_t key) {
    const auto write_link = [&](InodeNumber inode, const std::string& name) {
      observations.append_record(get_inode_key(inode), Observation{DentryName{get_key_inode(key), name}});
    };
    std::map<std::string, evidence::JournalNull> changes;
    journals.read_group(key, [&](evidence::Evidence&& evidence) {
      if (const auto* change = std::get_if<evidence::JournalNull>(&evidence)) {
        evidence::JournalNull& newest = changes.try_emplace(change->name, *change).first->second;
        if (change->version > newest.version) newest = *change;
      }
    });
    stored_links.read_group(key, [&](StoredLink&& link) {
      const auto change = changes.find(link.name);
      if (change != changes.end() && change->second.version > link.fnode_version) return;
      if (change != changes.end()) changes.erase(change);
      write_link(link.inode, link.name);
    });
    for (const auto& [name, change] : changes) {
      if (change.remote_inode != 0) write_link(change.remote_inode, name);
    }
  };
  engine::for_each_key_batch(
      context, {kStoredLinksDataset, evidence::kEvidenceDataset},
      [&](std::span<const uint64_t> keys) { std::ranges::for_each(keys, resolve_directory); });
}

void write_inodes(engine::TaskContext& context, const job::Backend& backend) {
  const auto observations = context.open_cursor(kObservationsDataset, context.get_range());
  const auto journals = context.open_cursor(evidence::kEvidenceDataset, context.get_range());
  const auto write_inode = [&](uint64_t key, SegmentWriter& writer) {
    InodeMerger merger;
    consume_group(*observations, key, [&](std::string_view payload) {
      merger.add_observation(deserialize<Observation>(payload));
    });
    consume_group(*journals, key, [&](std::string_view payload) {
      merger.add_evidence(deserialize<evidence::Evidence>(payload));
    });
    const std::optional<InodeRecord> record = merger.take_record();
    const InodeNumber inode = get_key_inode(key);
    if (!record || (record->names.empty() && inode != cephfs::kRootInode)) return;
    writer.append_record(key, serialize(*record));
    context.add_counter(kInodesCounter, 1);
    if (record->journal) context.get_output(kJournaledDataset).append_key(key);
    if (record->size == 0 && !record->names.empty())
      context.get_output(kChildrenDataset).append_record(get_inode_key(record->names.front().parent), inode);
  };
  write_segments(context, backend, kInodeTable, {observations.get(), journals.get()}, write_inode);
}

void write_index(engine::TaskContext& context, const job::Backend& backend, Table table,
                 std::string_view dataset) {
  const auto cursor = context.open_cursor(dataset, context.get_range());
  write_segments(context, backend, table, {cursor.get()}, [&](uint64_t key, SegmentWriter& writer) {
    consume_group(*cursor, key, [&](std::string_view payload) { writer.append_record(key, payload); });
  });
}

}  // namespace nsrebuild::backup

#include "restore/repair_evidence.h"

#include <set>

#include "backup/inode_record.h"
#include "evidence/plausibility.h"
#include "plan/plan.h"
#include "restore/restoration.h"

namespace nsrebuild::restore {
namespace {

// The MDS splits a dirfrag by 3 bits, so this allows 4 splits.
constexpr uint32_t kMaxSearchedFragBits = 12;

std::set<cephfs::Frag> list_possible_frags(std::string_view name) {
  std::set<cephfs::Frag> frags;
  for (const uint8_t dir_hash : {cephfs::kLinuxDirHash, cephfs::kJenkinsDirHash}) {
    const cephfs::Frag leaf = cephfs::Frag{}.get_child(
        cephfs::hash_dentry_name(dir_hash, name) & cephfs::kFragHashMask, cephfs::kFragHashBits);
    for (uint32_t bits = 0; bits <= kMaxSearchedFragBits; ++bits) frags.insert(leaf.get_ancestor(bits));
  }
  return frags;
}

// Other objects may share `keys`.
void for_each_change(const job::RecoveryJob& job, const std::set<uint64_t>& keys,
                     const std::function<void(const plan::ObjectChange&)>& consume) {
  job.get_engine_job()
      .open_datasets()
      ->open_table(plan::kObjectChangesDataset)
      ->lookup_records(std::vector(keys.begin(), keys.end()),
                       [&](uint64_t, const plan::ObjectChange& change) { consume(change); });
}

void for_each_dirfrag_change(const job::RecoveryJob& job, const backup::DentryName& name,
                             const std::function<void(const plan::ObjectChange&)>& consume) {
  std::set<uint64_t> keys;
  for (const cephfs::Frag frag : list_possible_frags(name.name))
    keys.insert(evidence::get_object_key(name.parent, frag.value));
  for_each_change(job, keys, [&](const plan::ObjectChange& change) {
    if (change.inode == name.parent) consume(change);
  });
}

}  // namespace

FnodeVersion read_fnode_version(const Incident& incident, const backup::DentryName& name) {
  const job::RecoveryJob& job = incident.get_last_job();
  const int64_t job_start_time_ns = incident.get_start_time_ns().value_or(INT64_MAX);
  FnodeVersion highest;
  const auto read_frags = [&](const std::set<cephfs::Frag>& frags) {
    std::vector<store::ReadRequest> requests;
    requests.reserve(frags.size());
    for (const cephfs::Frag frag : frags) {
      requests.push_back({.object = {job.get_parameters().settings.metadata_pool, "",
                                     cephfs::format_object_name(name.parent, frag.value)},
                          .omap_header = true});
    }
    for (const store::ReadResult& result : job.get_store().read_batch(requests)) {
      if (const auto fnode = evidence::try_decode_fnode(result.omap_header);
          fnode && fnode->version > highest.version)
        highest = {fnode->version, std::cmp_greater(result.mtime_ns, job_start_time_ns)};
    }
  };
  read_frags({cephfs::Frag{}});
  if (highest.version == 0) read_frags(list_possible_frags(name.name));
  if (!highest.is_after_repair) return highest;
  incident.visit_jobs([&](const job::RecoveryJob& writer) {
    for_each_dirfrag_change(writer, name, [&](const plan::ObjectChange& change) {
      const auto fnode =
          evidence::try_decode_fnode(change.omap_header.value_or(plan::ValueChange{}).planned.value_or(""));
      if (fnode)
        highest = {highest.is_after_repair ? fnode->version : std::max(highest.version, fnode->version)};
    });
    return !highest.is_after_repair;
  });
  return highest;
}

std::optional<std::string> read_planned_layout(const Incident& incident, const backup::DentryName& name) {
  std::optional<cephfs::FileLayout> layout;
  // The last plan with the dentry has decided it.
  incident.visit_jobs([&](const job::RecoveryJob& job) {
    for_each_dirfrag_change(job, name, [&](const plan::ObjectChange& change) {
      const auto found = change.omap.find(cephfs::format_dentry_key(name.name));
      if (cephfs::Dentry dentry;
          found != change.omap.end() &&
          evidence::try_decode_dentry(found->second.planned.value_or(""), cephfs::kHeadSnapId, dentry))
        layout = dentry.store.inode.layout;
    });
    return false;
  });
  if (!layout) return std::nullopt;
  if (layout->pool < 0) return "";
  return backup::format_layout(*layout,
                               incident.get_last_job().get_backend().cluster.get_pool(layout->pool).name);
}

void for_each_prior_backtrace(
    const Incident& incident, const std::vector<const LostInode*>& inodes,
    const std::function<void(const LostInode&, const cephfs::Backtrace&)>& consume) {
  const job::RecoveryJob& job = incident.get_last_job();
  const evidence::Settings& settings = job.get_parameters().settings;
  for (size_t first = 0; first < inodes.size(); first += kBatchSize) {
    const auto batch = std::span(inodes).subspan(first, std::min(kBatchSize, inodes.size() - first));
    std::set<uint64_t> keys;
    std::vector<store::ReadRequest> requests;
    for (const LostInode* lost : batch) {
      keys.insert(evidence::get_object_key(lost->inode, 0));
      requests.push_back(
          {.object = {lost->is_directory() ? settings.metadata_pool : settings.data_pools.front(), "",
                      cephfs::format_object_name(lost->inode, 0)},
           .xattrs = true});
    }
    std::map<store::ObjectId, std::string> values;
    incident.visit_jobs([&](const job::RecoveryJob& writer) {
      for_each_change(writer, keys, [&](const plan::ObjectChange& change) {
        if (const auto found = change.xattrs.find(cephfs::kBacktraceXattr); found != change.xattrs.end())
          values.try_emplace(change.object, found->second.prior.value_or(""));
      });
      return false;
    });
    try {
      std::vector<store::ReadResult> results = job.get_backend().store.read_batch(requests);
      for (size_t index = 0; index < results.size(); ++index)
        values.try_emplace(requests[index].object, results[index].xattrs[cephfs::kBacktraceXattr]);
    } catch (const store::StoreError& error) {
      if (!error.is_permission_error()) throw;
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      cephfs::Backtrace backtrace;
      evidence::try_decode([&] { backtrace = cephfs::decode_backtrace(values[requests[index].object]); });
      consume(*batch[index], backtrace);
    }
  }
}

}  // namespace nsrebuild::restore

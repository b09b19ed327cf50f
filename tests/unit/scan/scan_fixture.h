// A hand-built filesystem in the memory store, and the evidence that a scan finds in it.
#pragma once

#include <gmock/gmock.h>

#include "cephfs/backtrace.h"
#include "engine/job.h"
#include "evidence/plain_file.h"
#include "lab/memory/memory_cluster.h"
#include "lab/memory/memory_store.h"
#include "scan/scan.h"

namespace nsrebuild::scan {

using cephfs::InodeNumber;

constexpr store::PoolId kMetadataPool = 1;
constexpr store::PoolId kDataPool = 2;
constexpr InodeNumber kDirectory = cephfs::kFirstRegularInode;
constexpr InodeNumber kFile = cephfs::kFirstRegularInode + 0x1000;

struct ScanResult {
  ScanTotals totals;
  engine::Progress progress;
  std::vector<std::pair<InodeNumber, std::string>> evidence;  // Expanded, in dataset order.
  std::vector<evidence::SystemEvidence> reports;
  std::vector<std::string> system_objects;

  template <class Record>
  std::vector<Record> find_records(InodeNumber inode) const {
    std::vector<Record> records;
    for (const auto& [key_inode, payload] : evidence) {
      if (key_inode != inode) continue;
      const auto record = deserialize<evidence::Evidence>(payload);
      if (const auto* typed = std::get_if<Record>(&record)) records.push_back(*typed);
    }
    return records;
  }

  template <class Report>
  Report find_report(const std::function<bool(const Report&)>& matches) const {
    for (const evidence::SystemEvidence& report : reports) {
      if (const auto* typed = std::get_if<Report>(&report); typed && matches(*typed)) return *typed;
    }
    throw Error("no report matches");
  }
};

// `cluster` has the pools of lab::make_failed_filesystem_state(2, 1).
inline ScanResult scan_store(store::ObjectStore& store, store::Cluster& cluster, const ScanOptions& options,
                             const engine::WorkerOptions& worker, DeviceClient* devices) {
  ScanResult result;
  engine::Program program;
  register_tasks(program.functions, devices);
  program.driver = [&](engine::Coordinator& coordinator, std::string_view) {
    result.totals = run_scan(coordinator, cluster, {kMetadataPool, {kDataPool}, {0, 1}}, options);
    return "";
  };
  const engine::Job job = engine::Job::create_or_join(store, {99, "scan"}, "");
  job.run_request(program, "scan", worker);
  result.progress = job.get_status().progress;
  const auto datasets = job.open_datasets();
  for (auto cursor = datasets->open_cursor(evidence::kEvidenceDataset, {}); cursor->is_valid();
       cursor->advance()) {
    const InodeNumber inode = evidence::get_key_inode(cursor->get_key());
    evidence::expand_payload(inode, cursor->get_payload(), [&](const evidence::Evidence& record) {
      result.evidence.emplace_back(inode, serialize(record));
    });
  }
  for (auto cursor = datasets->open_cursor(evidence::kSystemEvidenceDataset, {}); cursor->is_valid();
       cursor->advance()) {
    result.reports.push_back(cursor->get_record());
  }
  for (auto cursor = datasets->open_cursor(kSystemObjectsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    result.system_objects.emplace_back(cursor->get_payload());
  }
  job.delete_job();
  return result;
}

inline ScanResult scan_store(store::ObjectStore& store, const ScanOptions& options = {ScanPath::kAgent},
                             const engine::WorkerOptions& worker = {.thread_count = 2}) {
  lab::MemoryCluster cluster(lab::make_failed_filesystem_state(2, 1));
  return scan_store(store, cluster, options, worker, nullptr);
}

inline cephfs::InodeStore make_inode_store(InodeNumber inode, uint32_t mode = S_IFREG, uint64_t version = 5) {
  cephfs::InodeStore store{
      cephfs::make_inode(inode, mode | 0644, {1000, 0},
                         S_ISDIR(mode) ? cephfs::FileLayout{} : cephfs::make_default_layout(kDataPool))};
  store.inode.version = version;
  return store;
}

inline std::string encode_primary(cephfs::InodeStore store) {
  return cephfs::encode_dentry(cephfs::make_primary_dentry(std::move(store)));
}

class FilesystemBuilder {
 public:
  void write_metadata(const std::string& name, std::string data) {
    store_.write_object({.object = {kMetadataPool, "", name}, .replace_data = std::move(data)});
  }

  std::string read_metadata(const std::string& name) {
    return store_.read_object({{kMetadataPool, "", name}, store::ByteRange{}}).data;
  }

  void remove_metadata(const std::string& name) {
    store_.write_object({.object = {kMetadataPool, "", name}, .remove = true});
  }

  void write_dirfrag(cephfs::DirfragId dirfrag, std::map<std::string, std::string> entries,
                     std::string header = cephfs::encode_fnode({.version = 77})) {
    store_.write_object(
        {.object = {kMetadataPool, "", cephfs::format_object_name(dirfrag.inode, dirfrag.frag.value)},
         .omap_header = std::move(header),
         .set_omap = std::move(entries)});
  }

  void write_data_object(InodeNumber inode, uint64_t index, std::map<std::string, std::string> xattrs = {},
                         const std::string& rados_namespace = "") {
    store_.write_object({.object = {kDataPool, rados_namespace, cephfs::format_object_name(inode, index)},
                         .replace_data = "data",
                         .set_xattrs = std::move(xattrs)});
  }

  void write_backtrace(InodeNumber inode, std::vector<cephfs::Backpointer> ancestors) {
    write_data_object(inode, 0,
                      {{"parent", cephfs::encode_backtrace({inode, std::move(ancestors), kDataPool})}});
  }

 protected:
  // Small pages, so that listings and omap reads take several.
  lab::MemoryStore store_{{.list_page_size = 200, .max_omap_entries = 7}};
};

}  // namespace nsrebuild::scan

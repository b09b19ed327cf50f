#include "scan/table_reader.h"

#include "cephfs/inode_table.h"
#include "scan/encoding_refusal.h"

namespace nsrebuild::scan {

std::vector<evidence::InodeTableReport> read_inode_tables(store::ObjectReader& reader,
                                                          store::PoolId metadata_pool,
                                                          const std::vector<cephfs::Rank>& ranks) {
  std::vector<store::ReadRequest> requests;
  requests.reserve(ranks.size());
  for (const cephfs::Rank rank : ranks)
    requests.push_back(
        {{metadata_pool, "", cephfs::format_inode_table_object_name(rank)}, store::ByteRange{}});
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  std::vector<evidence::InodeTableReport> reports;
  for (size_t index = 0; index < ranks.size(); ++index) {
    evidence::InodeTableReport& report = reports.emplace_back(evidence::InodeTableReport{ranks[index]});
    report.is_readable = try_decode_object(requests[index].object, [&] {
      const cephfs::InodeRange allowed = cephfs::get_rank_inode_range(report.rank);
      for (const cephfs::InodeRange& range : cephfs::decode_inode_table(results[index].data).free_ranges) {
        const uint64_t offset = range.start - allowed.start;
        evidence::require_plausible(offset < allowed.length && range.length <= allowed.length - offset,
                                    "free range");
        report.free_ranges.emplace_back(range.start, range.length);
      }
    });
    if (!report.is_readable) report.free_ranges.clear();
  }
  return reports;
}

std::optional<cephfs::SnapTable> read_snap_table(store::ObjectReader& reader, store::PoolId metadata_pool) {
  const store::ReadRequest request{{metadata_pool, "", cephfs::kSnapTableObjectName}, store::ByteRange{}};
  const std::string data = reader.read_object(request).data;
  cephfs::SnapTable table;
  const bool is_readable = try_decode_object(request.object, [&] {
    table = cephfs::decode_snap_table(data);
    evidence::require_plausible(table.last_snap < evidence::kSnapIdLimit, "last_snap");
    for (const auto& [id, snapshot] : table.snapshots) {
      evidence::require_plausible(
          id == snapshot.id && id <= table.last_snap && evidence::is_tree_inode(snapshot.inode), "snapshot");
    }
  });
  return is_readable ? std::optional(std::move(table)) : std::nullopt;
}

}  // namespace nsrebuild::scan

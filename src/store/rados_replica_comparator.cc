// Each page of an object is read again until every OSD of its PG has answered, so the selection of the OSDs
// decides only how many reads that takes.
#include "store/rados_replica_comparator.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "store/balanced_reader.h"
#include "store/ceph_json.h"
#include "store/object_comparison.h"
#include "store/object_digest.h"
#include "store/osd_map_history.h"
#include "store/pg_versions.h"
#include "store/placement.h"

namespace nsrebuild::store {
namespace {

// After this many reads of one page for each copy, the monitors are asked whether its PG lacks an OSD.
constexpr int kMaxReadsPerCopy = 2;
constexpr std::chrono::milliseconds kRetryInterval{250};
constexpr int kRecoveryRetryCount = 120;
constexpr int kMinRetryCount = 8;

struct PendingObject {
  ObjectComparison comparison;
  ReplicaResult* result = nullptr;
  int remaining_retry_count = 0;
  int max_reads_per_page = 0;
  uint32_t next_copy_index = 0;
  int remaining_read_count = max_reads_per_page;
  bool is_refused = false;  // An OSD has refused the last read.

  bool is_readable() const { return !comparison.is_complete() && !is_refused && remaining_read_count > 0; }
};

struct PartialDigest {
  size_t request_index = 0;
  ReadRequest next_read;
  std::optional<ObjectDigest> digest;  // Unset for an absent object.
  std::optional<int32_t> osd;          // The sender of the earlier pages.
  bool has_page = false;               // Whether the last read had a result.
  bool has_more_omap = false;
  OmapPageSizer page_sizer;

  void add_page(const ReadResult& page) {
    has_page = true;
    has_more_omap = page.has_more_omap && !page.omap.empty();
    if (!page.exists) return digest.reset();
    if (!digest) {
      digest.emplace(next_read.object.name, page.version, page.size);
      for (const auto& [name, value] : page.xattrs) digest->add_xattr(name, value);
      digest->add_omap_header(page.omap_header);
    }
    for (const auto& [key, value] : page.omap) digest->add_omap_entry(key, value);
    page_sizer.add_page(page);
    if (has_more_omap) next_read.omap_range->start_after = page.omap.back().first;
  }
};

struct PgOsds {
  std::set<int32_t> acting;
  std::set<int32_t> acting_or_up;  // An OSD that is only up is being recovered or backfilled.
};

class RadosReplicaComparator : public ReplicaComparator {
 public:
  RadosReplicaComparator(Cluster& cluster, RadosClient& client, ConnectionOptions options)
      : cluster_(cluster), client_(client), options_(std::move(options)) {}

  std::map<int32_t, uint32_t> query_down_osds() override {
    std::map<int32_t, uint32_t> osds;
    for (const nlohmann::json& osd :
         parse_ceph_json(client_.run_monitor_command({{"prefix", "osd info"}, {"format", "json"}}))) {
      if (osd.at("up") == 0) osds[osd.at("osd")] = osd.at("down_at");
    }
    return osds;
  }

  // A balanced read asserts that the primary is the first acting OSD.
  void require_readable_replicas(PoolId pool) override {
    for (const nlohmann::json& entry :
         read_osd_map(client_, std::nullopt).value("primary_temp", nlohmann::json::array())) {
      if (entry.is_number()) continue;  // Ceph 16 lists the PGs and their OSDs in turn.
      const std::string pg_id = entry.is_object() ? entry.at("pgid") : entry;
      if (!pg_id.starts_with(fmt::format("{}.", pool))) continue;
      const nlohmann::json acting =
          client_.run_monitor_query({{"prefix", "pg map"}, {"pgid", pg_id}}).at("acting");
      if (acting.empty()) continue;
      // The monitors drop a primary_temp that changes nothing.
      throw Error(fmt::format("PG {0} has a primary_temp, with which librados cannot read its replicas; run "
                              "`ceph osd primary-temp {0} {1}`, and repeat the command",
                              pg_id, acting.front().dump()),
                  ExitCode::kRefused);
    }
  }

  void enable_replica_reads(PoolId pool) override {
    const uint32_t pg_count = cluster_.get_pool(pool).pg_count;
    write_version_probes(client_, pool, pg_count, list_pg_indices_by_position(pg_count));
  }

  std::vector<ReplicaResult> compare_copies(PoolId pool, std::span<const ReplicaRequest> requests,
                                            bool waits_for_recovery) override {
    PoolInfo info = cluster_.get_pool(pool);
    std::vector<ReplicaResult> results(requests.size());
    std::vector<PendingObject> objects;
    const int retry_count = waits_for_recovery ? kRecoveryRetryCount : kMinRetryCount;
    // The objects start at different copies, so that each round uses all OSDs of a PG.
    for (uint32_t index = 0; index < requests.size(); ++index) {
      objects.push_back({ObjectComparison(pool, requests[index], info.size), &results[index], retry_count,
                         kMaxReadsPerCopy * static_cast<int>(info.size), index});
    }
    while (true) {
      while (read_pages(objects)) continue;
      std::erase_if(objects, [&](const PendingObject& object) {
        object.result->pg_id = format_pg_id(pool, compute_object_pg(object, info));
        object.result->difference = object.comparison.get_difference();
        object.result->version = object.comparison.get_version();
        object.result->key_count = object.comparison.get_key_count();
        return object.comparison.is_complete();
      });
      if (objects.empty()) return results;
      info = cluster_.get_pool(pool);
      resume_objects(objects, info);
    }
  }

  std::vector<PgCopies> list_pg_copies(PoolId pool) override {
    std::map<int32_t, std::string> hosts;
    const nlohmann::json tree = client_.run_monitor_query({{"prefix", "osd tree"}});
    for (const nlohmann::json& node : tree.at("nodes")) {
      if (node.at("type") != "host") continue;
      for (const nlohmann::json& osd : node.at("children")) hosts[osd] = node.at("name");
    }
    std::vector<PgCopies> pgs;
    for (const PgPlacement& placement : cluster_.list_pg_placements(pool)) {
      PgCopies& pg = pgs.emplace_back(PgCopies{placement.pg_id, placement.range, placement.replica_osds});
      if (placement.primary_osd >= 0) pg.osds.insert(pg.osds.begin(), placement.primary_osd);
      for (const int32_t osd : pg.osds) pg.hosts.push_back(hosts[osd]);
    }
    return pgs;
  }

  std::vector<std::optional<CopyDigest>> digest_copies(PoolId pool, std::span<const ReplicaRequest> requests,
                                                       uint32_t copy_index, uint64_t byte_limit,
                                                       OmapPageSizer& first_page_sizer) override {
    std::vector<std::optional<CopyDigest>> digests(requests.size());
    std::vector<PartialDigest> objects;
    for (size_t index = 0; index < requests.size(); ++index)
      objects.push_back({index, ObjectComparison(pool, requests[index], 1).get_page_request()});
    while (!objects.empty()) {
      std::vector<CopyRequest> reads;
      reads.reserve(objects.size());
      const size_t pending_count = std::min(objects.size(), BalancedReader::kMaxPendingCount);
      for (PartialDigest& object : objects) {
        object.next_read.omap_range->max_entries =
            object.has_page ? object.page_sizer.compute_page_size(byte_limit / pending_count)
                            : first_page_sizer.compute_page_size(byte_limit, pending_count);
        reads.push_back({object.next_read, copy_index});
        object.has_page = false;
      }
      const std::vector<std::optional<int32_t>> osds =
          get_reader().read_objects(reads, [&](size_t index, const ReadResult& result) {
            objects[index].add_page(result);
            first_page_sizer.add_page(result);
          });
      std::vector<PartialDigest> unfinished_objects;
      for (auto osd = osds.begin(); PartialDigest & object : objects) {
        const int32_t sender = osd++->value_or(-1);
        if (sender < 0 || !object.has_page || object.osd.value_or(sender) != sender) continue;
        object.osd = sender;
        if (object.has_more_omap) {
          unfinished_objects.push_back(std::move(object));
        } else {
          digests[object.request_index] =
              object.digest ? CopyDigest{sender, object.digest->get_value(), object.digest->get_checksum()}
                            : CopyDigest{sender, 0, 0};
        }
      }
      objects = std::move(unfinished_objects);
    }
    return digests;
  }

 private:
  static uint32_t compute_object_pg(const PendingObject& object, const PoolInfo& pool) {
    return compute_pg_index(compute_position("", object.comparison.get_page_request().object.name),
                            pool.pg_count);
  }

  BalancedReader& get_reader() {
    const std::lock_guard lock(reader_mutex_);
    if (!reader_) reader_ = std::make_unique<BalancedReader>(options_);
    return *reader_;
  }

  // Reads the current page of each readable object once. Returns false if there is none.
  bool read_pages(std::vector<PendingObject>& objects) {
    std::vector<PendingObject*> read_objects;
    std::vector<CopyRequest> requests;
    for (PendingObject& object : objects) {
      if (!object.is_readable()) continue;
      read_objects.push_back(&object);
      requests.push_back({object.comparison.get_page_request(), object.next_copy_index++});
      ++object.result->read_count;
    }
    if (requests.empty()) return false;
    std::vector<std::optional<PageSummary>> pages(requests.size());
    const std::vector<std::optional<int32_t>> osds = get_reader().read_objects(
        requests, [&](size_t index, const ReadResult& result) { pages[index] = summarize_page(result); });
    for (size_t index = 0; index < requests.size(); ++index) {
      PendingObject& object = *read_objects[index];
      --object.remaining_read_count;
      object.is_refused = !osds[index];
      if (osds[index] && pages[index] && object.comparison.add_page(*osds[index], std::move(*pages[index])))
        object.remaining_read_count = object.max_reads_per_page;
    }
    return true;
  }

  PgOsds query_pg_osds(PoolId pool, uint32_t pg_index) {
    const nlohmann::json mapping = parse_ceph_json(client_.run_monitor_command(
        {{"prefix", "pg map"}, {"pgid", format_pg_id(pool, pg_index)}, {"format", "json"}}));
    PgOsds osds{mapping.at("acting"), mapping.at("up")};
    osds.acting_or_up.insert(osds.acting.begin(), osds.acting.end());
    return osds;
  }

  // Decides for each of `objects` whether it waits for further copies of its current page.
  void resume_objects(std::vector<PendingObject>& objects, const PoolInfo& pool) {
    std::map<uint32_t, PgOsds> pgs;
    std::set<uint32_t> refusing_pgs;
    bool is_waiting = false;
    for (PendingObject& object : objects) {
      const uint32_t pg_index = compute_object_pg(object, pool);
      if (!pgs.contains(pg_index)) pgs[pg_index] = query_pg_osds(pool.id, pg_index);
      const PgOsds& osds = pgs[pg_index];
      std::vector<int32_t> unread_osds;
      std::ranges::copy_if(osds.acting_or_up, std::back_inserter(unread_osds),
                           [&](int32_t osd) { return !object.comparison.has_page_from(osd); });
      const bool was_refused = std::exchange(object.is_refused, false);
      object.remaining_read_count = object.max_reads_per_page;
      if (!unread_osds.empty() && object.remaining_retry_count-- > 0) {
        is_waiting = true;
        if (was_refused) refusing_pgs.insert(pg_index);
        if (std::ranges::none_of(unread_osds, [&](int32_t osd) { return osds.acting.contains(osd); }))
          object.remaining_read_count = 0;
        continue;
      }
      object.result->is_undersized |= std::ssize(osds.acting) < pool.size;
      if (!unread_osds.empty()) object.result->unread_osds = std::move(unread_osds);
      object.comparison.omit_unread_copies();
      // Otherwise the first refusal by an unread OSD would end the round that must confirm a difference.
      if (object.comparison.is_repeating_page()) object.remaining_retry_count = kRecoveryRetryCount;
    }
    if (!refusing_pgs.empty())
      write_version_probes(client_, pool.id, pool.pg_count, {refusing_pgs.begin(), refusing_pgs.end()});
    if (is_waiting) std::this_thread::sleep_for(kRetryInterval);
  }

  Cluster& cluster_;
  RadosClient& client_;
  const ConnectionOptions options_;
  std::mutex reader_mutex_;
  std::unique_ptr<BalancedReader> reader_;
};

}  // namespace

std::unique_ptr<ReplicaComparator> make_rados_replica_comparator(Cluster& cluster, RadosClient& client,
                                                                 const ConnectionOptions& options) {
  return std::make_unique<RadosReplicaComparator>(cluster, client, options);
}

}  // namespace nsrebuild::store

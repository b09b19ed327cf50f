#include "lab/cluster/cluster_spec.h"

#include <fmt/format.h>

namespace nsrebuild::lab {
namespace {

// Options that shorten start-up or let many clusters share a host. journal/lab-cluster.md has their effects.
// The failure detection timeouts keep their defaults or are longer, so that a loaded host evicts no daemon.
constexpr std::string_view kConfTemplate = R"([global]
fsid = {fsid}
mon_host = v2:{monitors}
public_addr = {bind_address}
cluster_addr = {bind_address}
ms_bind_msgr1 = false
ms_bind_port_max = 9999
auth_cluster_required = {auth}
auth_service_required = {auth}
auth_client_required = {auth}
auth_allow_insecure_global_id_reclaim = false
keyring = {directory}/keyring
run_dir = {directory}/run
crash_dir = {directory}/crash
admin_socket = {directory}/run/$name.asok
log_file = {directory}/log/$name.log
log_to_stderr = false
mon_cluster_log_file = {directory}/log/cluster.log
mon_cluster_log_file_level = info
mon_data = {directory}/$name
mgr_data = {directory}/$name
osd_data = {directory}/$name
mds_data = {directory}/$name
mon_allow_pool_delete = true
mon_allow_pool_size_one = true
mon_warn_on_pool_no_redundancy = false
mon_data_avail_warn = 1
mon_data_avail_crit = 1
mon_max_pg_per_osd = 4096
mon_osd_max_initial_pgs = 65536
mon_tick_interval = 1
paxos_propose_interval = 0.02
paxos_min_wait = 0.005
mgr_initial_modules = status
mds_bal_interval = 0
mds_tick_interval = 0.5
mds_beacon_interval = 1
mds_beacon_grace = 120
osd_pool_default_size = {replica_count}
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
osd_crush_initial_weight = 1
osd_class_update_on_start = false
osd_max_scrubs = 0
osd_memory_target = 1500000000
osd_mclock_skip_benchmark = true
bdev_aio_poll_ms = 10
bdev_aio_max_queue_depth = 128
bluestore_fsck_on_mkfs = false
bluestore_block_create = true
bluestore_block_size = {osd_size_bytes}
bluestore_min_alloc_size = 4096
bluestore_debug_enforce_settings = ssd
osd_recovery_sleep_hdd = 0
{overrides}

[client]
admin_socket =
log_file =
)";

}  // namespace

std::string format_ceph_conf(const ClusterSpec& spec, const std::filesystem::path& directory) {
  return fmt::format(kConfTemplate, fmt::arg("fsid", spec.fsid),
                     fmt::arg("monitors", fmt::join(spec.monitor_addresses, ",v2:")),
                     fmt::arg("bind_address", spec.bind_address),
                     fmt::arg("auth", spec.has_cephx ? "cephx" : "none"),
                     fmt::arg("directory", directory.string()), fmt::arg("replica_count", spec.replica_count),
                     fmt::arg("osd_size_bytes", spec.osd_size_bytes),
                     fmt::arg("overrides", fmt::join(spec.conf_overrides, "\n")));
}

}  // namespace nsrebuild::lab

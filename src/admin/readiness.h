// What the command `preflight` adds to a job's preflight: the keys, the agents, and measured speeds. It
// changes nothing, so the filesystem may be in service.
#pragma once

#include "admin/agent_advertisement.h"
#include "admin/preflight.h"
#include "admin/slow_hosts.h"

namespace nsrebuild::admin {

// A host with a primary OSD of the filesystem.
struct StorageServer {
  enum AgentState : uint8_t { kNone, kOtherStatePool, kOtherBuild, kRunning };
  AgentState agent_state = kNone;
  std::set<int32_t> readable_osds;  // Each primary OSD is in one of these three.
  std::set<int32_t> unknown_format_osds;
  std::set<int32_t> inaccessible_osds;
};

struct Readiness {
  Preflight preflight;
  std::map<std::string, StorageServer> servers;  // By CRUSH host.
  std::vector<SlowHost> slow_hosts;
  // The times of a recovery: with the running agents; if those knew every format; and with an agent like this
  // process and device access on every server.
  double seconds = 0;
  double known_format_seconds = 0;
  double best_seconds = 0;
};

// `own` describes the process that would run the job. The result has no slow hosts.
Readiness assess_deployment(Preflight preflight, const AgentAdvertisement& own,
                            std::span<const AgentAdvertisement> agents, double cpu_speed);

// Sets PoolReport::measured_objects_per_second, from a few seconds of reads at most.
void measure_read_speeds(const job::Backend& backend, Preflight& preflight);
// Sets Preflight::journal_bytes. A journal whose header is unreadable or implausible counts as empty.
void measure_journals(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                      Preflight& preflight);
// Returns ScanSetup::cpu_speed for `thread_count` busy threads on this host.
double measure_cpu_speed(engine::Runtime& runtime, uint32_t thread_count);

}  // namespace nsrebuild::admin

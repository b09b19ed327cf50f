// Finds the filesystem's former clients in its session maps and journals, before the scan.
#pragma once

#include <map>
#include <set>
#include <string>

#include "engine/job.h"
#include "evidence/settings.h"
#include "store/cluster.h"

namespace nsrebuild::scan {

// The addresses of each client, by its global id, as `osd blocklist add` takes them. A client that only its
// requests or a corrupt session name has none.
using RecordedClients = std::map<uint64_t, std::set<std::string>>;

void register_client_survey_tasks(engine::TaskRegistry& registry);

// Reads every surviving journal entry, even if it has expired or precedes a reset. Lists the metadata pool
// only if a journal's header does not locate its objects.
RecordedClients survey_recorded_clients(engine::Coordinator& coordinator, store::Cluster& cluster,
                                        const evidence::Settings& settings);

// Returns the indexes of the objects that the survey has found, by the inode of their journal.
std::map<uint64_t, std::set<uint64_t>> list_surveyed_objects(engine::DatasetReader& datasets);

// Fills in each empty entity_name and host from the client's session record, if the survey has found one.
void add_recorded_names(engine::StageRunner& runner, std::vector<store::ClientInstance>& clients);

}  // namespace nsrebuild::scan

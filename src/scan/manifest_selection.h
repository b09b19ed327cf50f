// Copies the manifests of a few PGs into small datasets. Each host has written manifests all over the key
// space, so a task that read the original datasets would first need a merge of all of them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "engine/runtime.h"
#include "engine/stage.h"

namespace nsrebuild::scan {

void register_manifest_selection_task(engine::TaskRegistry& registry);

// Returns, for each of `datasets`, a dataset with its manifests that have an object in `ranges`, which are
// disjoint ranges of get_manifest_key.
std::map<std::string, std::string> select_manifests(engine::StageRunner& runner, engine::Runtime& runtime,
                                                    const std::vector<std::string>& datasets,
                                                    std::vector<engine::KeyRange> ranges,
                                                    const std::string& progress_label);

}  // namespace nsrebuild::scan

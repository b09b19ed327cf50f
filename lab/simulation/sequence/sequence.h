// One seeded sequence of commands, mount writes, MDS starts and outside writes on a damaged filesystem, with
// faults. Its invariants:
//
// 1. Whenever an MDS starts on a complete repair, the tree is one that the Model permits, and passes a scrub.
// 2. While that MDS serves, no process of nsrebuild changes an object of the filesystem.
// 3. After the sequence, a fault-free `recover` succeeds, or its error names a command after which it does.
// 4. No process hangs, or ends with an exception that is not an Error.
#pragma once

#include "lab/simulation/scenario.h"

namespace nsrebuild::lab {

ScenarioResult run_sequence(uint64_t seed);
// Adds what operators do around the commands: another state pool, a recreated MDS map, a clean MDS stop, a
// cleared blocklist, journal replay after a killed command, and commands that they start at once.
ScenarioResult run_operator_sequence(uint64_t seed);

}  // namespace nsrebuild::lab

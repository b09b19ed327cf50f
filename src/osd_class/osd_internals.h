// Access to a PG from inside ceph-osd. The public class SDK reaches only the object of the call, so this code
// uses the OSD's private layouts and symbols. They hold for the builds that osd_internals.cc lists.
#pragma once

#include <memory>
#include <string>

#include "scan/osd_batch.h"

namespace nsrebuild::osd_class {

// Returns the GNU build id of the running executable in hexadecimal, or an empty string.
std::string read_build_id();

// Returns whether `build_id` is that of a tested build of ceph-osd, and every symbol was found.
bool bind_osd_internals(std::string_view build_id);

// Returns the PG of a method call, for the duration of that call. Requires that bind_osd_internals succeeded.
// Throws store::StoreError if the OSD's copy of the PG is incomplete or not in BlueStore.
std::unique_ptr<scan::PgReader> open_pg(void* method_context);

}  // namespace nsrebuild::osd_class

// The entry points of libcls_nsrebuild.so, the object class that scans a PG inside its OSD.
#include <rados/objclass.h>

#include <cerrno>

#include "osd_class/library_copy.h"
#include "osd_class/osd_internals.h"

namespace nsrebuild::osd_class {
namespace {

// No exception may reach the OSD.
int call_scan_batch(cls_method_context_t context, ceph::bufferlist* input, ceph::bufferlist* output) {
  try {
    output->append(scan::scan_batch(*open_pg(context), input->to_str()));
    return 0;
  } catch (const store::StoreError& error) {
    return -error.get_error_number();
  } catch (const std::exception& error) {
    CLS_ERR("%s", error.what());
    return -EINVAL;
  }
}

}  // namespace
}  // namespace nsrebuild::osd_class

CLS_INIT(nsrebuild) {
  using namespace nsrebuild;
  if (!osd_class::detach_library_from_file())
    CLS_ERR("class nsrebuild cannot copy itself into memory (errno %d); do not overwrite its file", errno);
  const std::string build_id = osd_class::read_build_id();
  if (!osd_class::bind_osd_internals(build_id)) {
    CLS_ERR("class nsrebuild is disabled: it was not tested with ceph-osd build %s", build_id.c_str());
    return;
  }
  cls_handle_t class_handle = nullptr;
  cls_method_handle_t method_handle = nullptr;
  cls_register(scan::kClassName, &class_handle);
  cls_register_cxx_method(class_handle, scan::kScanMethodName, CLS_METHOD_RD, osd_class::call_scan_batch,
                          &method_handle);
}

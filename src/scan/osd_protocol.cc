#include "scan/osd_protocol.h"

namespace nsrebuild::scan {

std::string_view get_evidence_fingerprint() { return NSREBUILD_EVIDENCE_FINGERPRINT; }

}  // namespace nsrebuild::scan

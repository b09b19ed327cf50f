#include "verify/records.h"

#include <fmt/format.h>

#include "base/text.h"
#include "evidence/inode_key.h"
#include "verify/verify.h"

namespace nsrebuild::verify {

void report_violation(engine::TaskContext& context, std::string_view code, InodeNumber inode,
                      std::string detail) {
  context.add_counter(fmt::format("{}{}", kViolationCounterPrefix, code), 1);
  context.get_output(kViolationsDataset)
      .append_record(evidence::get_inode_key(inode), Violation{std::string(code), inode, std::move(detail)});
}

std::string format_link(InodeNumber parent, std::string_view name) {
  return fmt::format("{:#x}/{}", parent, escape_name(name));
}

}  // namespace nsrebuild::verify

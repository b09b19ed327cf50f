#include "store/library_symbols.h"

#include <absl/strings/match.h>
#include <dlfcn.h>
#include <link.h>

#include <span>

namespace nsrebuild::store {
namespace {

// Returns the value of `tag` in the program's dynamic section, or 0. glibc has relocated the addresses in it.
Elf64_Xword get_dynamic_value(Elf64_Sxword tag) {
  for (const Elf64_Dyn* entry = _DYNAMIC; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  return 0;
}

template <typename Element>
const Element* get_dynamic_table(Elf64_Sxword tag) {
  return reinterpret_cast<const Element*>(get_dynamic_value(tag));  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

std::vector<std::string> list_missing_library_functions() {
  const auto* const symbols = get_dynamic_table<Elf64_Sym>(DT_SYMTAB);
  const auto* const names = get_dynamic_table<char>(DT_STRTAB);
  const std::span relocations(get_dynamic_table<Elf64_Rela>(DT_JMPREL),
                              get_dynamic_value(DT_PLTRELSZ) / sizeof(Elf64_Rela));
  std::vector<std::string> missing_names;
  for (const Elf64_Rela& relocation : relocations) {
    const char* const name = names + symbols[ELF64_R_SYM(relocation.r_info)].st_name;
    const bool is_from_ceph = absl::StrContains(name, "rados") || absl::StrContains(name, "ceph");
    if (is_from_ceph && dlsym(RTLD_DEFAULT, name) == nullptr) missing_names.emplace_back(name);
  }
  return missing_names;
}

}  // namespace nsrebuild::store

// Helpers for the private symbols and layouts of ceph-osd.
#pragma once

#include <dlfcn.h>

#include <cstddef>
#include <typeinfo>

namespace nsrebuild::osd_class {

template <class Pointer>
bool bind_symbol(Pointer& pointer, const char* name) {
  pointer = reinterpret_cast<Pointer>(dlsym(RTLD_DEFAULT, name));
  return pointer != nullptr;
}

template <class Member>
Member& get_member(void* object, size_t offset) {
  return *reinterpret_cast<Member*>(static_cast<char*>(object) + offset);
}

// Stands for any polymorphic class of the OSD.
struct Polymorphic {
  virtual ~Polymorphic() = default;
};

inline bool has_type(void* object, const std::type_info* type) {
  const auto* polymorphic = static_cast<Polymorphic*>(object);
  return polymorphic != nullptr && typeid(*polymorphic) == *type;
}

}  // namespace nsrebuild::osd_class

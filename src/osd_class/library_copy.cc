#include "osd_class/library_copy.h"

#include <elf.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <span>

// The linker defines it as the start of the library's first segment.
extern "C" const Elf64_Ehdr
    __ehdr_start;  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)

namespace nsrebuild::osd_class {
namespace {

// Anonymous memory cannot become executable under systemd's MemoryDenyWriteExecute, which ceph-osd has.
bool replace_mapping(char* address, size_t length, int protection) {
  const int descriptor = memfd_create("libcls_nsrebuild.so", MFD_CLOEXEC);
  if (descriptor < 0) return false;
  const bool is_replaced =
      write(descriptor, address, length) == static_cast<ssize_t>(length) &&
      mmap(address, length, protection, MAP_PRIVATE | MAP_FIXED, descriptor, 0) != MAP_FAILED;
  close(descriptor);
  return is_replaced;
}

}  // namespace

bool detach_library_from_file() {
  char* const base = const_cast<char*>(reinterpret_cast<const char*>(&__ehdr_start));
  const std::span segments(reinterpret_cast<const Elf64_Phdr*>(base + __ehdr_start.e_phoff),
                           __ehdr_start.e_phnum);
  const uint64_t page_mask = getpagesize() - 1;
  for (const Elf64_Phdr& segment : segments) {
    const uint64_t begin = segment.p_vaddr & ~page_mask;
    const uint64_t end = segment.p_vaddr + segment.p_memsz;
    const int protection = PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                           ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    if (segment.p_type == PT_LOAD &&
        !replace_mapping(base + begin, ((end + page_mask) & ~page_mask) - begin, protection))
      return false;
    // This header follows those of the loaded segments.
    if (segment.p_type == PT_GNU_RELRO) mprotect(base + begin, (end & ~page_mask) - begin, PROT_READ);
  }
  return true;
}

}  // namespace nsrebuild::osd_class

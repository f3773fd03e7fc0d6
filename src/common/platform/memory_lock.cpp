#include "common/platform/memory_lock.h"

#include <link.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <cerrno>
#include <span>
#include <string_view>
#include <vector>

#include "common/base/shortfalls.h"
#include "common/platform/capabilities.h"

namespace cotime::platform {
namespace {

struct AddressRange {
  std::uintptr_t begin;
  std::uintptr_t end;
};

// Adds the code, constants and initialized data of one program or library. They lie between its symbol
// tables, which serve the loader, and its unwind tables, which serve exceptions.
int add_code_of(dl_phdr_info* object, std::size_t /*size*/, void* ranges) {
  // Only threads that wait for a disk anyway call SQLite.
  if (std::string_view{object->dlpi_name}.find("libsqlite3") != std::string_view::npos) return 0;
  const std::span segments{object->dlpi_phdr, object->dlpi_phnum};
  const auto unwind_tables = std::ranges::find(segments, PT_GNU_EH_FRAME, &Elf64_Phdr::p_type);
  bool past_symbols = false;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    const bool is_code = (segment.p_flags & PF_X) != 0;
    past_symbols |= is_code;
    Elf64_Addr end = segment.p_vaddr + segment.p_filesz;
    if (!is_code && unwind_tables != segments.end() && unwind_tables->p_vaddr >= segment.p_vaddr)
      end = std::min(end, unwind_tables->p_vaddr);
    if (past_symbols) {
      static_cast<std::vector<AddressRange>*>(ranges)->push_back(
          {object->dlpi_addr + segment.p_vaddr, object->dlpi_addr + end});
    }
  }
  return 0;
}

// It reads the pages in, since the first recovery runs code that nothing has run before. Gives an errno, or
// 0.
int lock_code() {
  std::vector<AddressRange> ranges;
  ::dl_iterate_phdr(add_code_of, &ranges);  // It holds the loader's lock, so the disk is read afterwards.
  for (const auto [begin, end] : ranges) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    if (::mlock(reinterpret_cast<const void*>(begin), end - begin) != 0) return errno;
  }
  return 0;
}

// It locks each page at its first use, so no more memory is used than before. But the kernel counts whole
// mappings against the limit, and would fail a later allocation or thread at any finite one.
int lock_data() {
  rlimit limit{};
  ::getrlimit(RLIMIT_MEMLOCK, &limit);
  if (limit.rlim_cur != RLIM_INFINITY && !has_capability(CAP_IPC_LOCK)) return ENOMEM;
  return ::mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0 ? 0 : errno;
}

bool has_swap_space() {
  struct sysinfo machine{};
  return ::sysinfo(&machine) != 0 || machine.totalswap > 0;
}

}  // namespace

void MemoryLock::renew() {
  int error = 0;
  if (!has_code_) {
    error = lock_code();
    has_code_ = error == 0;
  }
  if (has_code_ && !has_data_ && has_swap_space()) {
    error = lock_data();
    has_data_ = error == 0;
  }
  note_shortfall(Shortfall::kMemoryLock, error);
}

}  // namespace cotime::platform

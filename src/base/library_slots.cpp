#include "base/library_slots.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <span>

namespace tessel {

bool LibrarySlot::redirect(const void* target) const {
  const std::uintptr_t page = sysconf(_SC_PAGESIZE);
  const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(place) / page * page;
  if (mprotect(reinterpret_cast<void*>(start), page, PROT_READ | PROT_WRITE) < 0) return false;
  *place = reinterpret_cast<std::uintptr_t>(target) + offset;
  return true;
}

const link_map& map_of(void* library) {
  link_map* map = nullptr;
  dlinfo(library, RTLD_DI_LINKMAP, &map);
  return *map;
}

std::vector<LibrarySlot> slots_of(const link_map& library) {
  std::map<Elf64_Sxword, Elf64_Addr> tags;
  for (const Elf64_Dyn* entry = library.l_ld; entry->d_tag != DT_NULL; ++entry)
    tags[entry->d_tag] = entry->d_un.d_ptr;
  // The loader makes these absolute, unless they are in memory that it cannot write.
  const auto address = [&](Elf64_Sxword tag) {
    return tags[tag] + (tags[tag] < library.l_addr ? library.l_addr : 0);
  };
  const auto* symbols = reinterpret_cast<const Elf64_Sym*>(address(DT_SYMTAB));
  const auto* texts = reinterpret_cast<const char*>(address(DT_STRTAB));
  std::vector<LibrarySlot> slots;
  for (const auto& [table, bytes] : {std::pair{DT_JMPREL, DT_PLTRELSZ}, {DT_RELA, DT_RELASZ}}) {
    for (const Elf64_Rela& use : std::span(reinterpret_cast<const Elf64_Rela*>(address(table)),
                                           tags[bytes] / sizeof(Elf64_Rela))) {
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(use.r_info)];
      const Elf64_Addr place = library.l_addr + use.r_offset;
      if (symbol.st_name == 0 || ELF64_ST_TYPE(symbol.st_info) == STT_TLS ||
          place % sizeof(std::uintptr_t) != 0)
        continue;
      slots.push_back({texts + symbol.st_name, reinterpret_cast<std::uintptr_t*>(place),
                       std::uintptr_t(use.r_addend)});
    }
  }
  return slots;
}

}  // namespace tessel

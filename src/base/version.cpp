#include "base/version.h"

#include <fmt/format.h>
#include <link.h>

#include <span>

namespace tessel {
namespace {

/// Finds the hash that the linker left in the program's notes.
int read_build_id(dl_phdr_info* program, std::size_t, void* into) {
  for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    const auto* next = reinterpret_cast<const unsigned char*>(program->dlpi_addr + segment.p_vaddr);
    const auto padded = [](std::size_t size) { return (size + 3) / 4 * 4; };
    for (const auto* end = next + segment.p_memsz; next < end;) {
      const auto& note = *reinterpret_cast<const ElfW(Nhdr)*>(next);
      const unsigned char* contents = next + sizeof note + padded(note.n_namesz);
      if (note.n_type == NT_GNU_BUILD_ID) {
        *static_cast<std::string*>(into) =
            fmt::format("{:02x}", fmt::join(contents, contents + 6, ""));
      }
      next = contents + padded(note.n_descsz);
    }
  }
  return 1;  // The program comes first, and its libraries are of no interest.
}

}  // namespace

const std::string& version() {
  static const std::string text = [] {
    std::string build = "unknown";
    ::dl_iterate_phdr(read_build_id, &build);
    return fmt::format("{} (build {})", TESSEL_VERSION, build);
  }();
  return text;
}

}  // namespace tessel

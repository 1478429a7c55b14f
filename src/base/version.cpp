#include "base/version.h"

#include <fmt/format.h>
#include <link.h>

#include <span>

// Null in any program but `tessel` itself.
extern "C" [[gnu::weak]] const char tessel_source_id[];
extern "C" [[gnu::weak]] const char tessel_commit[];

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

const std::string& program_id() {
  static const std::string id = [] {
    std::string found = "unknown";
    ::dl_iterate_phdr(read_build_id, &found);
    return found;
  }();
  return id;
}

const std::string& version() {
  static const std::string text = fmt::format("{} (build {})", TESSEL_VERSION,
                                              tessel_source_id ? tessel_source_id : program_id());
  return text;
}

std::string commit() { return tessel_commit ? tessel_commit : "unknown"; }

}  // namespace tessel

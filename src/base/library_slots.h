// The places in a loaded library at which the loader has put the addresses of named things.
#pragma once

#include <link.h>

#include <cstdint>
#include <vector>

namespace tessel {

struct LibrarySlot {
  const char* name;
  std::uintptr_t* place;
  std::uintptr_t offset;  // From the thing's address.

  void* target() const { return reinterpret_cast<void*>(*place - offset); }
  /// Makes the library use something else by that name. False if the system forbids it.
  [[nodiscard]] bool redirect(const void* target) const;
};

/// Of a handle from dlopen.
const link_map& map_of(void* library);
std::vector<LibrarySlot> slots_of(const link_map& library);

}  // namespace tessel

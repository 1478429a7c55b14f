#include "base/running_externs.h"

#include <dlfcn.h>

#include <cfenv>
#include <cstring>
#include <set>

#include "base/errors.h"
#include "base/library_slots.h"

namespace tessel {
namespace {

RunningExterns private_record;
RunningExterns* own_record = &private_record;

std::vector<const link_map*> loaded_objects() {
  std::vector<const link_map*> objects;
  for (const link_map* map = &map_of(dlopen(nullptr, RTLD_NOW)); map; map = map->l_next)
    objects.push_back(map);
  return objects;
}

std::set<std::string> our_objects;  // What was loaded before any `extern` library.

bool is_ours(const void* address) {
  Dl_info found;
  link_map* object = nullptr;
  return dladdr1(address, &found, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) &&
         our_objects.contains(object->l_name);
}

/// False once a constructor has stored something else there. Only the loader can find libc's
/// `step`.
bool holds_our_namesake(const LibrarySlot& slot) {
  Dl_info found;
  return is_ours(slot.target()) && (slot.target() == dlsym(RTLD_DEFAULT, slot.name) ||
                                    (dladdr(slot.target(), &found) && found.dli_sname &&
                                     std::strcmp(found.dli_sname, slot.name) == 0));
}

/// The loader looks for a name in our libraries first, so it takes a user's `step`, `gamma` or
/// `deflate` for that of libc, libm or zlib. This gives `object` what it has in a program that is
/// linked with `library`. RTLD_DEEPBIND would also part it from our `environ` and `std::cout`.
void prefer_own_names(void* library, const link_map& object) {
  for (const LibrarySlot& slot : slots_of(object)) {
    if (slot.name[0] == '_') continue;  // There must be only one runtime of C and of C++.
    const void* own = dlsym(library, slot.name);
    if (own && own != slot.target() && !is_ours(own) && holds_our_namesake(slot) &&
        !slot.redirect(own))
      throw_errno(std::string("cannot link ") + object.l_name);
  }
}

}  // namespace

void* load_extern_library(const std::string& path) {
  if (our_objects.empty())
    for (const link_map* object : loaded_objects()) our_objects.insert(object->l_name);
  const std::size_t earlier = loaded_objects().size();
  std::fenv_t arithmetic;
  std::fegetenv(&arithmetic);
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  std::fesetenv(&arithmetic);
  if (!library) return nullptr;
  // One that brings an allocator must go on using ours, as the C library does.
  if (const void* allocator = dlsym(library, "malloc"); allocator && !is_ours(allocator))
    return library;
  const std::vector<const link_map*> objects = loaded_objects();
  for (std::size_t i = earlier; i < objects.size(); ++i) prefer_own_names(library, *objects[i]);
  return library;
}

FoundExtern find_extern_function(void* library, const std::string& symbol) {
  void* const address = library ? dlsym(library, symbol.c_str()) : nullptr;
  if (!address) {
    const char* reason = dlerror();
    return {.trouble = reason ? reason : "its address is null"};
  }
  if (is_ours(address) && !our_objects.contains(map_of(library).l_name))
    return {.trouble =
                "only a library of the system's has that name. Yours needs `extern \"C\"` in C++, "
                "and `bind(c)` in Fortran"};
  return {address};
}

RunningExterns& RunningExterns::own() { return *own_record; }
void RunningExterns::keep_in(RunningExterns& shared) { own_record = &shared; }

void RunningExterns::name_externs(const std::vector<std::string>& names) {
  for (std::size_t i = 0; i < std::min(names.size(), names_.size()); ++i) {
    names_[i] = {};
    names[i].copy(names_[i].data(), names_[i].size());
  }
}

std::string RunningExterns::running_extern() const {
  for (const Thread& thread : threads_) {
    const std::int64_t running = thread.running;
    if (running < 1 || running > std::ssize(names_)) continue;
    const auto& name = names_[running - 1];
    return {name.data(), strnlen(name.data(), name.size())};
  }
  return "";
}

}  // namespace tessel

#include "runtime/loaded_kernels.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <link.h>
#include <sys/mman.h>

#include <filesystem>
#include <set>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/library_slots.h"
#include "base/processor.h"
#include "base/running_externs.h"

namespace tessel::runtime {
namespace {

const std::string& best_object(const job::Executable& executable) {
  const std::vector<std::string> levels = processor_levels();
  for (const std::string& level : levels)
    if (const auto found = executable.kernels.find(level); found != executable.kernels.end())
      return found->second;
  throw UserError(fmt::format(
      "the program was compiled for newer processors than this machine's, which is {}; start the "
      "job from the oldest of its machines",
      levels.front()));
}

}  // namespace

LoadedKernels::LoadedKernels(const job::Job& job, const plan::Plan& plan)
    : file_(memfd_create("tessel-kernels", MFD_CLOEXEC), "the kernels' memory file"),
      handle_(nullptr, dlclose) {
  if (!file_) throw_errno("cannot make a memory file for the kernels");
  if (job.executable.kernels.empty()) return;  // It only reads another build's checkpoint.
  file_.write(best_object(job.executable));
  handle_.reset(dlopen(path_to(file_).c_str(), RTLD_NOW | RTLD_LOCAL));
  if (!handle_) throw WorldError(fmt::format("cannot load the program's kernels: {}", dlerror()));
  std::vector<std::string> names;
  for (const plan::Extern& function : plan.externs) {
    load_extern(job, plan, function);
    names.push_back(function.symbol);
  }
  RunningExterns::own().name_externs(names);
  list_libraries();
}

/// If the loader keeps the object, it would take the next one at that path for this one.
LoadedKernels::~LoadedKernels() {
  handle_.reset();
  if (dlopen(path_to(file_).c_str(), RTLD_NOW | RTLD_NOLOAD)) file_.release();
}

void LoadedKernels::list_libraries() {
  std::set<const link_map*> listed;
  const auto add = [&](const link_map* map) {
    if (*map->l_name == '\0' || !listed.insert(map).second) return;
    // It is not shortened, since "link/.." is not the folder that holds the link.
    const std::filesystem::path path = std::filesystem::absolute(map->l_name);
    // Machines may find a library in different folders, so namesakes are told apart by their order.
    std::string name = path.filename();
    while (libraries_.contains(name)) name += "/";
    libraries_[name] = path;
  };
  for (const Handle& library : extern_libraries_) add(&map_of(library.get()));
  // The loader lists objects in the order in which it loaded them.
  for (const link_map* map = map_of(handle_.get()).l_next; map; map = map->l_next) add(map);
}

void LoadedKernels::load_extern(const job::Job& job, const plan::Plan& plan,
                                const plan::Extern& function) {
  const bool is_there = files::expect_known_guests(job.guests, function.library);
  void* const library = is_there ? load_extern_library(function.library) : nullptr;
  if (library) extern_libraries_.emplace_back(library, dlclose);
  const auto [address, trouble] = find_extern_function(library, function.symbol);
  if (!address)
    throw UserError(render(
        plan.sources,
        {.code = "extern",
         .message = fmt::format("cannot load `{}` from `{}`", function.symbol, function.library),
         .labels = {{function.span, ""}},
         .notes = {is_there ? trouble : "there is no such file"},
         .help = "the library must be on every machine: give its full path, or set "
                 "LD_LIBRARY_PATH"}));
  externs_.push_back(address);
}

void* LoadedKernels::symbol(const std::string& name) const {
  void* const address = dlsym(handle_.get(), name.c_str());
  TESSEL_CHECK(address, "the kernels lack " + name);
  return *static_cast<void* const*>(address);
}

kernel::ScalarKernel LoadedKernels::scalar_kernel(plan::KernelId id) const {
  return reinterpret_cast<kernel::ScalarKernel>(symbol(fmt::format("tessel_kernel_{}", id.value)));
}

kernel::BlockKernel LoadedKernels::block_kernel(plan::KernelId id) const {
  return reinterpret_cast<kernel::BlockKernel>(symbol(fmt::format("tessel_kernel_{}", id.value)));
}

kernel::TraversalKernel LoadedKernels::traversal_kernel(plan::KernelId id) const {
  return reinterpret_cast<kernel::TraversalKernel>(
      symbol(fmt::format("tessel_kernel_{}", id.value)));
}

kernel::ProductKernel LoadedKernels::product_kernel(plan::KernelId id) const {
  return reinterpret_cast<kernel::ProductKernel>(symbol(fmt::format("tessel_kernel_{}", id.value)));
}

const kernel::Reducer& LoadedKernels::reducer(plan::ReductionId id) const {
  return *static_cast<const kernel::Reducer*>(symbol(fmt::format("tessel_reducer_{}", id.value)));
}

}  // namespace tessel::runtime

#include "compiler/arithmetic_probe.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <memory>

#include "base/errors.h"
#include "base/file.h"

namespace tessel::compiler {

const std::string_view kArithmeticProbe = R"(
static double hide(double value) { volatile double hidden = value; return hidden; }
extern "C" const char* fault() {
  const double one = hide(1), zero = hide(0), big = hide(1e17), near = hide(1 + 0x1p-30);
  const double nan = hide(zero / hide(0));
  if (hide((one + big) - big) != 0) return "reorders sums, or keeps extra digits";
  if (nan == nan) return "assumes that no number is NaN";
  if (hide(hide(3) / 10) != 0.3) return "multiplies in place of dividing";
  if (hide(one / hide(hide(hide(-1) * zero) + 0.0)) < 0) return "ignores the sign of zero";
  if (hide(near * near - one) != 0x1p-29) return "fuses products with sums";
  return nullptr;
}
)";

std::optional<std::string> fault_of_arithmetic(std::string_view library) {
  // A temporary folder may forbid running what is in it.
  const FileDescriptor file(::memfd_create("probe", MFD_CLOEXEC));
  if (!file) throw_errno("cannot test the C++ compiler");
  file.write(library);
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  const std::unique_ptr<void, int (*)(void*)> loaded(::dlopen(path.c_str(), RTLD_NOW), ::dlclose);
  void* const entry = loaded ? ::dlsym(loaded.get(), "fault") : nullptr;
  if (!entry) return fmt::format("makes code that cannot be loaded ({})", ::dlerror());
  const char* const fault = reinterpret_cast<const char* (*)()>(entry)();
  if (!fault) return std::nullopt;
  return fault;
}

}  // namespace tessel::compiler

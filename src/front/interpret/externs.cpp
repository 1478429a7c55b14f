#include "front/interpret/externs.h"

#include <dlfcn.h>
#include <ffi.h>
#include <fmt/core.h>

#include "base/errors.h"

namespace tessel::interpret {
namespace {

ffi_type* describe(const Type& type) {
  switch (type.kind) {
    case Type::Kind::boolean:
      return &ffi_type_uint8;
    case Type::Kind::i32:
      return &ffi_type_sint32;
    case Type::Kind::i64:
      return &ffi_type_sint64;
    case Type::Kind::f32:
      return &ffi_type_float;
    case Type::Kind::f64:
      return &ffi_type_double;
    case Type::Kind::c64:
      return &ffi_type_complex_float;
    case Type::Kind::c128:
      return &ffi_type_complex_double;
    default:
      TESSEL_UNREACHABLE("an extern function takes and gives only scalars");
  }
}

}  // namespace

ExternAddress find_extern(const Sources& sources, const tree::Extern& function) {
  void* library = dlopen(function.library.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (void* address = library ? dlsym(library, function.symbol.c_str()) : nullptr)
    return reinterpret_cast<ExternAddress>(address);
  const char* reason = dlerror();
  throw UserError(render(
      sources,
      {.code = "extern",
       .message = fmt::format("cannot load `{}` from `{}`", function.symbol, function.library),
       .labels = {{function.span}},
       .notes = {reason ? reason : "its address is null"},
       .help = "give the library's full path, and declare a C++ function `extern \"C\"`"}));
}

Bytes call_extern(const tree::Extern& function, ExternAddress address, std::span<Bytes> arguments) {
  std::vector<ffi_type*> types;
  std::vector<void*> values;
  for (const Type& type : function.parameters) types.push_back(describe(type));
  for (Bytes& argument : arguments) values.push_back(argument.data());
  ffi_cif call;
  const ffi_status status =
      ffi_prep_cif(&call, FFI_DEFAULT_ABI, types.size(), describe(function.result), types.data());
  TESSEL_CHECK(status == FFI_OK, "libffi refused a signature");

  // libffi widens a narrow result to a whole register.
  Bytes result(std::max(size_of(function.result), sizeof(ffi_arg)));
  ffi_call(&call, address, result.data(), values.data());
  result.resize(size_of(function.result));
  return result;
}

}  // namespace tessel::interpret

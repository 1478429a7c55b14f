#include "front/interpret/externs.h"

#include <ffi.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "base/kernel/arithmetic_mode.h"
#include "base/running_externs.h"
#include "base/types/values.h"

namespace tessel::interpret {
namespace {

ffi_type* describe(const Type& type) {
  using enum Type::Kind;
  static const std::map<Type::Kind, ffi_type*> kByValue = {{boolean, &ffi_type_uint8},
                                                           {i32, &ffi_type_sint32},
                                                           {i64, &ffi_type_sint64},
                                                           {f32, &ffi_type_float},
                                                           {f64, &ffi_type_double}};
  return kByValue.at(type.kind);
}

}  // namespace

ExternAddress find_extern(const Sources& sources, const tree::Extern& function) {
  const auto [address, trouble] =
      find_extern_function(load_extern_library(function.library), function.symbol);
  if (address) return reinterpret_cast<ExternAddress>(address);
  throw UserError(render(
      sources,
      {.code = "extern",
       .message = fmt::format("cannot load `{}` from `{}`", function.symbol, function.library),
       .labels = {{function.span}},
       .notes = {trouble},
       .help = "give the library's full path, and declare a C++ function `extern \"C\"`"}));
}

Bytes call_extern(const tree::Extern& function, ExternAddress address, std::span<Bytes> arguments,
                  const Type& outcome) {
  std::vector<ffi_type*> types;
  std::vector<void*> pointers(arguments.size()), values;
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    const tree::Extern::Parameter& parameter = function.parameters[i];
    pointers[i] = arguments[i].data();
    types.push_back(parameter.is_pointer() ? &ffi_type_pointer : describe(parameter.type));
    const bool is_as_passed = !parameter.is_pointer() || parameter.type.kind == Type::Kind::table;
    values.push_back(is_as_passed ? pointers[i] : &pointers[i]);
  }
  ffi_cif call;
  const ffi_status status =
      ffi_prep_cif(&call, FFI_DEFAULT_ABI, types.size(),
                   function.result ? describe(*function.result) : &ffi_type_void, types.data());
  TESSEL_CHECK(status == FFI_OK, "libffi refused a signature");
  Bytes result(sizeof(ffi_arg));  // libffi widens a narrow result to a whole register.
  RunningExterns& running = RunningExterns::own();
  running.name_externs({function.symbol});
  *running.running_in(0) = 1;
  kernel::keeping_mode(ffi_call, &call, address, result.data(), values.data());
  *running.running_in(0) = 0;

  std::vector<Bytes> parts;
  for (std::size_t i = 0; i < arguments.size(); ++i)
    if (function.parameters[i].inout) parts.push_back(arguments[i]);
  if (function.result)
    parts.emplace_back(result.begin(), result.begin() + size_of(*function.result));
  if (parts.size() == 1) return parts[0];
  Bytes all(size_of(outcome));
  for (std::size_t i = 0; i < parts.size(); ++i)
    std::ranges::copy(parts[i], all.begin() + offset_of(outcome, i));
  return all;
}

std::unique_ptr<kernel::Row, void (*)(void*)> call_for_row(tree::Extern function,
                                                           ExternAddress address,
                                                           std::vector<Bytes> arguments,
                                                           std::int64_t& room,
                                                           std::int64_t& count) {
  const Type pointer = Type::table(*function.entry);
  function.parameters.insert(function.parameters.end(), {{pointer}, {pointer}, {Type::integer()}});
  const auto call = [&](std::int64_t* positions, void* values, std::int64_t given) {
    std::vector<Bytes> all = arguments;
    all.insert(all.end(), {to_bytes(positions), to_bytes(values), to_bytes(given)});
    return from_bytes<std::int64_t>(call_extern(function, address, all, Type::integer()).data());
  };
  return {kernel::collect_row(room, count, size_of(*function.entry), call), std::free};
}

}  // namespace tessel::interpret

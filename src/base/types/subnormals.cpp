#include "base/types/subnormals.h"

#include <cstring>

namespace tessel {
namespace {

#ifdef __x86_64__
constexpr std::uint64_t kFlushBits = 0x8040;  // Flush to zero (FTZ), and denormals are zero (DAZ).
std::uint64_t control_register() { return __builtin_ia32_stmxcsr(); }
void set_control_register(std::uint64_t bits) { __builtin_ia32_ldmxcsr(std::uint32_t(bits)); }
#else
constexpr std::uint64_t kFlushBits = 1 << 24;  // FZ, in ARM's FPCR.
std::uint64_t control_register() { return __builtin_aarch64_get_fpcr64(); }
void set_control_register(std::uint64_t bits) { __builtin_aarch64_set_fpcr64(bits); }
#endif

void set_mode(Subnormals subnormals) {
  const std::uint64_t others = control_register() & ~kFlushBits;
  set_control_register(subnormals == Subnormals::flushed ? others | kFlushBits : others);
}

/// Works on the bits, so that it does the same in either mode.
template <class Bits, Bits kExponent>
void flush_floats(std::byte* floats, std::size_t bytes) {
  constexpr Bits kSign = ~(~Bits(0) >> 1);
  for (std::byte* place = floats; place < floats + bytes; place += sizeof(Bits)) {
    Bits bits;
    std::memcpy(&bits, place, sizeof bits);
    bits = bits & kExponent ? bits : bits & kSign;
    std::memcpy(place, &bits, sizeof bits);
  }
}

}  // namespace

SubnormalMode::SubnormalMode(Subnormals subnormals) : before_(current()) { set_mode(subnormals); }
SubnormalMode::~SubnormalMode() { set_mode(before_); }

Subnormals SubnormalMode::current() {
  return control_register() & kFlushBits ? Subnormals::flushed : Subnormals::kept;
}

bool has_met_subnormal() {
#ifdef __x86_64__
  constexpr std::uint64_t kFlag = 2;  // Denormal operand (DE).
  const std::uint64_t status = control_register();
  if (status & kFlag) set_control_register(status & ~kFlag);
  return status & kFlag;
#else
  return false;  // ARM's processors take them at full speed.
#endif
}

void flush_subnormals(const Type& type, std::byte* values, std::int64_t count) {
  using enum Type::Kind;
  const std::size_t bytes = size_of(type);
  if (type.kind == f32 || type.kind == c64)
    flush_floats<std::uint32_t, 0x7f800000>(values, count * bytes);
  if (type.kind == f64 || type.kind == c128)
    flush_floats<std::uint64_t, 0x7ff0000000000000>(values, count * bytes);
  if (type.kind == small) flush_subnormals(type.fields[0], values, count * type.length);
  if (type.kind == tuple)
    for (std::size_t field = 0; field < type.fields.size(); ++field)
      for (std::int64_t i = 0; i < count; ++i)
        flush_subnormals(type.fields[field], values + i * bytes + offset_of(type, field));
}

}  // namespace tessel

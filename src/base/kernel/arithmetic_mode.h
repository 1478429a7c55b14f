// An extern function may change how the processor rounds, or make it flush subnormal numbers. That
// must end with the call, or an answer would depend on which thread had made it.
#pragma once

namespace tessel::kernel {

/// Puts the mode back as it found it. Unlike fegetenv, that costs only a few cycles.
class KeptMode {
 public:
  KeptMode() : before_(now()) {}
  KeptMode(const KeptMode&) = delete;
  ~KeptMode() {
    if (const unsigned long after = now(); (after ^ before_) & ~kFlags) set(before_);
  }

 private:
#ifdef __x86_64__
  static constexpr unsigned long kFlags = 0x3f;  // These only record exceptions.
  /// The mode of `long double` lies above that of the other types.
  static unsigned long now() {
    unsigned vector;
    unsigned short x87;
    asm volatile("stmxcsr %0\n\tfnstcw %1" : "=m"(vector), "=m"(x87));
    return vector | (unsigned long)x87 << 32;
  }
  static void set(unsigned long mode) {
    const unsigned vector = mode;
    const unsigned short x87 = mode >> 32;
    asm volatile("ldmxcsr %0\n\tfldcw %1" : : "m"(vector), "m"(x87) : "memory");
  }
#else
  static constexpr unsigned long kFlags = 0;
  static unsigned long now() { return __builtin_aarch64_get_fpcr64(); }
  static void set(unsigned long mode) { __builtin_aarch64_set_fpcr64(mode); }
#endif

  unsigned long before_;
};

/// Makes a call in which no arithmetic of ours takes part. It is not inlined, since a compiler
/// would feel free to move the arithmetic that follows to before the mode is put back.
template <class Function, class... Arguments>
[[gnu::noinline]] auto keeping_mode(Function function, Arguments... arguments) {
  const KeptMode kept;
  return function(arguments...);
}

}  // namespace tessel::kernel

// The functions that come from SLEEF, whose "cinz" forms give the same bits at every vector width.
// They are declared by hand because sleef.h is slow to compile, and so that a machine needs only
// the library.
#pragma once

namespace tessel::kernel {

// clang-format off
#define TESSEL_OPERANDS_v(type) type
#define TESSEL_OPERANDS_vv(type) type, type

// Told that a function has vector forms, GCC calls them from vectorised loops by names that the
// x86 vector ABI derives from the scalar one. TESSEL_FORM points such a name at another symbol.
#if defined(__x86_64__) && __has_attribute(simd)
#define TESSEL_PURE [[gnu::const, gnu::simd("notinbranch")]]
#define TESSEL_FORM(scalar, operands, level, lanes, form) \
  __asm__(".set _ZGV" #level "N" #lanes #operands "_" scalar ", " form);
#else
#define TESSEL_PURE [[gnu::const]]
#define TESSEL_FORM(...)
#endif

#define TESSEL_STUB(symbol, code) \
  __asm__(".pushsection .text\n.p2align 4\n" symbol ":\n" code "\n.popsection");

// SLEEF's scalar forms are SSE code. Beside AVX code that can be ten times slower, so there a stub
// calls a vector form instead, with the number in every lane.
#ifdef __AVX2__
#define TESSEL_SCALAR(stem, accuracy) "tessel_" stem accuracy
#define TESSEL_SCALAR_STUB(stem, accuracy, lanes, broadcast)                             \
  TESSEL_STUB(TESSEL_SCALAR(stem, accuracy),                                             \
              "push %rax\n" broadcast " %xmm0, %ymm0\n" broadcast " %xmm1, %ymm1\n"      \
              "call *" stem #lanes "_" accuracy "avx@GOTPCREL(%rip)\n"                   \
              "vzeroupper\npop %rax\nret")
#else
#define TESSEL_SCALAR(stem, accuracy) stem "1_" accuracy "purec"
#define TESSEL_SCALAR_STUB(...)
#endif

#define TESSEL_OVERLOAD(name, type, stem, accuracy, operands, broadcast, in_128, in_256, in_512)               \
  TESSEL_SCALAR_STUB(stem, accuracy, in_256, broadcast)                                                        \
  TESSEL_FORM(TESSEL_SCALAR(stem, accuracy), operands, b, in_128, stem #in_128 "_" accuracy "sse2")            \
  TESSEL_FORM(TESSEL_SCALAR(stem, accuracy), operands, c, in_256, stem #in_256 "_" accuracy "avx")             \
  TESSEL_FORM(TESSEL_SCALAR(stem, accuracy), operands, d, in_256, stem #in_256 "_" accuracy "avx")             \
  TESSEL_FORM(TESSEL_SCALAR(stem, accuracy), operands, e, in_512, stem #in_512 "_" accuracy "avx512fnofma")    \
  TESSEL_PURE type name(TESSEL_OPERANDS_##operands(type)) noexcept __asm__(TESSEL_SCALAR(stem, accuracy))
#define TESSEL_SLEEF(name, symbol, accuracy, operands)                                                  \
  TESSEL_OVERLOAD(name, double, "Sleef_cinz_" #symbol "d", #accuracy, operands, "vbroadcastsd", 2, 4, 8); \
  TESSEL_OVERLOAD(name, float, "Sleef_cinz_" #symbol "f", #accuracy, operands, "vbroadcastss", 4, 8, 16)

// A function that is wanted only for rare arguments; for all others the first is passed as 0, and
// gives anything. A loop with a branch around a call would not vectorise, so the call is always
// made, to a stub that returns at once if every lane is 0.
#ifdef __AVX2__
#define TESSEL_RARE_FORM(symbol, operands, level, lanes, test, form)                                      \
  TESSEL_STUB("tessel_rare_" #symbol #level,                                                              \
              test "\njnz 1f\nret\n1: jmp *Sleef_cinz_" #symbol "d" #lanes "_u10" form "@GOTPCREL(%rip)") \
  TESSEL_FORM("tessel_rare_" #symbol, operands, level, lanes, "tessel_rare_" #symbol #level)
#define TESSEL_RARE(name, symbol, operands)                                                                 \
  TESSEL_STUB("tessel_rare_" #symbol, "vmovq %xmm0, %rax\ntest %rax, %rax\n"                                \
              "jnz " TESSEL_SCALAR("Sleef_cinz_" #symbol "d", "u10") "\nret")                               \
  TESSEL_RARE_FORM(symbol, operands, b, 2, "vptest %xmm0, %xmm0", "sse2")                                   \
  TESSEL_RARE_FORM(symbol, operands, c, 4, "vptest %ymm0, %ymm0", "avx")                                    \
  TESSEL_RARE_FORM(symbol, operands, d, 4, "vptest %ymm0, %ymm0", "avx")                                    \
  TESSEL_RARE_FORM(symbol, operands, e, 8, "vptestmq %zmm0, %zmm0, %k1\nkortestb %k1, %k1", "avx512fnofma") \
  TESSEL_PURE double name(TESSEL_OPERANDS_##operands(double)) noexcept __asm__("tessel_rare_" #symbol)
#else
#define TESSEL_RARE(name, symbol, operands) \
  inline double name(double x, auto... y) { return x == 0 ? x : sleef_##symbol(x, y...); } static_assert(true)
#endif
// clang-format on

TESSEL_SLEEF(exp2, exp2, u10, v);
TESSEL_SLEEF(expm1, expm1, u10, v);
TESSEL_SLEEF(log2, log2, u10, v);
TESSEL_SLEEF(log10, log10, u10, v);
TESSEL_SLEEF(moderate_log1p, log1p, u10, v);
TESSEL_SLEEF(cbrt, cbrt, u10, v);
TESSEL_SLEEF(sleef_sin, sin, u10, v);
TESSEL_SLEEF(sleef_cos, cos, u10, v);
TESSEL_RARE(sin_of_large, sin, v);
TESSEL_RARE(cos_of_large, cos, v);
TESSEL_SLEEF(tan, tan, u10, v);
TESSEL_SLEEF(asin, asin, u10, v);
TESSEL_SLEEF(acos, acos, u10, v);
TESSEL_SLEEF(atan, atan, u10, v);
TESSEL_SLEEF(moderate_sinh, sinh, u10, v);
TESSEL_SLEEF(moderate_cosh, cosh, u10, v);
TESSEL_SLEEF(tanh, tanh, u10, v);
TESSEL_SLEEF(moderate_asinh, asinh, u10, v);
TESSEL_SLEEF(moderate_acosh, acosh, u10, v);
TESSEL_SLEEF(atanh, atanh, u10, v);
TESSEL_SLEEF(erf, erf, u10, v);
TESSEL_SLEEF(erfc, erfc, u15, v);
TESSEL_SLEEF(gamma, tgamma, u10, v);
TESSEL_SLEEF(lgamma, lgamma, u10, v);
TESSEL_SLEEF(atan2, atan2, u10, vv);
TESSEL_SLEEF(sleef_pow, pow, u10, vv);
TESSEL_RARE(pow_of_large, pow, vv);

}  // namespace tessel::kernel

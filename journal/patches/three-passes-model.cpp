// A model of the textbook's three passes, with one tile of `grid` for each thread, and of other
// ways to arrange them (../the-textbooks-three-passes.md). It moves the right bytes and computes
// nothing of use: the matrix is a stream of 2.3 bytes a cell, and there are no halos.
//   g++ -O3 -march=haswell -ffp-contract=off -std=c++20 -pthread three-passes-model.cpp && ./a.out
//   32
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>
typedef double V __attribute__((vector_size(32), aligned(8)));
#define L(p) (*(V*)(p))
constexpr long X = 64, Y = 32, Z = 256, SZ = 264, SY = (Y + 2) * SZ;
int T;
std::atomic<int> cnt, gen;
void bar() {
  int g = gen;
  if (++cnt == T) {
    cnt = 0;
    ++gen;
  } else
    while (gen == g) _mm_pause();
}
double* al(long n, int k) {
  char* p = (char*)aligned_alloc(2 << 20, (n * 8 + (4 << 20)) & ~((2 << 20) - 1));
  madvise(p, n * 8 + (2 << 20), MADV_HUGEPAGE);
  double* d = (double*)(p + k * 1344 / 64 * 64);
  for (long i = 0; i < n; i++) d[i] = 1e-3 * (i % 7);
  return d;
}
volatile double sink;
struct Tile {
  double *p, *p2, *r, *m, *A;
  double col[2048] = {};
  V s{}, s2{};
  Tile() {
    p = al((X + 2) * SY + 16, 0) + SY + SZ + 8;
    p2 = al((X + 2) * SY + 16, 4) + SY + SZ + 8;
    m = al((X + 2) * SY + 16, 1) + SY + SZ + 8;
    r = al(X * Y * Z, 2);
    A = al(X * Y * Z * 3 / 10 + 4096, 3);
  }
  template <int H>
  void mat(long b) {
    double* a = A + b * 592;
    for (int i = 0; i < 592; i += 8) {
      __builtin_prefetch(a + i + 256, 0, H);
      s += L(a + i);
      s2 += L(a + i + 4);
    }
  }
  template <class F>
  void go(int slab, bool back, F f) {
    long n = 256 / slab;
    for (long k = 0; k < n; k++)
      for (long j = 0; j < slab; j++) {
        long b = (back ? n - 1 - k : k) * slab + j;
        f(b, b / 4, b % 4 * 8);
      }
  }
  // H: hint for everything but p
  template <int H, bool M, bool NT>
  void one(int slab, bool back) {
    go(slab, back, [&](long b, long x, long y0) {
      for (long y = y0; y < y0 + 8; y++) {
        double *P = p + x * SY + y * SZ, *P2 = p2 + x * SY + y * SZ, *R = r + (x * Y + y) * Z,
               *Mm = m + x * SY + y * SZ;
        for (long z = 0; z < Z; z += 4) {
          if (z % 8 == 0) {
            __builtin_prefetch(P + z + 256);
            __builtin_prefetch(R + z + 256, 0, H);
            if (M) __builtin_prefetch(Mm + z + 256, 0, H);
          }
          V o = L(P + z);
          if (M) L(Mm + z) += 1e-9 * o;
          V n = L(R + z) + .5 * o;
          if (NT)
            _mm256_stream_pd(P2 + z, n);
          else
            L(P + z) = n;
        }
      }
      mat<H>(b);
    });
    if (NT) std::swap(p, p2);
  }
  static V q(double* P, double* c) {
    V h = L(P), o = L(c);
    L(c) = V{};
    return o + (.1 * h + .01 * (6 * h - L(P + SY) - L(P - SY) - L(P + SZ) - L(P - SZ) - L(P + 1) -
                                L(P - 1)));
  }
  template <int H>
  void two(int slab, bool back) {
    go(slab, back, [&](long b, long x, long y0) {
      mat<H>(b);
      V a{}, a2{};
      for (long y = y0; y < y0 + 8; y++) {
        double *P = p + x * SY + y * SZ, *c = col + (y - y0) * Z;
        for (long z = 0; z < Z; z += 8) {
          __builtin_prefetch(P + z + SY + 256);
          a += L(P + z) * q(P + z, c + z);
          a2 += L(P + z + 4) * q(P + z + 4, c + z + 4);
        }
      }
      s += a + a2;
    });
  }
  template <int H, int M>
  void three(int slab, bool back) {
    go(slab, back, [&](long b, long x, long y0) {
      mat<H>(b);
      V a{}, a2{};
      for (long y = y0; y < y0 + 8; y++) {
        double *P = p + x * SY + y * SZ, *P2 = p2 + x * SY + y * SZ, *c = col + (y - y0) * Z,
               *R = r + (x * Y + y) * Z, *Mm = m + x * SY + y * SZ;
        for (long z = 0; z < Z; z += 4) {
          if (z % 8 == 0) {
            __builtin_prefetch(P + z + SY + 256);
            __builtin_prefetch(R + z + 256, 0, H);
            if (M) __builtin_prefetch(Mm + z + 256, 0, H);
            if (M == 2) __builtin_prefetch(P2 + z + 256, 0, H);
          }
          V n = L(R + z) - 1e-9 * q(P + z, c + z);
          L(R + z) = n;
          a += n * n;
          if (M) {
            V v = L(Mm + z) + 1e-9 * L(P + z);
            if (M == 2) v += 1e-9 * L(P2 + z);
            L(Mm + z) = v;
            a2 += v * v;
          }
        }
      }
      s += a + a2;
    });
  }
  // p is stored only in the last pass, which also gathers r and p under the nonzeros for the first.
  double *win = al(4 * SY, 5) + SZ + 8, *C = al(X * Y * Z * 3 / 10 + 4096, 6);
  void lazy1() {
    for (long b = 0; b < 256; b++) {
      double* c = C + b * 576;
      for (int i = 0; i < 288; i += 4) {
        __builtin_prefetch(c + 2 * i + 256);
        L(col + i) = L(c + 2 * i) + .5 * L(c + 2 * i + 4);
      }
      mat<3>(b);
    }
  }
  void lazy2() {
    for (long b = 0; b < 256; b++) {
      long x = b / 4, y0 = b % 4 * 8;
      mat<3>(b);
      V a{};
      double *N = win + (x + 2) % 3 * SY, *H = win + (x + 1) % 3 * SY, *S = win + x % 3 * SY;
      for (long y = y0; y < y0 + 8; y++) {
        double *P = p + x * SY + y * SZ, *R = r + (x * Y + y) * Z, *c = col + (y - y0) * Z,
               *h = H + y * SZ;
        for (long z = 0; z < Z; z += 4) {
          if (z % 8 == 0) {
            __builtin_prefetch(P + z + 256);
            __builtin_prefetch(R + z + 256);
          }
          V n = L(R + z) + .5 * L(P + z), v = L(h + z), o = L(c + z);
          L(N + y * SZ + z) = n;
          L(c + z) = V{};
          a += v * (o + (.1 * v + .01 * (6 * v - n - L(S + y * SZ + z) - L(h + z + SZ) -
                                         L(h + z - SZ) - L(h + z + 1) - L(h + z - 1))));
        }
      }
      s += a;
    }
  }
  template <bool M>
  void lazy3() {
    for (long b = 0; b < 256; b++) {
      long x = b / 4, y0 = b % 4 * 8, x1 = std::min(x + 1, X - 1);
      V a{}, a2{};
      mat<3>(b);
      for (long y = y0; y < y0 + 8; y++) {
        double *P = p + x * SY + y * SZ, *c = col + (y - y0) * Z, *R = r + (x * Y + y) * Z,
               *R1 = r + (x1 * Y + y) * Z, *Mm = m + x * SY + y * SZ;
        for (long z = 0; z < Z; z += 4) {
          if (z % 8 == 0) {
            __builtin_prefetch(P + z + SY + 256);
            __builtin_prefetch(R1 + z + 256);
            if (M) __builtin_prefetch(Mm + z + 256);
          }
          V o = L(P + z + SY), n = L(R1 + z) + .5 * o;
          L(P + z + SY) = n;
          if (M) {
            V v = L(Mm + z) + 1e-9 * o;
            a2 += v * v;
            v += 1e-9 * n;
            a2 += v * v;
            L(Mm + z) = v;
          }
          V w = L(R + z) - 1e-9 * q(P + z, c + z);
          L(R + z) = w;
          a += w * w;
        }
      }
      s += a + a2;
      double* c = C + b * 576;
      for (int i = 0; i < 288; i++) {
        __builtin_prefetch(c + 2 * i + 256);
        c[2 * i] = r[(x * Y + y0) * Z + i * 7];
        c[2 * i + 1] = p[x * SY + y0 * SZ + i * 7];
      }
    }
  }
};
const char* names[] = {"now",    "allF",   "alt32",     "alt8", "nta",
                       "ntaAlt", "mFirst", "mFirstAlt", "twoP", "lazy"};
int main(int, char** v) {
  T = atoi(v[1]);
  constexpr int K = 10, R = 5, I = 12;
  static double t[K][R][3];
  std::vector<std::thread> th;
  for (int i = 0; i < T; i++)
    th.emplace_back([i] {
      cpu_set_t c;
      CPU_ZERO(&c);
      CPU_SET(i, &c);
      sched_setaffinity(0, sizeof c, &c);
      Tile a;
      for (int r = 0; r < R; r++)
        for (int k = 0; k < K; k++)
          for (int it = 0; it < I + 2; it++) {
            bool o = it & 1;
            for (int ph = 0; ph < 3; ph++) {
              bar();
              auto t0 = std::chrono::steady_clock::now();
              bool alt = k == 2 || k == 3 || k == 5 || k == 7;
              bool back = k == 1 ? 0 : alt ? (o ^ (ph == 1)) : ph == 1;
              int sl = k == 3 ? 8 : 32;
              if (k == 4 || k == 5) {
                ph == 0   ? a.one<0, 0, 0>(sl, back)
                : ph == 1 ? a.two<0>(sl, back)
                          : a.three<0, 1>(sl, back);
              } else if (k == 6 || k == 7) {
                ph == 0   ? a.one<3, 1, 0>(sl, back)
                : ph == 1 ? a.two<3>(sl, back)
                          : a.three<3, 0>(sl, back);
              } else if (k == 9) {
                ph == 0 ? a.lazy1() : ph == 1 ? a.lazy2() : o ? a.lazy3<1>() : a.lazy3<0>();
              } else if (k == 8) {
                ph == 0   ? a.one<3, 0, 1>(sl, back)
                : ph == 1 ? a.two<3>(sl, back)
                : o       ? a.three<3, 2>(sl, back)
                          : a.three<3, 0>(sl, back);
              } else
                ph == 0   ? a.one<3, 0, 0>(sl, back)
                : ph == 1 ? a.two<3>(sl, back)
                          : a.three<3, 1>(sl, back);
              bar();
              if (i == 0 && it >= 2)
                t[k][r][ph] +=
                    std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - t0)
                        .count() /
                    I;
            }
          }
      sink = a.s[0] + a.s2[1];
    });
  for (auto& x : th) x.join();
  for (int k = 0; k < K; k++) {
    double s = 0;
    printf("%s", names[k]);
    for (int ph = 0; ph < 3; ph++) {
      std::vector<double> u;
      for (int r = 0; r < R; r++) u.push_back(t[k][r][ph]);
      std::sort(u.begin(), u.end());
      printf(" %.2f", u[R / 2]);
      s += u[R / 2];
    }
    printf(" = %.2f\n", s);
  }
}

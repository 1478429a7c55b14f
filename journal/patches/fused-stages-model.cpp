// A model of the one-sweep loop's stages, to price ways of fusing them. Results mean nothing.
// Each argument is seven digits: FUSION, PREFETCH, HINT, DEPTH, ZERO, PHASE, NARROW.
// See ../fused-stages.md.
// FUSION: 0 a kernel for each stage; 1 all in one loop; 2 two loops; 3 kernels, a row at a time;
//         4 one loop for the stages that run ahead, as built.
// PREFETCH: 0 by the main stage, for the next block; 1 the same, shared among the loops;
//           2 each stream a row ahead; 3 none.   HINT: 3 to the first cache, 2 to the second.
// PHASE: m is updated on 0 dry trips; 1 storing trips; 2 storing trips, for all of the depth.
// NARROW: strips are halved so often. A HINT of 0 is non-temporal.
// ZERO: the main stage clears the product's column.  T threads each take a tile of NX x NY x NZ.
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <thread>
#include <vector>
using I = int64_t;
using D = double;
int opt(const char* n, int d) { return getenv(n) ? atoi(getenv(n)) : d; }
const I NX = opt("NX", 64), NY = opt("NY", 32), NZ = opt("NZ", 256), T = opt("T", 1),
        IT = opt("IT", 24), SY = NZ + 8, SX = (NY + 2) * SY, BR = std::min(NY, 2048 / NZ);
I STRIP = std::min(NY, 16384 / NZ);
int FUSION, PREFETCH, HINT, DEPTH, ZERO, PHASE, NARROW;
#define LANES _Pragma("GCC ivdep") _Pragma("GCC unroll 1") for (int l = 0; l < 8; ++l)
D* alloc(I n) {
  I b = (n * 8 + (4 << 20)) & ~((2 << 20) - 1);
  auto p = (char*)aligned_alloc(2 << 20, b);
  madvise(p, b, MADV_HUGEPAGE);
  memset(p, 0, b);
  static thread_local int k;
  return (D*)(p + (k++ % 7) * 576 + 64);
}
struct Lanes { D a[8]; };
struct Rows {
  D *m, *lead_r, *old_p, *lead_p, *old_r, *r, *p, *west, *column, *west_r;
  D a, b, c, d, e;
  Lanes* sums;
  D* ahead[3];
};
enum { kLate = 1, kLead = 2, kTimely = 4, kMain = 8, kSums = 16, kRough = 32, kZero = 64 };
template <int S, int N, int H>
[[gnu::noinline]] void run(const Rows& w, I first, I end) {
  const I n = NZ, s = SY;
  const D a = w.a, b = w.b, c = w.c, d = w.d, e = w.e;
  Lanes u0, u1, u2, t0, t1, t2, v0, v1, v2, v3, q;
  if (S & kLate) u0 = w.sums[0], u1 = w.sums[1], u2 = w.sums[2];
  if (S & kTimely) t0 = w.sums[3], t1 = w.sums[4], t2 = w.sums[5];
  if (S & kSums) v0 = w.sums[6], v1 = w.sums[7], v2 = w.sums[8], v3 = w.sums[9];
  if (S & kRough) q = w.sums[10];
  for (I y = first; y < end; ++y) {
    const I o = y * s;
    D *m = w.m + o, *lr = w.lead_r + o, *op = w.old_p + o, *lp = w.lead_p + o, *orr = w.old_r + o,
      *r = w.r + o, *p = w.p + o, *we = w.west + o, *col = w.column + y * n, *wr = w.west_r + o,
      *f0 = w.ahead[0] + o, *f1 = w.ahead[1] + o, *f2 = w.ahead[2] + o;
    for (I z = 0; z < n; z += 8) {
      if (N > 0) __builtin_prefetch(f0 + z, 0, H);
      if (N > 1) __builtin_prefetch(f1 + z, 0, H);
      if (N > 2) __builtin_prefetch(f2 + z, 0, H);
      if (S & 7) LANES {
        const I i = z + l;
        D pp = S & 3 ? op[i] : lp[i], mm = m[i];
        if (S & kLate) {
          mm += b * pp;
          u0.a[l] += 1, u1.a[l] += mm - c, u2.a[l] += (mm - c) * (mm - c);
        }
        if (S & kLead) lp[i] = pp = lr[i] + b * pp;
        if (S & kTimely) {
          mm += a * pp;
          t0.a[l] += 1, t1.a[l] += mm - c, t2.a[l] += (mm - c) * (mm - c);
        }
        if (S & 5) m[i] = mm;
      }
      if (S & kMain) LANES {
        const I i = z + l;
        const D R = d * p[i] - e * ((we[i] + lp[i - s]) + (p[i - s] + p[i + s]) + (p[i - 1] + p[i + 1])),
                t = orr[i] - a * (col[i] + R);
        if (S & kSums)
          v0.a[l] += t * t, v1.a[l] += t * R, v2.a[l] += p[i] * R, v3.a[l] += t + p[i];
        r[i] = t;
        if (S & kZero) col[i] = 0;
      }
      if (S & kRough) LANES {
        const I i = z + l - s;
        q.a[l] += r[i] * (d * r[i] - c * (wr[i] + r[i - s] + r[i - 1]));
      }
    }
  }
  if (S & kLate) w.sums[0] = u0, w.sums[1] = u1, w.sums[2] = u2;
  if (S & kTimely) w.sums[3] = t0, w.sums[4] = t1, w.sums[5] = t2;
  if (S & kSums) w.sums[6] = v0, w.sums[7] = v1, w.sums[8] = v2, w.sums[9] = v3;
  if (S & kRough) w.sums[10] = q;
}
template <int S>
void go(Rows& w, I first, I end, D* f0 = 0, D* f1 = 0, D* f2 = 0) {
  if constexpr ((S & kMain) && !(S & kZero))
    if (ZERO) return go<S | kZero>(w, first, end, f0, f1, f2);
  int n = 0;
  for (D* f : {f0, f1, f2})
    if (f && PREFETCH != 3) w.ahead[n++] = f;
  static constexpr void (*kAll[])(const Rows&, I, I) = {run<S, 0, 3>, run<S, 1, 3>, run<S, 2, 3>,
      run<S, 3, 3>, run<S, 0, 3>, run<S, 1, 2>, run<S, 2, 2>, run<S, 3, 2>,
      run<S, 0, 3>, run<S, 1, 0>, run<S, 2, 0>, run<S, 3, 0>};
  kAll[n + 4 * (HINT == 2) + 8 * (HINT == 0)](w, first, end);
}
struct Nz { const D* v; const uint16_t *major, *minor; I n; };
[[gnu::noinline]] void along(Nz z, const D* s, D* c) {
  for (I i = 0; i < z.n; i += 8) {
    __builtin_prefetch(z.v + i + 256), __builtin_prefetch(z.major + i + 512);
    __builtin_prefetch(z.minor + i + 512);
    _Pragma("GCC unroll 8") for (int k = 0; k < 8; ++k) {
      asm volatile("");
      c[z.major[i + k]] += z.v[i + k] * s[z.minor[i + k]];
    }
  }
}
typedef D Two __attribute__((vector_size(16)));
[[gnu::noinline]] void across(Nz z, Two* s, const D* r, const D* p, const uint16_t* t) {
  for (I i = 0; i < z.n; i += 8) _Pragma("GCC unroll 8") for (int k = 0; k < 8; ++k) {
    const I j = t[z.major[i + k]];
    s[z.minor[i + k]] += z.v[i + k] * Two{r[j], p[j]};
  }
}
std::atomic<I> gate;
void barrier() {
  for (I g = (gate++ / T + 1) * T; gate < g;) __builtin_ia32_pause();
}
struct Tile {
  static constexpr I PAD = 12;
  I per = BR * NZ / 5 / 8 * 8, nb = NX * (NY / BR);
  D* field() { return alloc((NX + 2 * PAD) * SX) + PAD * SX + SY; }
  D *r = field(), *p = field(), *m = field(), *wr = alloc(12 * SX) + SX, *wp = alloc(12 * SX) + SX,
    *column = alloc(2048), *v = alloc(nb * per + 999), *slots = alloc(9999);
  uint16_t *major = (uint16_t*)alloc(nb * per / 4 + 999), *minor = (uint16_t*)alloc(nb * per / 4 + 999),
           places[2048];
  Lanes sums[11] = {};
  Tile() {
    std::minstd_rand g;
    for (I b = 0; b < nb; ++b) {
      for (I i = b * per; i < b * per + per; ++i) major[i] = g() % (BR * NZ), minor[i] = (g() % 300 + b) % 2000;
      std::sort(major + b * per, major + b * per + per);
    }
    for (I i = 0; i < BR * NZ; ++i) places[i] = i / NZ * SY + i % NZ;
  }
  Nz nz(I x, I y) {
    const I b = (y / STRIP * NX + x) * (STRIP / BR) + y % STRIP / BR;
    return {v + b * per, major + b * per, minor + b * per, per};
  }
  // A stream that is not null is this call's to prefetch.
  void stages(Rows& w, bool own, bool heavy, D* fr, D* fp, D* fm) {
    constexpr int kLeads = kLate | kLead | kTimely, kRest = kMain | kSums | kRough;
    const bool even = PREFETCH == 1, near = PREFETCH == 2;
    if (FUSION == 1 && !own) return go<kLead | kMain>(w, 0, BR, fr, fp, fm);
    if (FUSION == 1 && heavy) return go<kLeads | kRest>(w, 0, BR, fr, fp, fm);
    if (FUSION == 1) return go<kLead | kRest>(w, 0, BR, fr, fp, fm);
    if ((FUSION == 2 || FUSION == 4) && own) {
      if (heavy) go<kLeads>(w, 0, BR, fm, near ? fr : 0, near ? fp : 0);
      else go<kLead>(w, 0, BR, near ? fr : 0, near ? fp : 0);
      if (FUSION == 4) return go<kMain | kSums>(w, 0, BR, fr, fp), go<kRough>(w, 0, BR);
      return go<kRest>(w, 0, BR, near ? 0 : fr, near ? 0 : fp);
    }
    for (I y = 0, step = FUSION == 3 ? 1 : BR; y < BR; y += step) {
      if (heavy) go<kLate>(w, y, y + step, even ? 0 : w.m + 256, even ? 0 : w.old_p + 256);
      go<kLead>(w, y, y + step, even ? 0 : w.lead_r + 256, even ? 0 : w.old_p + 256);
      if (heavy) go<kTimely>(w, y, y + step, even ? fm : 0);
      if (!own) go<kMain>(w, y, y + step, fr, fp);
      if (!own) continue;
      go<kMain | kSums>(w, y, y + step, fr, even && fr ? 0 : fp);
      go<kRough>(w, y, y + step, even && fr ? fp : 0);
    }
  }
  void trip(int levels, bool dry, bool heavy) {
    const I k = 2 * levels + 1;
    auto at = [&](D* array, D* window, I x, I y) {
      return dry ? window + (x + 4 * k) % k * SX + y % STRIP * SY : array + x * SX + y * SY;
    };
    for (I y0 = 0; y0 < NY; y0 += STRIP)
      for (I f = 0; f < NX + 2 * (levels - 1); ++f)
        for (int j = 0; j < levels; ++j) {
          const I x = f - 2 * j;
          if (x < 0 || x >= NX) continue;
          const bool own = j == levels - 1;
          for (I y = y0; y < y0 + STRIP; y += BR) {
            const I lead = (x + 1) * SX + (y + 1) * SY;
            D *lr = at(r, wr, x + 1, y) + SY, *lp = at(p, wp, x + 1, y) + SY;
            Rows w{m + lead, j ? lr : r + lead, j ? lp : p + lead, lp,
                   j ? at(r, wr, x, y) : r + x * SX + y * SY, at(r, wr, x, y), at(p, wp, x, y),
                   at(p, wp, x - 1, y), column, at(r, wr, x - 1, y), .1, .5, .6, 1.8, .3, sums};
            if (!ZERO) memset(column, 0, BR * NZ * 8);
            along(nz(x, y), slots, column);
            const I next = PREFETCH == 2 ? 256 : y + BR < y0 + STRIP ? BR * SY : SX + (y0 - y) * SY;
            D *fr = j ? 0 : r + lead + next, *fp = j ? 0 : p + lead + next;
            if (PREFETCH == 1 && levels > 1) fp = j == 1 ? p + lead + 3 * SX : 0;
            stages(w, own, own && heavy, fr, fp, own && heavy ? m + lead + next : 0);
            if (PHASE == 2 && heavy && j + 2 < levels) go<kTimely>(w, 0, BR, w.m + next);
            if (own) across(nz(x, y), (Two*)(slots + 4000), w.r, w.p, places);
          }
          if (!own || !dry) continue;
          const I g = DEPTH - levels;
          auto out = [&](I y, I n) {
            memcpy(r + x * SX + (y0 + y) * SY, at(r, wr, x, y0) + y * SY, n * SY * 8);
            memcpy(p + x * SX + (y0 + y) * SY, at(p, wp, x, y0) + y * SY, n * SY * 8);
          };
          if (x < g || x >= NX - g) out(0, STRIP);
          else out(0, g), out(STRIP - g, g);
        }
  }
};
int main(int c, char** v) {
  std::vector<std::thread> threads;
  std::vector<std::vector<D>> times(c);
  for (int t = 0; t < T; ++t)
    threads.emplace_back([&, t] {
      cpu_set_t s;
      CPU_ZERO(&s);
      CPU_SET(t * (T <= 8 ? 4 : 1), &s);
      if (T > 1) pthread_setaffinity_np(pthread_self(), sizeof s, &s);
      Tile a;
      for (int rep = 0; rep < opt("REP", 5); ++rep)
        for (int k = 1; k < c; ++k) {
          barrier();
          if (!t) sscanf(v[k], "%1d%1d%1d%1d%1d%1d%1d", &FUSION, &PREFETCH, &HINT, &DEPTH, &ZERO, &PHASE, &NARROW);
          if (!t) STRIP = std::min(NY, 16384 / NZ) >> NARROW;
          barrier();
          const auto b = std::chrono::steady_clock::now();
          for (int i = 0; i < IT; ++i, barrier()) a.trip(i % DEPTH + 1, i % DEPTH < DEPTH - 1, PHASE < 2 ? i % 2 == PHASE : i % DEPTH == DEPTH - 1);
          const std::chrono::duration<D> took = std::chrono::steady_clock::now() - b;
          if (!t) times[k].push_back(took.count() / IT * 1e9 / (NX * NY * NZ));
        }
    });
  for (auto& t : threads) t.join();
  for (int k = 1; k < c; ++k) {
    std::sort(times[k].begin(), times[k].end());
    printf("%s %.2f/%.2f  ", v[k], times[k][0], times[k][times[k].size() / 2]);
  }
  puts("");
}

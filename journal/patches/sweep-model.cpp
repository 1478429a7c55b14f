// A model of the one-sweep loop's stages, to price ways of running them. Results mean nothing.
// Each argument is FEED,FLAGS,HINT,DEPTH. FEED: 0 by a column, 1 in place, 2 also without the search.
// FLAGS: 1 the other phase, 2 two views and no copy, 4 copy by blocks, 8 prefetch the next block.
// HINT is that of the prefetches. T threads each take a tile of NX x NY x NZ. See ../replay.md.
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
int opt(const char* n, int d) {
  auto s = getenv(n);
  return s ? atoi(s) : d;
}
const I NX = opt("NX", 64), NY = opt("NY", 32), NZ = opt("NZ", 256), T = opt("T", 1),
        IT = opt("IT", 48), SY = NZ + 8, SX = (NY + 2) * SY, BR = std::min(NY, 2048 / NZ),
        STRIP = std::min(NY, 16384 / NZ);
int F, P, DEPTH, H, M;
#define K __attribute__((noinline))
#define LANES _Pragma("GCC ivdep") _Pragma("GCC unroll 1") for (int l = 0; l < 8; ++l)
D* alloc(I n) {
  I b = (n * 8 + (4 << 20)) & ~((2 << 20) - 1);
  auto p = (char*)aligned_alloc(2 << 20, b);
  madvise(p, b, MADV_HUGEPAGE);
  memset(p, 0, b);
  static std::atomic<int> k;
  return (D*)(p + (k++ % 7) * 576 + 64);
}
struct L8 {
  D a[8];
};
K void lead(const D* r, D* p, I rows, D b) {
  const I n = NZ, s = SY;
  for (I y = 0; y < rows; ++y, r += s, p += s)
    for (I z = 0; z < n; z += 8) {
      __builtin_prefetch(r + z + 256);
      __builtin_prefetch(p + z + 256);
      LANES p[z + l] = r[z + l] + b * p[z + l];
    }
}
K void lead2(const D* r, const D* o, D* p, I rows, D b) {
  const I n = NZ, s = SY;
  for (I y = 0; y < rows; ++y, r += s, p += s, o += s)
    for (I z = 0; z < n; z += 8) {
      __builtin_prefetch(r + z + 256);
      __builtin_prefetch(o + z + 256);
      LANES p[z + l] = r[z + l] + b * o[z + l];
    }
}
K void upm(D* m, const D* p, I rows, D a, L8* o) {
  const I n = NZ, s = SY;
  L8 u = o[0], v = o[1], w = o[2];
  for (I y = 0; y < rows; ++y, m += s, p += s)
    for (I z = 0; z < n; z += 8) {
      __builtin_prefetch(m + z + 256);
      __builtin_prefetch(p + z + 256);
      LANES {
        D t = m[z + l] + a * p[z + l];
        m[z + l] = t;
        u.a[l] += 1;
        t -= a;
        v.a[l] += t;
        w.a[l] += t * t;
      }
    }
  o[0] = u;
  o[1] = v;
  o[2] = w;
}
template <bool SUMS, bool COL, int HINT>
K void mid(D* r, const D* p, const D* w, const D* e, const D* c0, D* c1, I rows, D a, L8* o, I ar,
           I ap, I old) {
  const I n = NZ, s = SY;
  L8 u = o[0], v = o[1], x = o[2];
  for (I y = 0; y < rows; ++y, r += s, p += s, w += s, e += s, c0 += n, c1 += 2 * n)
    for (I z = 0; z < n; z += 8) {
      if (HINT) {
        __builtin_prefetch(r + z + ar, 0, HINT);
        __builtin_prefetch(p + z + ap, 0, HINT);
      }
      LANES {
        I i = z + l;
        D R = 1.8 * p[i] - .3 * ((w[i] + e[i]) + (p[i - s] + p[i + s]) + (p[i - 1] + p[i + 1])),
          t = r[i + old] - a * (c0[i] + R);
        r[i] = t;
        if (COL) {
          c1[2 * i] = t;
          c1[2 * i + 1] = p[i];
        }
        if (SUMS) {
          u.a[l] += t * t;
          v.a[l] += t * R;
          x.a[l] += p[i] * R;
        }
      }
    }
  o[0] = u;
  o[1] = v;
  o[2] = x;
}
K void rough(const D* r, const D* w, I rows, L8* o) {
  const I n = NZ, s = SY;
  L8 u = *o;
  for (I y = 0; y < rows; ++y, r += s, w += s)
    for (I z = 0; z < n; z += 8) {
      LANES {
        I i = z + l;
        u.a[l] += r[i] * (1.8 * r[i] - .6 * (w[i] + r[i - s] + r[i - 1]));
      }
    }
  *o = u;
}
K bool fin(const D* c, I n) {
  uint64_t a[16] = {}, any = 0;
  auto u = (const uint64_t*)c;
  for (I i = 0; i < n; i += 16)
    for (int l = 0; l < 16; ++l) a[l] |= (u[i + l] & ~(1ul << 63)) + (1ul << 52);
  for (auto x : a) any |= x;
  return any >> 63;
}
struct Nz {
  const D* v;
  const uint16_t *maj, *min;
  I n;
};
K void along(Nz z, const D* s, D* c) {
  for (I i = 0; i < z.n; i += 8) {
    __builtin_prefetch(z.v + i + 256);
    __builtin_prefetch(z.maj + i + 512);
    __builtin_prefetch(z.min + i + 512);
    _Pragma("GCC unroll 8") for (int k = 0; k < 8; ++k) {
      asm volatile("");
      c[z.maj[i + k]] += z.v[i + k] * s[z.min[i + k]];
    }
  }
}
typedef D Two __attribute__((vector_size(16)));
K void across(Nz z, Two* s, const Two* c) {
  for (I i = 0; i < z.n; i += 8)
    _Pragma("GCC unroll 8") for (int k = 0; k < 8; ++k) s[z.min[i + k]] +=
        z.v[i + k] * c[z.maj[i + k]];
}
K void across2(Nz z, Two* s, const D* r, const D* p, const uint16_t* t) {
  for (I i = 0; i < z.n; i += 8) _Pragma("GCC unroll 8") for (int k = 0; k < 8; ++k) {
      I j = t[z.maj[i + k]];
      s[z.min[i + k]] += z.v[i + k] * Two{r[j], p[j]};
    }
}
std::atomic<I> gate;
void barrier() {
  I g = (gate++ / T + 1) * T;
  while (gate < g) __builtin_ia32_pause();
}
struct Tile {
  static constexpr I PAD = 12, KR = 10;
  I per = BR * NZ / 5 / 8 * 8, nb = NX * (NY / BR);
  D *r = alloc((NX + 2 * PAD) * SX) + PAD * SX + SY,
    *p = alloc((NX + 2 * PAD) * SX) + PAD * SX + SY,
    *m = alloc((NX + 2 * PAD) * SX) + PAD * SX + SY, *wr = alloc(KR * SX + SX) + SY,
    *wp = alloc(KR * SX + SX) + SY, *c0 = alloc(2048), *c1 = alloc(4096),
    *v = alloc(nb * per + 999), *sl = alloc(9999);
  uint16_t *maj = (uint16_t*)alloc(nb * per / 4 + 999), *mn = (uint16_t*)alloc(nb * per / 4 + 999),
           tab[2048];
  L8 o[8] = {};
  bool bad = 0;
  Tile() {
    std::minstd_rand g;
    for (I b = 0; b < nb; ++b) {
      for (I i = 0; i < per; ++i)
        maj[b * per + i] = g() % (BR * NZ), mn[b * per + i] = (g() % 300 + b) % 2000;
      std::sort(maj + b * per, maj + b * per + per);
    }
    for (I i = 0; i < BR * NZ; ++i) tab[i] = i / NZ * SY + i % NZ;
  }
  Nz nz(I x, I y) {
    I s = y / STRIP, b = (s * NX + x) * (STRIP / BR) + y % STRIP / BR;
    return {v + b * per, maj + b * per, mn + b * per, per};
  }
  void trip(int levels, bool dry, bool ms) {
    const I k = 2 * levels + 1;
    auto R = [&](I x, I y) {
      return dry ? wr + (x + 4 * k) % k * SX + y % STRIP * SY : r + x * SX + y * SY;
    };
    auto Q = [&](I x, I y) {
      return dry ? wp + (x + 4 * k) % k * SX + y % STRIP * SY : p + x * SX + y * SY;
    };
    for (I y0 = 0; y0 < NY; y0 += STRIP)
      for (I f = 0; f < NX + 2 * (levels - 1); ++f) {
        if (dry && f < NX && !(M & 6)) {
          memcpy(R(f + 1, y0), r + (f + 1) * SX + y0 * SY, (STRIP + 1) * SY * 8);
          memcpy(Q(f + 1, y0), p + (f + 1) * SX + y0 * SY, (STRIP + 1) * SY * 8);
        }
        for (int j = 0; j < levels; ++j) {
          I x = f - 2 * j;
          if (x < 0 || x >= NX) continue;
          bool last = j == levels - 1;
          for (I y = y0; y < y0 + STRIP; y += BR) {
            I pr = P ? std::max<I>(1, P / NZ) : BR;
            const bool dual = dry && j == 0 && (M & 2);
            if (dry && j == 0 && (M & 4)) {
              memcpy(R(f + 1, y) + SY, r + (f + 1) * SX + (y + 1) * SY, BR * SY * 8);
              memcpy(Q(f + 1, y) + SY, p + (f + 1) * SX + (y + 1) * SY, BR * SY * 8);
            }
            memset(c0, 0, BR * NZ * 8);
            along(nz(x, y), sl, c0);
            for (I a = 0; a < BR; a += pr) {
              D *rr = R(x, y) + a * SY, *pp = Q(x, y) + a * SY, *w = Q(x - 1, y) + a * SY,
                *e = Q(x + 1, y) + a * SY, *mm = m + (x + 1) * SX + (y + a + 1) * SY;
              I at = (x + 1) * SX + (y + a + 1) * SY;
              if (last && ms) upm(mm, dual ? p + at : e + SY, pr, .1, o);
              dual ? lead2(r + at, p + at, e + SY, pr, .5)
                   : lead(R(x + 1, y) + (a + 1) * SY, e + SY, pr, .5);
              if (last && ms) upm(mm, e + SY, pr, .1, o);
              I to = (dry || levels > 1) && !(M & 8) ? (f + 2) * SX + (y + a) * SY
                     : y + BR < y0 + STRIP           ? (x + 1) * SX + (y + a + BR + 1) * SY
                                                     : (x + 2) * SX + (y0 + a + 1) * SY,
                ar = r + to - rr, ap = p + to - pp;
              if (levels > 1) {
                if (last)
                  ar = 0;
                else if (j == 0)
                  ap = 0;
                else {
                  ap = 0;
                  ar = ms ? m + (f - 2 * (levels - 1) + 1) * SX + (y + a + 1) * SY - rr : 0;
                }
                if (last && ms && levels == 2) ar = mm + SX - rr;
              }
              if (levels > 1 && (M & 8)) {
                if (j)
                  ar = ap = 0;
                else
                  ar = r + to - rr, ap = p + to - pp;
              }
              auto k = !last ? (H == 3 ? mid<0, 0, 3>
                                : H    ? mid<0, 0, 2>
                                       : mid<0, 0, 0>)
                       : F   ? (H == 3 ? mid<1, 0, 3>
                                : H    ? mid<1, 0, 2>
                                       : mid<1, 0, 0>)
                             : (H == 3 ? mid<1, 1, 3>
                                : H    ? mid<1, 1, 2>
                                       : mid<1, 1, 0>);
              k(rr, pp, w, e, c0 + a * NZ, c1 + 2 * a * NZ, pr, .1, o + 3, ar, ap,
                dual ? r + x * SX + (y + a) * SY - rr : 0);
              if (!last) continue;
              if (F == 1)
                bad |= fin(rr, pr * SY / 16 * 16) | fin(pp, pr * SY / 16 * 16);
              else if (!F && P)
                bad |= fin(c1 + 2 * a * NZ, 2 * pr * NZ);
              if (P) rough(rr, R(x - 1, y) + a * SY, pr, o + 6);
            }
            if (!last) continue;
            if (!F && !P) bad |= fin(c1, 2 * BR * NZ);
            F ? across2(nz(x, y), (Two*)(sl + 4000), R(x, y), Q(x, y), tab)
              : across(nz(x, y), (Two*)(sl + 4000), (Two*)c1);
            if (!P) rough(R(x, y), R(x - 1, y), BR, o + 6);
          }
          if (last && dry) {
            I g = DEPTH - levels;
            auto out = [&](I y, I n) {
              memcpy(r + x * SX + (y0 + y) * SY, R(x, y0) + y * SY, n * SY * 8);
              memcpy(p + x * SX + (y0 + y) * SY, Q(x, y0) + y * SY, n * SY * 8);
            };
            if (x < g || x >= NX - g)
              out(0, STRIP);
            else
              out(0, g), out(STRIP - g, g);
          }
        }
      }
  }
};
int main(int c, char** v) {
  std::vector<std::thread> ts;
  std::vector<std::vector<D>> res(c);
  for (int t = 0; t < T; ++t)
    ts.emplace_back([&, t] {
      if (T > 1) {
        cpu_set_t s;
        CPU_ZERO(&s);
        CPU_SET(t, &s);
        pthread_setaffinity_np(pthread_self(), sizeof s, &s);
      }
      Tile a;
      for (int rep = 0; rep < opt("REP", 5); ++rep)
        for (int k = 1; k < c; ++k) {
          barrier();
          if (!t) sscanf(v[k], "%d,%d,%d,%d", &F, &M, &H, &DEPTH);
          barrier();
          auto b = std::chrono::steady_clock::now();
          for (int i = 0; i < IT; ++i) {
            a.trip(i % DEPTH + 1, i % DEPTH < DEPTH - 1, (i + M) % 2);
            barrier();
          }
          if (!t)
            res[k].push_back(
                std::chrono::duration<D>(std::chrono::steady_clock::now() - b).count() / IT * 1e9 /
                (NX * NY * NZ));
        }
    });
  for (auto& t : ts) t.join();
  for (int k = 1; k < c; ++k) {
    std::sort(res[k].begin(), res[k].end());
    printf("%s %.2f/%.2f  ", v[k], res[k][0], res[k][res[k].size() / 2]);
  }
  puts("");
}

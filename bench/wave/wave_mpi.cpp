// examples/wave.tsl as one would write it by hand: a Cartesian grid of processes, padded arrays,
// face exchanges and one vectorised loop nest. It gives the same pressure, to rounding.
//
//   wave_mpi NX NY NZ STEPS
#include <mpi.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace {

constexpr int kHalo = 4, kSponge = 16;
constexpr double kSpacing = 10, kDt = 0.001, kFrequency = 15;

/// One process's box. Rows stay whole, so only the first two dimensions are cut.
struct Part {
  explicit Part(const int* grid) {
    int processes, rank, cuts[3] = {0, 0, 1}, periodic[3] = {}, place[3];
    MPI_Comm_size(MPI_COMM_WORLD, &processes);
    MPI_Dims_create(processes, 3, cuts);
    MPI_Cart_create(MPI_COMM_WORLD, 3, cuts, periodic, 0, &team);
    MPI_Comm_rank(team, &rank);
    MPI_Cart_coords(team, rank, 3, place);
    for (int d = 0; d < 3; ++d) {
      low[d] = grid[d] * place[d] / cuts[d];
      count[d] = grid[d] * (place[d] + 1) / cuts[d] - low[d];
      padded[d] = count[d] + 2 * kHalo;
      if (count[d] < kHalo) MPI_Abort(team, 1);
    }
    for (int d = 0; d < 2; ++d) {
      int face[3] = {count[0], count[1], count[2]}, start[3] = {kHalo, kHalo, kHalo};
      face[d] = kHalo;
      MPI_Type_create_subarray(3, padded, face, start, MPI_ORDER_C, MPI_FLOAT, &faces[d]);
      MPI_Type_commit(&faces[d]);
    }
  }

  long step(int d) const { return d == 0 ? long(padded[1]) * padded[2] : padded[2]; }
  long size() const { return padded[0] * step(0); }
  long at(int i, int j, int k) const {
    return (i + kHalo) * step(0) + (j + kHalo) * step(1) + k + kHalo;
  }
  bool has(int d, int index) const { return low[d] <= index && index < low[d] + count[d]; }

  void exchange(float* p) const {
    MPI_Request requests[8], *next = requests;
    for (int d = 0; d < 2; ++d) {
      int before, after;
      MPI_Cart_shift(team, d, 1, &before, &after);
      MPI_Irecv(p - kHalo * step(d), 1, faces[d], before, 0, team, next++);
      MPI_Irecv(p + count[d] * step(d), 1, faces[d], after, 1, team, next++);
      MPI_Isend(p, 1, faces[d], before, 1, team, next++);
      MPI_Isend(p + (count[d] - kHalo) * step(d), 1, faces[d], after, 0, team, next++);
    }
    MPI_Waitall(8, requests, MPI_STATUSES_IGNORE);
  }

  MPI_Comm team;
  MPI_Datatype faces[2];
  int low[3], count[3], padded[3];
};

void advance(const Part& part, float* __restrict other, const float* __restrict now,
             const float* __restrict courant, const float* __restrict damping) {
  const long x = part.step(0), y = part.step(1);
  for (int i = 0; i < part.count[0]; ++i)
    for (int j = 0; j < part.count[1]; ++j) {
      const long first = part.at(i, j, 0), end = first + part.count[2];
#pragma omp simd
      for (long c = first; c < end; ++c) {
        const auto ring = [&](long d) {
          return now[c + d * x] + now[c - d * x] + now[c + d * y] + now[c - d * y] + now[c + d] +
                 now[c - d];
        };
        const float laplacian = float(-205.0 / 24) * now[c] + 1.6f * ring(1) - 0.2f * ring(2) +
                                float(8.0 / 315) * ring(3) - float(1.0 / 560) * ring(4);
        other[c] = damping[c] * (2 * now[c] - damping[c] * other[c] + courant[c] * laplacian);
      }
    }
}

void make_earth(const Part& part, const int* grid, float* courant, float* damping) {
  for (int i = 0; i < part.count[0]; ++i)
    for (int j = 0; j < part.count[1]; ++j)
      for (int k = 0; k < part.count[2]; ++k) {
        const int x = part.low[0] + i, y = part.low[1] + j;
        const int edge = std::min({x, grid[0] - 1 - x, y, grid[1] - 1 - y, grid[2] - 1 - k});
        const double speed = 1500 + 500 * (4 * k / grid[2]);
        courant[part.at(i, j, k)] = std::pow(speed * kDt / kSpacing, 2);
        damping[part.at(i, j, k)] =
            std::exp(-std::pow(0.3 * std::max(kSponge - edge, 0) / kSponge, 2));
      }
}

double ricker(double time) {
  const double phase = std::pow(M_PI * (kFrequency * time - 1), 2);
  return (1 - 2 * phase) * std::exp(-phase);
}

double energy(const Part& part, const float* p) {
  double total = 0;
  for (int i = 0; i < part.count[0]; ++i)
    for (int j = 0; j < part.count[1]; ++j)
      for (int k = 0; k < part.count[2]; ++k) total += std::pow(double(p[part.at(i, j, k)]), 2);
  MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_DOUBLE, MPI_SUM, part.team);
  return total;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::fputs("usage: wave_mpi NX NY NZ STEPS\n", stderr), 1;
  MPI_Init(&argc, &argv);
#ifdef __x86_64__
  __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040);  // Flush subnormals.
#endif
  const int grid[3] = {std::atoi(argv[1]), std::atoi(argv[2]), std::atoi(argv[3])};
  const int steps = std::atoi(argv[4]);
  const Part part(grid);
  MPI_Barrier(part.team);
  const double start = MPI_Wtime();
  std::vector<float> now(part.size()), other = now, courant = now, damping = now;
  std::vector<float> seismogram(long(steps) * part.count[0]);
  make_earth(part, grid, courant.data(), damping.data());
  other = now;

  const int source = grid[0] / 2 - part.low[0], line = grid[1] / 2 - part.low[1];
  for (long step = 0; step < steps; ++step) {
    part.exchange(now.data());
    advance(part, other.data(), now.data(), courant.data(), damping.data());
    if (part.has(1, grid[1] / 2)) {
      if (part.has(0, grid[0] / 2)) other[part.at(source, line, 4)] += float(ricker(step * kDt));
      for (int i = 0; i < part.count[0]; ++i)
        seismogram[step * part.count[0] + i] = other[part.at(i, line, 2)];
    }
    now.swap(other);
  }
  MPI_Barrier(part.team);
  const double seconds = MPI_Wtime() - start, total = energy(part, now.data());
  if (part.low[0] == 0 && part.low[1] == 0)
    std::printf("energy %.6e\nsolve_s %.4f\n", total, seconds);
  MPI_Finalize();
}

// count_balance WIDTH RAYS TILES TILES_A_MACHINE [STRIDE [FILE]]: lays out the grid of
// build_rays.tsl as a job would, and prints what each tile would then hold and send in an
// iteration. FILE gets what each machine computes and sends, for bench/whole_job to replay.
//
// It makes no matrix, so it takes any size on one process. The counts are exact, unless it follows
// only one ray in STRIDE. The nonzeros of heavy columns lodge with their rays, and no others are
// displaced.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <string>

#include "data/sparse/placing/heavy_lines.h"
#include "data/sparse/placing/sample.h"
#include "data/sparse/placing/weighted_layout.h"
#include "traffic.h"

using namespace tessel;
using dense::Box;
using dense::Point;

namespace {

std::int64_t draw(std::int64_t a, int salt, std::int64_t n) {
  const std::uint64_t b = std::uint64_t(16 * a + salt) * 7046029254386353131 + 1442695040888963407;
  return std::int64_t((b ^ b >> 32) * 2685821657736338717 >> 32) % n;
}

struct Ray {
  Ray(std::int64_t i, std::int64_t rays, std::int64_t n) {
    const std::int64_t stations = 1 << (8 * i / rays);
    const std::int64_t station = stations + 8 * i % rays * stations / rays;
    for (int d = 0; d < 2; ++d) {
      start[d] = n / 16 + draw(station, d, n - n / 8);
      way[d] = draw(i, 2 + d, n) - start[d];
    }
    way[2] = 1 + draw(i, 4, n - 1);
    last = std::max({std::abs(way[0]), std::abs(way[1]), way[2]});
  }

  Point cell(std::int64_t step) const {
    Point at{};
    for (int d = 0; d < 3; ++d) at[d] = start[d] - dense::divide_up(-way[d] * step, last);
    return at;
  }

  /// The first step beyond a box that it has entered.
  std::int64_t leaves(const Box& box) const {
    std::int64_t end = last + 1;
    for (int d = 0; d < 3; ++d) {
      if (way[d] > 0)
        end = std::min(end, dense::divide_up((box.high[d] - start[d]) * last, way[d]));
      if (way[d] < 0) end = std::min(end, (start[d] - box.low[d]) * last / -way[d] + 1);
    }
    return end;
  }

  std::array<std::int64_t, 3> start{}, way{};
  std::int64_t last;
};

std::vector<std::int64_t> sample_of(const std::vector<Ray>& rays, const Box& grid,
                                    std::int64_t stride) {
  std::vector<std::int64_t> positions;
  const auto pick = [&](std::int64_t i) { return i * stride + std::int64_t(scramble(i) % stride); };
  for (std::int64_t before = 0; const Ray& ray : rays) {
    for (std::int64_t at; (at = pick(std::ssize(positions)) - before) <= ray.last;)
      positions.push_back(grid.offset_of(ray.cell(at)));
    before += ray.last + 1;
  }
  return positions;
}

/// A layout's whole tree, since beyond its table it works out each cut that it is asked for.
class Owners {
 public:
  explicit Owners(const dense::Layout& layout) { add(dense::Layout::Node(layout)); }

  TileId of(const Point& position) const {
    TileId first;
    for (int row = 0, count = int(cuts_.size()) + 1; count > 1;) {
      const auto [at, d, left] = cuts_[row];
      const bool is_left = position[d] < at;
      row += is_left ? 1 : left;
      first += is_left ? 0 : left;
      count = is_left ? left : count - left;
    }
    return first;
  }

 private:
  void add(const dense::Layout::Node& node) {
    if (node.tiles() == 1) return;
    cuts_.push_back(node.cut());
    for (const bool left : {true, false}) add(node.child(left));
  }

  std::vector<dense::Cut> cuts_;
};

double most_over_mean(const std::vector<double>& values) {
  return std::ranges::max(values) * double(values.size()) /
         std::reduce(values.begin(), values.end());
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 5) {
    fmt::print(stderr, "usage: count_balance WIDTH RAYS TILES TILES_A_MACHINE [STRIDE [FILE]]\n");
    return 2;
  }
  const std::int64_t width = std::stoll(argv[1]), count = std::stoll(argv[2]);
  const int tiles = std::stoi(argv[3]), a_machine = std::stoi(argv[4]);
  const std::int64_t stride = argc > 5 ? std::stoll(argv[5]) : 1;
  const dense::Region grid = dense::Region::of({width, width, width});
  std::vector<Ray> rays;
  std::int64_t all = 0;
  for (std::int64_t i = 0; i < count; ++i) all += rays.emplace_back(i, count, width).last + 1;

  const auto memory = transport::SharedMemory::create(1);
  transport::Endpoint endpoint(memory, transport::Placement::even(1), Rank(0));
  collectives::Team team(endpoint, tiles);
  const sparse::Sampler sampler = [&](std::int64_t wanted) {
    return sample_of(rays, grid.box(), std::max<std::int64_t>(1, all / wanted));
  };
  const dense::Layout layout = sparse::weighted_layout(team, grid, all, sampler);
  const std::vector<std::int64_t> heavy = sparse::heavy_lines(team, all, sampler);

  // In an iteration a tile sends each face once, and two sums for each ray that meets it. It gets
  // one value back for each. The rays are shared evenly among their owners.
  constexpr double kFaceBytes = 8, kSumBytes = 16, kValueBytes = 8;
  constexpr double kCheapCell = 1.4;  // In nonzeros, where memory is not the limit.
  const Owners owners(layout);
  std::vector<Box> boxes;
  for (TileId tile; tile < tiles; ++tile) boxes.push_back(layout.box(tile));
  std::vector<double> nonzeros(tiles), work(tiles), cheap_work(tiles), bytes(tiles);
  std::vector<double> of_machine(dense::divide_up(tiles, a_machine));  // To other machines.
  double halo_bytes = 0, ray_bytes = 0;
  Traffic traffic(layout, tiles, a_machine);
  std::map<std::int64_t, std::set<int>> hosts;  // The tiles on which each heavy column lodges.
  for (std::int64_t i = 0; i < count; ++i) {
    const int owner = int(i * tiles / count);
    std::int64_t step = 0;
    // Heavy columns lie around a station, where its rays begin.
    for (std::int64_t column = 0;
         step <= rays[i].last &&
         std::ranges::binary_search(heavy, column = grid.box().offset_of(rays[i].cell(step)));
         ++step) {
      hosts[column].insert(owner);
      ++nonzeros[owner];
    }
    if (i % stride != 0) continue;
    std::vector<int> machines;
    while (step <= rays[i].last) {
      const TileId tile = owners.of(rays[i].cell(step));
      const std::int64_t end = rays[i].leaves(boxes[tile]);
      nonzeros[tile] += double(stride * (end - step));
      step = end;
      bytes[tile] += kSumBytes * double(stride);
      bytes[owner] += kValueBytes * double(stride);
      ray_bytes += (kSumBytes + kValueBytes) * double(stride);
      if (tile / a_machine != owner / a_machine &&
          std::ranges::count(machines, tile / a_machine) == 0)
        machines.push_back(tile / a_machine);
    }
    traffic.add_ray(owner / a_machine, machines, kSumBytes * double(stride),
                    kValueBytes * double(stride));
    for (const int machine : machines) {
      of_machine[machine] += kSumBytes * double(stride);
      of_machine[owner / a_machine] += kValueBytes * double(stride);
    }
  }
  // A column's tile sends two values to each host, and gets a sum back.
  for (const auto& [column, of_column] : hosts) {
    const TileId tile = owners.of(grid.box().position_at(column));
    std::vector<int> machines;
    for (const int host : of_column) {
      bytes[tile] += kSumBytes;
      bytes[host] += kValueBytes;
      ray_bytes += kSumBytes + kValueBytes;
      const int machine = host / a_machine;
      if (machine == tile / a_machine || (!machines.empty() && machines.back() == machine))
        continue;
      machines.push_back(machine);
      of_machine[tile / a_machine] += kSumBytes;
      of_machine[machine] += kValueBytes;
    }
    traffic.add_column(tile / a_machine, machines, kValueBytes, kSumBytes);
  }
  for (TileId tile; tile < tiles; ++tile) {
    work[tile] =
        nonzeros[tile] + sparse::element_cost(grid.size(), tiles) * double(boxes[tile].size());
    traffic.add_tile(tile, work[tile]);
    cheap_work[tile] = nonzeros[tile] + kCheapCell * double(boxes[tile].size());
    for (int d = 0; d < 3; ++d) {
      Point reach{};
      reach[d] = 1;
      layout.for_each_overlap(grown(boxes[tile], reach, reach), [&](TileId other, const Box& face) {
        const double sent = other == tile ? 0 : kFaceBytes * double(face.size());
        bytes[tile] += sent;
        halo_bytes += sent;
        if (other / a_machine == tile / a_machine) return;
        of_machine[tile / a_machine] += sent;
        traffic.add_face(tile, other, intersection(boxes[tile], grown(face, reach, reach)));
      });
    }
  }
  if (argc > 6) traffic.write(argv[6]);
  const std::pair<const char*, double> figures[] = {
      {"nonzeros", all},
      {"chosen_cuts", layout.recipe().chosen.size()},
      {"heavy_columns", heavy.size()},
      {"work_imbalance", most_over_mean(work)},
      {"work_imbalance_with_cheap_cells", most_over_mean(cheap_work)},
      {"nonzero_imbalance", most_over_mean(nonzeros)},
      {"byte_imbalance", most_over_mean(bytes)},
      {"byte_imbalance_of_machines", most_over_mean(of_machine)},
      {"halo_bytes", halo_bytes},
      {"ray_bytes", ray_bytes},
      {"bytes_between_machines", std::reduce(of_machine.begin(), of_machine.end())}};
  for (const auto& [name, value] : figures) fmt::print("{} {:.4g}\n", name, value);
}

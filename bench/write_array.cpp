// Times the writing of a cube of f64 by each of the ways that TESSEL_WRITE names, in turn.
//   write_array DIRECTORY PROCESSES EDGE SYNC [cubes]
#include <fmt/core.h>

#include "arrays/array_files.h"
#include "arrays/quiet_host.h"
#include "arrays/samples.h"
#include "collectives/setup.h"
#include "support/workers.h"

using namespace tessel;
using namespace tessel::arrays;

int main(int, char** words) {
  const std::string path = std::string(words[1]) + "/cube.npy";
  const std::int64_t edge = std::atoi(words[3]);
  tessel::testing::run_workers({std::atoi(words[2])}, [&](collectives::Team& team) {
    const Region region = Region::of({edge, edge, edge});
    const auto cubes = [](const Box& box, int, int tiles) {
      int d = 2;
      for (int other : {1, 0})
        if (box.extent(other) > box.extent(d)) d = other;
      return Layout::Cut{box.low[d] + box.extent(d) / 2, d, tiles / 2};
    };
    Array array(std::make_shared<Layout>(words[5] ? Layout(region, team.tiles(), cubes)
                                                  : Layout::balanced(region, team.tiles())),
                {8, {1, 1, 1}, {1, 1, 1}}, own_tiles(team));
    samples::number(array, 0);
    QuietHost host(std::atoi(words[4]));
    std::map<std::string, std::vector<double>> times;
    for (int trial = 0; trial < 7; ++trial) {
      for (const char* way : {"direct", "exchange", "map", "reserved"}) {
        setenv("TESSEL_WRITE", *way == 'r' ? "" : way, 1);
        *way == 'r' ? setenv("TESSEL_RESERVE", "", 1) : unsetenv("TESSEL_RESERVE");
        if (team.rank() == 0) unlink(path.c_str());
        collectives::barrier(team);
        const auto start = std::chrono::steady_clock::now();
        ArrayFiles(team, host).write({path}, {"x", Type::real(), shape_of(region)}, array);
        times[way].push_back((std::chrono::steady_clock::now() - start).count() * 1e-6);
      }
    }
    if (team.rank() != 0) return;
    const Box tile = array.layout().box(0);
    fmt::print("tile {} x {} x {}:", tile.extent(0), tile.extent(1), tile.extent(2));
    for (auto& [way, all] : times) {
      std::ranges::sort(all);
      fmt::print("  {} {:.1f} ms ({:.1f}-{:.1f})", way, all[3], all[0], all[6]);
    }
    fmt::print("\n");
  });
}

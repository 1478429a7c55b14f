// print_placement MATRIX.npz TILES [EXTENT...]: writes, as 32-bit numbers, the tile that holds each
// nonzero in row-major order, then the tile that owns each row, and each column. The EXTENTs are
// those of the columns' region. Placement depends only on the tile count, so one process can work
// it out.
#include "data/sparse/placing/placement.h"

#include <cstdio>
#include <string>

#include "base/files/reader.h"
#include "data/sparse/array_files.h"

using namespace tessel;

namespace {

void put(std::int32_t tile) { std::fwrite(&tile, sizeof tile, 1, stdout); }

/// Or -1, where every tile has a copy.
void put_owners(const dense::Layout& layout) {
  const dense::Box whole = layout.region().box();
  for (std::int64_t i = 0; i < whole.size(); ++i)
    put(layout.is_replicated() ? TileId(-1) : layout.owner(whole.position_at(i)));
}

}  // namespace

int main(int argc, char** argv) {
  const files::Location location{argv[1]};
  files::Shape shape = files::describe(location).shape;
  if (argc > 3) shape.resize(1);
  for (int i = 3; i < argc; ++i) shape.push_back(std::stoll(argv[i]));
  dense::Region region{int(shape.size())};
  for (int d = 0; d < region.rank; ++d) region.ranges[d] = dense::Region::of({shape[d]}).ranges[0];

  const auto memory = transport::SharedMemory::create(1);
  transport::Endpoint endpoint(memory, transport::Placement::even(1), Rank(0));
  collectives::Team team(endpoint, std::stoi(argv[2]));
  const files::Declared declared{"A", Type::real(), shape, {1, region.rank - 1}};
  dense::Registry registry(team.tiles());
  const sparse::NonzeroPlacement placement = sparse::place(
      team, *sparse::read_entries(team, location, declared, region, Storage::sparse), registry);
  for (const std::uint32_t bin : placement.bins) put(bin / sparse::kBinsPerTile);
  put_owners(*placement.rows);
  put_owners(*placement.columns);
}

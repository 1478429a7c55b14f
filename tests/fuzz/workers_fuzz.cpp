// Every format of the workers' own that carries a length or a count gives parts that lie inside the
// message, or an error. Each part is read in full, so that the sanitizers see one that does not.
#include <array>
#include <cstdlib>

#include "base/errors.h"
#include "comm/collectives/framing.h"
#include "comm/scatter/piece.h"
#include "comm/transport/bundle.h"
#include "data/sparse/packed_entries.h"

namespace {

using namespace tessel;
using collectives::Bytes;

void touch(const void* part, std::size_t bytes) {
  const auto* first = static_cast<const volatile char*>(part);
  for (std::size_t i = 0; i < bytes; ++i) static_cast<void>(char(first[i]));
}

void entries(const Bytes& image, std::size_t element_bytes) {
  sparse::EntryList list(element_bytes);
  list.append_image(image);
  list.for_each([&](sparse::Key, const std::byte* value) { touch(value, element_bytes); });
}

void packed_entries(const Bytes& message, std::size_t element_bytes) {
  std::vector<sparse::EntryList::Run> runs(3);
  std::vector<std::int64_t> columns(10);
  Bytes values(columns.size() * element_bytes);
  sparse::EntryUnpacker(runs, 0, columns, values.data(), element_bytes).add(message);
}

void routed_parcels(const Bytes& message, int ranks) {
  std::vector<collectives::RoutedParcel> parcels;
  collectives::read_routed(message, ranks, parcels);
  for (const auto& [label, bytes] : parcels) touch(bytes, label.carried_bytes());
}

void pieces(const Bytes& message, std::size_t bytes) {
  const scatter::PieceFormat format{{1 << 30, 1}, {bytes, 8, 1 << 20}};
  std::vector<scatter::Piece> pieces;
  format.read(message, pieces);
  std::size_t total = 0;
  for (const scatter::Piece& piece : pieces) {
    touch(piece.elements, piece.label.count * format.element_bytes[piece.label.reduction]);
    if (!piece.is_dense()) touch(piece.offsets, piece.label.count * sizeof *piece.offsets);
    total += format.bytes_of(piece);
  }
  if (total != message.size()) std::abort();
}

void bundle(const Bytes& message) {
  transport::unbundle(message,
                      [](Rank, transport::Tag, auto part) { touch(part.data(), part.size()); });
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const int kind = data[0] % 5, number = data[1] % 25;
  const auto rest = std::as_bytes(std::span(data + 2, size - 2));
  const auto message = [&] { return std::vector<std::byte>(rest.begin(), rest.end()); };
  try {
    if (kind == 0) routed_parcels(message(), number);
    if (kind == 1) packed_entries(message(), number);
    if (kind == 2) pieces(message(), number);
    if (kind == 3) entries(message(), number);
    if (kind == 4) bundle(message());
  } catch (const WorldError&) {
  }
  return 0;
}

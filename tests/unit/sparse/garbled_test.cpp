// A worker's message that is cut short, or not of the length agreed, is an error and is never read
// past its end. tests/fuzz/workers_fuzz.cpp tries arbitrary bytes.
#include <gtest/gtest.h>

#include "base/errors.h"
#include "comm/collectives/exchange.h"
#include "comm/collectives/framing.h"
#include "comm/collectives/setup.h"
#include "comm/scatter/piece.h"
#include "data/sparse/entries.h"
#include "support/workers.h"

namespace tessel::sparse {
namespace {

using Message = std::span<const std::byte>;
using Words = std::vector<std::uint64_t>;

void expect_only_whole(const Words& words, const std::function<void(Message)>& read) {
  const Message whole = std::as_bytes(std::span(words));
  EXPECT_NO_THROW(read(whole));
  for (std::size_t size = 1; size < whole.size(); ++size)
    EXPECT_THROW(read(whole.first(size)), WorldError) << "cut to " << size << " bytes";
}

TEST(Garbled, CutMessagesAreRefused) {
  expect_only_whole({1, 8, 42}, [](Message message) {
    std::vector<collectives::RoutedParcel> parcels;
    collectives::read_routed(message, 2, parcels);
  });
  expect_only_whole({0, 0, 0x1'ffff'ffff, 42, 3}, [](Message message) {  // One listed offset.
    std::vector<scatter::Piece> pieces;
    scatter::PieceFormat{{1, 1}, {8}}.read(message, pieces);
  });
  expect_only_whole({1, 5, 1, 7, 42}, [](Message image) { EntryList(8).append_image(image); });
}

TEST(Garbled, MessagesOfAnotherLengthThanAgreedAreRefused) {
  using collectives::Exchange;
  testing::run_workers({.workers = 2, .machines = 2}, [](collectives::Team& team) {
    const int other = 1 - team.rank();
    Exchange exchange(team, {{Rank(other), 8}}, {{Rank(other), 16}});
    exchange.start();
    exchange.send(0);
    EXPECT_THROW(exchange.incoming(0), WorldError);

    std::vector<std::int64_t> values(100 + 100 * team.rank());
    EXPECT_THROW(collectives::exclusive_sums(team, values), WorldError);
  });
}

}  // namespace
}  // namespace tessel::sparse

// A worker's message that is cut short, or not of the length agreed, is an error and is never read
// past its end. tests/fuzz/workers_fuzz.cpp tries arbitrary bytes.
#include <gtest/gtest.h>

#include "base/errors.h"
#include "comm/collectives/exchange.h"
#include "comm/collectives/forwarding.h"
#include "comm/collectives/framing.h"
#include "comm/collectives/setup.h"
#include "comm/scatter/one_off.h"
#include "comm/scatter/piece.h"
#include "comm/transport/bundle.h"
#include "data/reductions/carries.h"
#include "data/sparse/entries.h"
#include "data/sparse/queries/look_up.h"
#include "data/sparse/redistribute.h"
#include "reductions/digest.h"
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
  expect_only_whole({5, 0x8'0000'0001, 42},
                    [](Message bundle) { transport::unbundle(bundle, [](auto...) {}); });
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

/// Rank 1 does something else than rank 0 expects, and rank 0 must say that `what` is garbled.
void expect_refusal(const std::string& what, const std::function<void(collectives::Team&)>& body) {
  testing::run_workers({.workers = 2, .machines = 2}, [&](collectives::Team& team) {
    if (team.rank() == 1) return body(team);
    std::string complaint;
    try {
      body(team);
    } catch (const WorldError& error) {
      complaint = error.what();
    }
    EXPECT_TRUE(complaint.starts_with(what + " arrived garbled")) << complaint;
  });
}

TEST(Garbled, BareRecordsOfAnotherSizeAreRefused) {
  expect_refusal("some records", [](collectives::Team& team) {
    const auto to_first = [](auto) { return Rank(0); };
    if (team.rank() == 0) collectives::deliver_each(team, std::vector<std::int64_t>(1), to_first);
    if (team.rank() == 1) collectives::deliver_each(team, std::vector<std::int32_t>(3), to_first);
  });
}

TEST(Garbled, AParcelForABinThatIsNotHereIsRefused) {
  expect_refusal("a parcel of sparse entries", [](collectives::Team& team) {
    const int bins_per_tile = 1 + team.rank();
    const double value = 1;
    std::vector lists{EntryList(sizeof value)};
    lists[0].append({0, 0}, &value);
    Bins bins;
    bins.push_back(team.rank());  // The first that rank 0 does not have.
    redistribute(team, std::move(lists), std::move(bins), bins_per_tile);
  });
}

/// Rank 0 has one run, which is dealt to rank 1. That asks and answers with so many bytes.
void scan_with_a_liar(collectives::Team& team, std::size_t asked, std::size_t answered) {
  const reductions::Operation operation = testing::digest_operation();
  std::vector<reductions::Runs> runs(1);
  if (team.rank() == 0) {
    runs[0] = {{1}, std::vector<char>(operation.state_bytes())};
    return find_carries(team, operation, {2, 2}, /*in_order=*/false, runs);
  }
  std::vector<collectives::Parcel> requests{{Rank(0), collectives::Bytes(asked)}};
  if (asked > 0) return void(collectives::all_to_all(team, requests));
  scatter::fetch_once(team, requests, [&](std::span<collectives::Parcel> received) {
    find_carries(team, operation, {2, 2}, /*in_order=*/true, runs);
    received[0].bytes.resize(answered);
  });
}

TEST(Garbled, AScansRunsAndCarriesMustBeWhole) {
  constexpr std::size_t kState = sizeof(testing::Digest);
  expect_refusal("a scan's runs", [](auto& team) { scan_with_a_liar(team, kState, 0); });
  expect_refusal("a scan's carries", [](auto& team) { scan_with_a_liar(team, 0, kState - 1); });
  expect_refusal("a scan's carries", [](auto& team) { scan_with_a_liar(team, 0, kState + 1); });
}

TEST(Garbled, AShortAnswerToALookUpIsRefused) {
  expect_refusal("the answer to a look-up", [](collectives::Team& team) {
    Sorted source{.element = team.rank() == 0 ? Type::real() : Type::boolean(), .count = 1};
    EntryList& own = source.tiles.emplace_back(size_of(source.element));
    const Key key{3, 4};
    double value = 0;
    if (team.rank() == 1) own.append(key, &value);
    look_up(team, source, [&](const Want& want) {
      if (team.rank() == 0) want({&key, 1}, reinterpret_cast<char*>(&value));
    });
  });
}

}  // namespace
}  // namespace tessel::sparse

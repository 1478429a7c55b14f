#include "comm/scatter/one_off.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>

#include "base/copying.h"
#include "base/rounding.h"
#include "comm/collectives/forwarding.h"
#include "comm/collectives/setup.h"
#include "comm/collectives/tree.h"
#include "comm/scatter/combination.h"
#include "comm/scatter/deputies.h"
#include "comm/transport/message_reader.h"

namespace tessel::scatter {
namespace {

using collectives::Parcel;

constexpr std::size_t kHeavyElementBytes = 64 << 10;
constexpr std::int64_t kFewOwners = 16;

auto block_of(const Piece& piece) {
  return std::tuple(piece.label.reduction, piece.label.owner, piece.label.block);
}

TileRun node_with(TileId tile, const collectives::Forest& nodes) {
  return *std::ranges::upper_bound(nodes, tile, {}, &TileRun::end);
}

/// Whether all are dense and as long, each from a node of its own.
bool have_the_same_roots(std::span<const Piece> pieces) {
  const auto differ = [](const Piece::Label& one, const Piece::Label& next) {
    return one.first != next.first || one.count != next.count || one.source == next.source;
  };
  return pieces.front().is_dense() &&
         std::ranges::adjacent_find(pieces, differ, &Piece::label) == pieces.end();
}

/// The offsets that any of the pieces has, in order.
std::vector<Index> reached_by(std::span<const Piece> pieces) {
  IndexSet reached;
  reached.reset(Piece::kRoots);
  for (const Piece& piece : pieces) {
    if (piece.is_dense())
      reached.insert_run(piece.label.first, piece.label.count);
    else
      for (std::int32_t i = 0; i < piece.label.count; ++i) reached.insert(piece.offsets[i]);
  }
  return reached.members();
}

/// Each piece, with its roots numbered by their places in `reached`. Piece i lies in row i.
std::vector<Contribution> contributions_of(std::span<const Piece> pieces,
                                           std::span<const Index> reached,
                                           std::vector<Index>& lists) {
  std::uint16_t places[Piece::kRoots];
  for (std::size_t place = 0; place < reached.size(); ++place) places[reached[place]] = place;
  std::size_t listed = 0;
  for (const Piece& piece : pieces) listed += piece.is_dense() ? 0 : piece.label.count;
  lists.resize(listed);
  std::vector<Contribution> contributions;
  for (Index* next = lists.data(); const Piece& piece : pieces) {
    const std::size_t count = piece.label.count;
    const Selection roots =
        piece.is_dense() ? Selection{0, places[piece.label.first]} : Selection{0, 0, {next, count}};
    for (std::size_t i = 0; i < roots.list.size(); ++i) *next++ = places[piece.offsets[i]];
    contributions.push_back({piece.label.source, count, roots, {RowId(contributions.size())}});
  }
  return contributions;
}

}  // namespace

void fetch_once(collectives::Team& team, std::vector<Parcel>& requests,
                const std::function<void(std::span<Parcel>)>& answer) {
  std::vector<Rank> asked;
  for (const Parcel& request : requests) asked.push_back(request.rank);
  std::vector<Parcel> received = collectives::all_to_all(team, std::move(requests));
  answer(received);
  requests = collectives::all_to_all(team, std::move(received));
  transport::expect_framed(std::ranges::equal(requests, asked, {}, &Parcel::rank),
                           "the answers to a fetch");
}

void sort_pieces(std::vector<Piece>& pieces) {
  const auto order = [](const Piece& piece) {
    return std::pair(block_of(piece), piece.label.source);
  };
  if (!std::ranges::is_sorted(pieces, {}, order)) std::ranges::stable_sort(pieces, {}, order);
}

ReduceOnce::ReduceOnce(collectives::Team& team, std::vector<Combiner> combiners,
                       std::vector<Merger> mergers)
    : team_(team),
      combiners_(std::move(combiners)),
      mergers_(std::move(mergers)),
      format_{team.ownership()} {
  mergers_.resize(combiners_.size());
  for (const Combiner& combiner : combiners_)
    format_.element_bytes.push_back(combiner.element_bytes);
}

bool ReduceOnce::is_crowded(std::span<const Piece> pieces) const {
  struct Load {
    Rank owner;
    std::int64_t bytes = 0;
  };
  std::map<Rank, std::int64_t> by_owner;
  for (const Piece& piece : pieces) by_owner[format_.rank_of(piece)] += format_.bytes_of(piece);
  std::vector<Load> loads;
  for (const auto& [owner, bytes] : by_owner)
    if (owner != team_.rank()) loads.push_back({owner, bytes});
  std::int64_t inflow = 0;
  for (const Load& load : deliver_each(team_, loads, [](const Load& one) { return one.owner; }))
    inflow += load.bytes;
  const std::int64_t most = collectives::max_of_all(team_, inflow);
  return is_a_crowd(most, collectives::sum_of_all(team_, inflow), team_.size());
}

void ReduceOnce::run(std::vector<Piece>& pieces, bool are_crowded) {
  const transport::Tag tag = team_.endpoint().new_tag();
  // One root's elements all meet in one worker, who may not hear from a whole machine if they are
  // large.
  std::optional<collectives::Routes> narrow;
  if (are_crowded || std::ranges::max(format_.element_bytes) >= kHeavyElementBytes)
    narrow = collectives::Routes::narrow(team_.size(), team_.rank());
  // The routes would take a worker's own pieces out and back, even through other machines.
  const auto own = std::ranges::stable_partition(
      pieces, [&](const Piece& piece) { return format_.rank_of(piece) != team_.rank(); });
  const std::vector<Piece> at_home(own.begin(), own.end());
  pieces.erase(own.begin(), own.end());
  for (const collectives::RouteStage& stage : (narrow ? *narrow : team_.routes()).stages()) {
    combine_nodes(stage.subgroups[stage.own], pieces);
    messages_ = collectives::forward(team_, stage, tag, format_, pieces);
    arena_ = {};
  }
  team_.endpoint().flush();
  pieces.insert(pieces.end(), at_home.begin(), at_home.end());
}

void ReduceOnce::run_nearly_local(std::vector<Piece>& pieces) {
  std::set<Rank> owners;
  for (const Piece& piece : pieces) owners.insert(format_.rank_of(piece));
  team_.count_round();
  if (collectives::max_of_all(team_, std::ssize(owners)) > kFewOwners) return run(pieces);

  combine_nodes({team_.rank(), team_.rank() + 1}, pieces);
  std::map<Rank, collectives::Bytes> by_owner;
  std::erase_if(pieces, [&](const Piece& piece) {
    if (format_.rank_of(piece) == team_.rank()) return false;
    collectives::Bytes& bytes = by_owner[format_.rank_of(piece)];
    bytes.resize(bytes.size() + format_.bytes_of(piece));
    format_.write(piece, std::span(bytes).last(format_.bytes_of(piece)).data());
    return true;
  });
  for (auto& [owner, bytes] : by_owner) parcels_.push_back({owner, std::move(bytes)});
  parcels_ = collectives::all_to_all(team_, std::move(parcels_));
  for (const Parcel& parcel : parcels_) format_.read(parcel.bytes, pieces);
}

void ReduceOnce::combine_nodes(collectives::Run ranks, std::vector<Piece>& pieces) {
  const TileRun tiles = team_.ownership().tiles_of(ranks);
  if (tiles.size() == 1) return;
  const collectives::Forest nodes = collectives::cover(tiles, team_.tiles());
  sort_pieces(pieces);
  auto kept = pieces.begin();
  for (auto begin = pieces.begin(), end = begin; begin != pieces.end(); begin = end) {
    const TileId source = begin->label.source;
    TileRun node = node_with(source, nodes);
    // The owner's pieces have stayed at home, so no node that has one of its tiles is whole here.
    if (const Rank owner = format_.rank_of(*begin); ranks.size() > 1 && ranks.contains(owner)) {
      const TileRun home = team_.ownership().tiles_of(collectives::Run{owner, owner + 1});
      const TileRun side =
          source < home.begin ? TileRun{tiles.begin, home.begin} : TileRun{home.end, tiles.end};
      node = node_with(source, collectives::cover(side, team_.tiles()));
    }
    end = std::find_if(begin + 1, pieces.end(), [&](const Piece& piece) {
      return block_of(piece) != block_of(*begin) || piece.label.source >= node.end;
    });
    const Merger& merger = mergers_[begin->label.reduction];
    if (combiners_[begin->label.reduction].append)
      *kept++ = combine({begin, end}, [&](std::size_t bytes) { return arena_.make<char>(bytes); });
    else if (const auto merged = merger ? merger({begin, end}, arena_) : std::nullopt)
      *kept++ = *merged;
    else
      for (const Piece& piece : std::span(begin, end)) *kept++ = piece;
  }
  pieces.erase(kept, pieces.end());
}

Piece ReduceOnce::combine(std::span<const Piece> pieces) {
  return combine(pieces, [&](std::size_t bytes) {
    latest_.reserve(bytes);
    return latest_.data();
  });
}

Piece ReduceOnce::combine_alike(std::span<const Piece> pieces,
                                const std::function<char*(std::size_t)>& take) {
  const auto sources =
      std::views::transform(pieces, [](const Piece& one) { return one.label.source; });
  if (!std::ranges::equal(sources, sources_)) {
    sources_.assign(sources.begin(), sources.end());
    fold_ = collectives::TreeFold::of_some(sources_);
  }
  const Piece::Label& label = pieces.front().label;
  const Combiner& combiner = combiners_[label.reduction];
  const std::size_t bytes = label.count * combiner.element_bytes,
                    stride = round_up(bytes, std::size_t{64});
  char* const totals = take(stride);
  registers_.reserve((fold_.registers() - 1) * stride);
  fold_.run([&](int i) { return pieces[i].elements; },
            [&](int r) { return r == 0 ? totals : registers_.data() + (r - 1) * stride; },
            [&](char* to, const char* from) { std::copy_n(from, bytes, to); },
            [&](char* left, const char* right) { combiner.append(left, right, label.count); });
  return {label, nullptr, totals};
}

/// Where keys stay near their elements, an owner has nearly all of a block itself, and its
/// neighbours a few roots. Only those need be combined.
std::optional<Piece> ReduceOnce::combine_with_widest(
    std::span<const Piece> pieces, const std::function<char*(std::size_t)>& take) {
  const auto widest =
      std::ranges::max_element(pieces, {}, [](const Piece& one) { return one.label.count; });
  const std::int32_t first = widest->label.first, count = widest->label.count;
  std::int64_t others = -count;
  for (const Piece& piece : pieces) others += piece.label.count;
  if (!widest->is_dense() || others == 0 || others > count / 2) return std::nullopt;

  std::vector<Piece> few(pieces.begin(), pieces.end());
  Piece& shared = few[widest - pieces.begin()];
  shared.label = {.reduction = shared.label.reduction, .source = shared.label.source};
  std::vector<Index> reached = reached_by(few);
  if (reached.front() < Index(first) || reached.back() >= Index(first + count)) return std::nullopt;
  const std::vector<std::uint16_t> offsets(reached.begin(), reached.end());
  for (Index& place : reached) place -= first;

  const std::size_t bytes = combiners_[shared.label.reduction].element_bytes;
  Buffer own(reached.size() * bytes, Contents::anything), combined;
  copy_from_places(own.data(), widest->elements, reached.data(), std::ssize(reached), bytes);
  shared.label.count = std::int32_t(reached.size());
  shared.offsets = offsets.data();
  shared.elements = own.data();
  const Piece met = combine_any(few, [&](std::size_t wanted) {
    combined.reserve(wanted);
    return combined.data();
  });

  Piece all{pieces.front().label};
  all.label.first = first;
  all.label.count = count;
  char* const totals = take(count * bytes);
  std::copy_n(widest->elements, count * bytes, totals);
  copy_to_places(totals, met.elements, reached.data(), std::ssize(reached), bytes);
  all.elements = totals;
  return all;
}

Piece ReduceOnce::combine(std::span<const Piece> pieces,
                          const std::function<char*(std::size_t)>& take) {
  if (pieces.size() == 1) return pieces.front();
  if (have_the_same_roots(pieces)) return combine_alike(pieces, take);
  if (const std::optional<Piece> all = combine_with_widest(pieces, take)) return *all;
  return combine_any(pieces, take);
}

Piece ReduceOnce::combine_any(std::span<const Piece> pieces,
                              const std::function<char*(std::size_t)>& take) {
  const std::vector<Index> reached = reached_by(pieces);
  Piece all{pieces.front().label};
  all.label.count = reached.size();
  all.label.first = reached.back() - reached.front() < reached.size() ? int(reached.front()) : -1;

  const Combiner& combiner = combiners_[all.label.reduction];
  const std::size_t bytes = round_up(reached.size() * combiner.element_bytes, std::size_t{8});
  char* const totals = take(bytes + (all.is_dense() ? 0 : reached.size() * sizeof *all.offsets));
  auto* const offsets = reinterpret_cast<std::uint16_t*>(totals + bytes);
  if (!all.is_dense()) std::ranges::copy(reached, offsets);

  std::vector<Index> lists;
  std::vector<char*> rows;
  for (const Piece& piece : pieces) rows.push_back(const_cast<char*>(piece.elements));
  run_combination(contributions_of(pieces, reached, lists), reached.size(), combiner, rows.data(),
                  totals);
  return {all.label, offsets, totals};
}

}  // namespace tessel::scatter

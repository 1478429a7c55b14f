#include "data/reductions/courier.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <tuple>

#include "comm/collectives/tree.h"

namespace tessel::reductions {
namespace {

constexpr std::size_t kHeavyStateBytes = 64 << 10;

Piece copy_of(const Piece& piece, std::size_t state_bytes, Arena& arena) {
  const std::size_t count = piece.label.count;
  char* states = arena.make<char>(count * state_bytes);
  std::memcpy(states, piece.states, count * state_bytes);
  if (piece.is_dense()) return {piece.label, nullptr, states};
  auto* offsets = arena.make<std::uint16_t>(count);
  std::copy_n(piece.offsets, count, offsets);
  return {piece.label, offsets, states};
}

/// A stable counting sort, unless the bins are too far apart for one. Pieces mostly come in order
/// of source, and then need no other.
void deal_by_bin(std::vector<Piece>& pieces) {
  const auto [low, high] = std::ranges::minmax(
      pieces | std::views::transform([](const Piece& piece) { return piece.label.bin; }));
  if (high - low > 4 * std::ssize(pieces)) return;
  std::vector<std::size_t> next(high - low + 2);
  for (const Piece& piece : pieces) ++next[piece.label.bin - low + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  std::vector<Piece> dealt(pieces.size());
  for (const Piece& piece : pieces) dealt[next[piece.label.bin - low]++] = piece;
  pieces = std::move(dealt);
}

}  // namespace

void sort_pieces(std::vector<Piece>& pieces) {
  const auto order = [](const Piece& piece) {
    return std::tuple(piece.label.reduction, piece.label.bin, piece.label.source);
  };
  if (std::ranges::is_sorted(pieces, {}, order)) return;
  deal_by_bin(pieces);
  if (!std::ranges::is_sorted(pieces, {}, order)) std::ranges::sort(pieces, {}, order);
}

Courier::Courier(collectives::Team& team, std::vector<Cargo> cargoes, Merger& merger, Arena& arena)
    : team_(team),
      tag_(team.endpoint().new_tag()),
      cargoes_(std::move(cargoes)),
      merger_(merger),
      arena_(arena) {
  for (const Cargo& cargo : cargoes_) state_bytes_.push_back(cargo.operation.state_bytes());
}

int Courier::owner_of(const Piece& piece) const {
  return team_.owner_of(cargoes_[piece.label.reduction].bins->tile_of(piece.label.bin));
}

void Courier::carry(std::vector<Piece>& pieces) {
  // One key's states all meet in one worker, who may not hear from a whole machine if they are
  // large.
  std::optional<collectives::Routes> narrow;
  if (std::ranges::max(state_bytes_) >= kHeavyStateBytes)
    narrow = collectives::Routes::narrow(team_.size(), team_.rank());
  for (const collectives::Stage& stage : (narrow ? *narrow : team_.routes()).stages()) {
    combine_nodes(stage.subgroups[stage.own], pieces);
    forward(stage, pieces);
  }
  team_.endpoint().flush();
}

void Courier::carry_directly(std::vector<Piece>& pieces) {
  combine_nodes({team_.rank(), team_.rank() + 1}, pieces);
  std::map<int, std::vector<Piece>> by_owner;
  for (const Piece& piece : pieces) by_owner[owner_of(piece)].push_back(piece);
  pieces = std::move(by_owner[team_.rank()]);
  by_owner.erase(team_.rank());
  for (const auto& [owner, theirs] : by_owner) {
    parcels_.push_back({owner, collectives::Bytes(encoded_size(theirs, state_bytes_))});
    encode(theirs, state_bytes_, parcels_.back().bytes.data());
  }
  parcels_ = collectives::all_to_all(team_, std::move(parcels_));
  for (const collectives::Parcel& parcel : parcels_) decode(parcel.bytes, state_bytes_, pieces);
}

void Courier::combine_nodes(collectives::Run ranks, std::vector<Piece>& pieces) {
  const collectives::TileRun tiles = team_.ownership().tiles_of(ranks);
  if (tiles.size() == 1) return;
  const collectives::Forest nodes = collectives::cover(tiles, team_.tiles());
  sort_pieces(pieces);
  auto kept = pieces.begin();
  for (auto begin = pieces.begin(); begin != pieces.end();) {
    const Piece::Label label = begin->label;
    const int node_end =
        std::ranges::upper_bound(nodes, label.source, {}, &collectives::TileRun::end)->end;
    const auto end = std::find_if(begin, pieces.end(), [&](const Piece& piece) {
      return piece.label.reduction != label.reduction || piece.label.bin != label.bin ||
             piece.label.source >= node_end;
    });
    const Operation& operation = cargoes_[label.reduction].operation;
    if (operation.plan->at_owners) {  // Records do not combine.
      for (; begin != end; ++begin) *kept++ = *begin;
      continue;
    }
    *kept++ = end - begin == 1 ? *begin
                               : copy_of(merger_.merge(operation, {begin, end}),
                                         operation.state_bytes(), arena_);
    begin = end;
  }
  pieces.erase(kept, pieces.end());
}

void Courier::forward(const collectives::Stage& stage, std::vector<Piece>& pieces) {
  transport::Endpoint& endpoint = team_.endpoint();
  const collectives::Run customers = stage.customers();
  std::vector<std::vector<Piece>> dealt(customers.size());
  for (const Piece& piece : pieces)
    dealt[collectives::holder_of(stage.group, owner_of(piece), team_.size()) - customers.begin]
        .push_back(piece);
  pieces.clear();

  for (int turn = 0; turn < customers.size(); ++turn) {
    const int place = (team_.rank() + turn) % customers.size();  // Not everyone to one at once.
    const int customer = customers.begin + place;
    if (customer == team_.rank()) continue;
    transport::Buffer message =
        endpoint.allocate(customer, encoded_size(dealt[place], state_bytes_));
    encode(dealt[place], state_bytes_, message.data());
    endpoint.send(customer, tag_, std::move(message));
  }

  std::vector<std::optional<std::span<const std::byte>>> arrived;  // None from this worker.
  for (int subgroup = 0; subgroup < std::ssize(stage.subgroups); ++subgroup) {
    const collectives::Run suppliers = stage.suppliers_in(subgroup);
    for (int supplier = suppliers.begin; supplier < suppliers.end; ++supplier) {
      auto& bytes = arrived.emplace_back();
      if (supplier == team_.rank()) continue;
      bytes = messages_.emplace_back(endpoint.receive(supplier, tag_)).bytes();
      transport::prefetch(*bytes);
    }
  }
  for (const auto& bytes : arrived) {
    if (bytes)
      decode(*bytes, state_bytes_, pieces);
    else
      std::ranges::copy(dealt[team_.rank() - customers.begin], std::back_inserter(pieces));
  }
}

}  // namespace tessel::reductions

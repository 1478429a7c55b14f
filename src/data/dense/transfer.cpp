#include "data/dense/transfer.h"

#include <bit>
#include <ranges>
#include <set>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/dense/instalments.h"

namespace tessel::dense {
namespace {

std::vector<collectives::Exchange::Peer> peers_in(const auto& messages) {
  std::vector<collectives::Exchange::Peer> peers;
  for (const auto& [rank, message] : messages) peers.push_back({rank, message.bytes});
  return peers;
}

}  // namespace

bool Census::finds_many(collectives::Team& team, std::size_t sends, std::size_t receives) {
  // Relaying costs every worker a dozen or two messages, even if only one has anything to say.
  constexpr std::size_t kManyForEach = 32, kManyForOne = 256;
  const std::size_t workers = team.size();
  if (workers <= kManyForEach || team.endpoint().placement().machines() == 1) return false;
  if (!std::has_single_bit(++transfers_)) return many_;
  struct Count {
    std::size_t all, most;
  };
  const auto [all, most] =
      collectives::combine_all(team, Count{sends, std::max(sends, receives)}, [](Count a, Count b) {
        return Count{a.all + b.all, std::max(a.most, b.most)};
      });
  return many_ = all >= kManyForEach * workers || most >= kManyForOne;
}

void Transfer::Message::add(Part part, std::size_t element_bytes) {
  part.offset = std::exchange(bytes, bytes + part.echo.source.size() * element_bytes);
  sides |= part.sides;
  parts.push_back(part);
}

void Transfer::Message::pack_into(std::byte* packed, const Array& source) const {
  for (const Part& part : parts)
    pack(source.tile(part.source_tile).patch, part.echo.source, packed + part.offset);
}

void Transfer::Message::unpack_from(const std::byte* packed, std::span<const Patch> targets) const {
  for (const auto& [echo, tile, target, on_sides, offset] : parts) {
    const Patch& to = targets[target];
    copy(Patch::packed(packed + offset, echo.source, to.element_bytes), echo.first(),
         echo.direction, to, echo.box);
  }
}

Transfer::Instalment::Instalment(collectives::Team& team, ByRank to_rank, ByRank from_rank)
    : exchange(team, peers_in(to_rank), peers_in(from_rank)) {
  for (auto& [rank, message] : to_rank) outgoing.push_back(std::move(message));
  for (auto& [rank, message] : from_rank) incoming.push_back(std::move(message));
}

/// It waits for room for all messages, so that `send` never has to.
void Transfer::Instalment::begin() {
  exchange.start();
  for (std::size_t i = 0; i < outgoing.size(); ++i) {
    exchange.outgoing(i);
    outgoing[i].is_due = true;
  }
  for (Message& message : incoming) message.is_due = true;
}

bool Transfer::Instalment::send(const Array& source, Sides sides) {
  bool has_sent = false;
  for (std::size_t i = 0; i < outgoing.size(); ++i) {
    if ((outgoing[i].sides & sides) == 0 || !std::exchange(outgoing[i].is_due, false)) continue;
    outgoing[i].pack_into(exchange.outgoing(i).data(), source);
    exchange.send(i);
    has_sent = true;
  }
  return has_sent;
}

void Transfer::Instalment::take(std::size_t message, std::span<const Patch> targets) {
  const std::byte* const packed = exchange.incoming(message).data();
  if (std::exchange(incoming[message].is_due, false))
    incoming[message].unpack_from(packed, targets);
}

Transfer::Transfer(collectives::Team& team, const Layout& layout, const Format& format,
                   std::span<const Request> requests, Census* census)
    : endpoint_(&team.endpoint()) {
  const TileRun owned = team.own_tiles();
  const Box whole = layout.region().box();
  Box held{whole.rank};
  for (TileId tile = owned.begin; tile < owned.end; ++tile) held = hull(held, layout.box(tile));
  ByRank to_rank, from_rank;
  for (const Request& request : requests) {
    const bool mine = owned.contains(request.tile);
    if (mine && format.border == Border::constant)
      for_each_outside(request.box, whole, [&](const Box& side) {
        constant_.push_back({request.tile, side, request.target});
      });
    for_each_echo(request.box, whole, format.border, [&](const Echo& echo) {
      if (layout.is_replicated()) {
        if (mine) local_.push_back({echo, owned.begin, request.target});
        return;
      }
      const Box of_concern = mine ? echo.source : intersection(echo.source, held);
      layout.for_each_overlap(of_concern, [&](TileId tile, const Box& shared) {
        const Part part{echo.from(shared), tile, request.target, request.sides};
        if (mine && owned.contains(tile))
          local_.push_back(part);
        else if (mine)
          from_rank[team.owner_of(tile)].add(part, format.element_bytes);
        else if (owned.contains(tile))
          to_rank[team.owner_of(request.tile)].add(part, format.element_bytes);
      });
    });
  }
  if (census && !layout.is_replicated() &&
      census->finds_many(team, count_short_and_far(peers_in(to_rank)),
                         count_short_and_far(peers_in(from_rank))))
    plan_relay(team, to_rank, from_rank);
  if (!census && endpoint_->placement().machines() > 1)
    plan_instalments(team, layout, format.element_bytes, to_rank, from_rank);
  instalments_.emplace_back(team, std::move(to_rank), std::move(from_rank));
}

void Transfer::plan_instalments(collectives::Team& team, const Layout& layout,
                                std::size_t element_bytes, ByRank& to_rank, ByRank& from_rank) {
  const auto cut_up = [&](ByRank& messages, auto sender_for) {
    std::array<ByRank, kInstalments> cut;
    for (auto& [rank, message] : messages) {
      std::vector<TileBox> boxes;
      if (!endpoint_->is_near(rank))
        for (const Part& part : message.parts)
          boxes.push_back({part.source_tile, part.echo.source});
      const std::vector<Portion> portions =
          cut_into_instalments(layout, team.ownership().tiles_of(sender_for(rank)), boxes,
                               element_bytes, endpoint_->placement().machines());
      for (const auto& [of, box, instalment] : portions) {
        const Part& part = message.parts[of];
        cut[instalment][rank].add({part.echo.from(box), part.source_tile, part.target, part.sides},
                                  element_bytes);
      }
      if (portions.empty()) cut.back()[rank] = std::move(message);
    }
    messages = std::move(cut.back());
    return cut;
  };
  auto sent = cut_up(to_rank, [&](Rank) { return team.rank(); });
  auto received = cut_up(from_rank, std::identity());
  for (int k = 0; k + 1 < kInstalments; ++k) {
    Instalment instalment(team, std::move(sent[k]), std::move(received[k]));
    if (!instalment.outgoing.empty() || !instalment.incoming.empty())
      instalments_.push_back(std::move(instalment));
  }
}

bool Transfer::is_short_and_far(collectives::Exchange::Peer peer) const {
  return peer.bytes <= scatter::Relay::kMostBytes && !endpoint_->is_near(peer.rank);
}

std::size_t Transfer::count_short_and_far(
    std::span<const collectives::Exchange::Peer> peers) const {
  return std::ranges::count_if(peers, std::bind_front(&Transfer::is_short_and_far, this));
}

void Transfer::join_short_messages(collectives::Team& team) {
  // With fewer machines each pair has so much to say that one worker would be slow to send it.
  // With 4 workers on each, joining saved two packets, and lost time (journal/across-machines.md).
  const int kLeastMachines = threshold(5, 2), kLeastSeats = threshold(8, 1),
            kLeastForEachMachine = threshold(8, 1);
  const int machines = endpoint_->placement().machines();
  if (machines < kLeastMachines || team.size() < kLeastSeats * machines) return;
  auto& [exchange, outgoing, incoming] = instalments_.back();
  if (collectives::sum_of_all(team, count_short_and_far(exchange.sends())) <
      kLeastForEachMachine * machines)
    return;
  ByRank to_rank, from_rank;
  for (std::size_t i = 0; i < outgoing.size(); ++i)
    to_rank[exchange.sends()[i].rank] = std::move(outgoing[i]);
  for (std::size_t i = 0; i < incoming.size(); ++i)
    from_rank[exchange.receives()[i].rank] = std::move(incoming[i]);
  plan_relay(team, to_rank, from_rank);
  instalments_.back() = Instalment(team, std::move(to_rank), std::move(from_rank));
  // A relay's first use communicates only in `finish`, so that is got over with here.
  relay_->start();
  relay_->finish();
}

void Transfer::plan_relay(collectives::Team& team, ByRank& to_rank, ByRank& from_rank) {
  const auto is_relayed = [&](const ByRank::value_type& entry) {
    return is_short_and_far({entry.first, entry.second.bytes});
  };
  std::vector<scatter::Relay::Send> sends;
  std::map<std::vector<std::pair<Point, Point>>, std::size_t> by_contents;
  for (auto& [rank, message] : to_rank | std::views::filter(is_relayed)) {
    std::vector<std::pair<Point, Point>> boxes;
    for (const Part& part : message.parts)
      boxes.emplace_back(part.echo.source.low, part.echo.source.high);
    const auto [same, is_new] = by_contents.try_emplace(std::move(boxes), sends.size());
    if (is_new) {
      sends.push_back({.bytes = message.bytes});
      relayed_out_.push_back(message);
    }
    sends[same->second].ranks.push_back(rank);
  }
  std::vector<scatter::Relay::Receive> receives;
  for (auto& [rank, message] : from_rank | std::views::filter(is_relayed)) {
    receives.push_back({rank, message.bytes});
    relayed_in_.push_back(message);
  }
  std::erase_if(to_rank, is_relayed);
  std::erase_if(from_rank, is_relayed);
  relay_ = std::make_unique<scatter::Relay>(team, std::move(sends), std::move(receives));
}

void Transfer::send_ahead(const Array& source, const IsFinal& is_final) {
  for (; sent_ahead_ + 1 < instalments_.size(); ++sent_ahead_) {
    for (const Message& message : instalments_[sent_ahead_].outgoing)
      for (const Part& part : message.parts)
        if (!is_final(part.source_tile, part.echo.source)) return;
    instalments_[sent_ahead_].begin();
    instalments_[sent_ahead_].send(source, kAllSides);
  }
}

void Transfer::start(const Array& source, std::span<const Patch> targets, Sides sides) {
  endpoint_->send_together([&] {
    for (Instalment& instalment : std::span(instalments_).subspan(std::exchange(sent_ahead_, 0))) {
      instalment.begin();
      instalment.send(source, sides);
    }
    for (std::size_t i = 0; i < relayed_out_.size(); ++i)
      relayed_out_[i].pack_into(relay_->outgoing(i), source);
    is_relaying_ = relay_ != nullptr;
    if (is_relaying_) relay_->start();
  });
  for (const auto& [echo, tile, target, on_sides, offset] : local_)
    copy(source.tile(tile).patch, echo.first(), echo.direction, targets[target], echo.box);
  for (const Request& side : constant_)
    fill(targets[side.target], side.box, source.format().border_value.data());
}

void Transfer::finish(std::span<const Patch> targets, Sides sides) {
  if (std::exchange(is_relaying_, false)) {
    relay_->finish();
    for (std::size_t i = 0; i < relayed_in_.size(); ++i)
      relayed_in_[i].unpack_from(relay_->incoming(i), targets);
  }
  for (Instalment& instalment : instalments_)
    for (std::size_t i = 0; i < instalment.incoming.size(); ++i)
      if ((instalment.incoming[i].sides & sides) != 0) instalment.take(i, targets);
}

bool Transfer::send_rest(const Array& source) {
  bool has_sent = false;
  for (Instalment& instalment : instalments_) has_sent |= instalment.send(source, kAllSides);
  return has_sent;
}

bool Transfer::take_what_has_come(std::span<const Patch> targets) {
  bool has_taken = false;
  for (Instalment& instalment : instalments_)
    for (std::size_t i = 0; i < instalment.incoming.size(); ++i) {
      if (!instalment.incoming[i].is_due || !instalment.exchange.has_arrived(i)) continue;
      instalment.take(i, targets);
      has_taken = true;
    }
  return has_taken;
}

bool Transfer::is_idle() const {
  return std::ranges::none_of(instalments_, [](const Instalment& instalment) {
    return std::ranges::any_of(instalment.outgoing, &Message::is_due) ||
           std::ranges::any_of(instalment.incoming, &Message::is_due);
  });
}

BoxBroadcast::BoxBroadcast(collectives::Team& team, const Layout& layout, const Format& format,
                           const Box& box, Census& census)
    : box_(box),
      to_first_(team, layout, format, std::array{Transfer::Request{TileId(0), box}}, &census) {}

Bytes BoxBroadcast::run(collectives::Team& team, const Array& source) {
  Bytes packed(box_.size() * source.element_bytes());
  const std::array targets{Patch::packed(packed.data(), box_, source.element_bytes())};
  to_first_.start(source, targets);
  to_first_.finish(targets);
  collectives::broadcast_in_place(team, Rank(0), packed);
  return packed;
}

void redistribute(collectives::Team& team, const Array& from, Array& to) {
  Redistribution().run(team, from, to);
}

void Redistribution::run(collectives::Team& team, const Array& from, Array& to) {
  if (!transfer_ || *from_ != from.layout() || *to_ != to.layout()) {
    std::set<TileId> concerned;
    for (const Tile& tile : to.tiles()) concerned.insert(tile.number);
    for (const Tile& tile : from.tiles())
      to.layout().for_each_overlap(tile.box,
                                   [&](TileId other, const Box&) { concerned.insert(other); });
    std::vector<Transfer::Request> requests;
    for (TileId tile : concerned)
      requests.push_back({tile, to.layout().box(tile), tile - to.owned().begin});
    Census census;
    transfer_.emplace(team, from.layout(), from.format(), requests, &census);
    from_ = from.shared_layout();
    to_ = to.shared_layout();
  }
  std::vector<Patch> targets;
  for (const Tile& tile : to.tiles()) targets.push_back(tile.patch);
  transfer_->start(from, targets);
  transfer_->finish(targets);
  constexpr double kMostKeptBytes = 1 << 20;  // A plan holds its last messages.
  if (double(to.region().size()) * to.element_bytes() > kMostKeptBytes * team.size())
    transfer_.reset();
  to.mark_written();
  replicate(team, to);
}

void replicate(collectives::Team& team, Array& array) {
  if (!array.layout().is_replicated() || team.size() == 1) return;
  const Tile& whole = array.tiles().front();
  Bytes packed(team.rank() == 0 ? whole.box.size() * array.element_bytes() : 0);
  if (team.rank() == 0) pack(whole.patch, whole.box, packed.data());
  packed = collectives::broadcast(team, Rank(0), packed);
  transport::expect_framed(packed.size() == whole.box.size() * array.element_bytes(),
                           "a replicated array");
  if (team.rank() != 0) unpack(packed.data(), whole.patch, whole.box);
}

}  // namespace tessel::dense

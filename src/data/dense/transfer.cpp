#include "data/dense/transfer.h"

#include <bit>
#include <ranges>
#include <set>

#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"

namespace tessel::dense {

extern bool past_caches;
static const int NT = atoi(getenv("NT") ? getenv("NT") : "0");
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
  parts.push_back(part);
}

void Transfer::Message::pack_into(std::byte* packed, const Array& source) const {
  past_caches = NT & 1;
  for (const Part& part : parts)
    pack(source.tile(part.source_tile).patch, part.echo.source, packed + part.offset);
  past_caches = false;
}

void Transfer::Message::unpack_from(const std::byte* packed, std::span<const Patch> targets) const {
  for (const auto& [echo, tile, target, offset] : parts) {
    const Patch& to = targets[target];
    past_caches = NT & 2;
    copy(Patch::packed(packed + offset, echo.source, to.element_bytes), echo.first(),
         echo.direction, to, echo.box);
    past_caches = false;
  }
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
        const Part part{echo.from(shared), tile, request.target};
        if (mine && owned.contains(tile))
          local_.push_back(part);
        else if (mine)
          from_rank[team.owner_of(tile)].add(part, format.element_bytes);
        else if (owned.contains(tile))
          to_rank[team.owner_of(request.tile)].add(part, format.element_bytes);
      });
    });
  }
  if (census && !layout.is_replicated()) plan_relay(team, *census, to_rank, from_rank);

  const auto list = [](ByRank& by_rank, std::vector<Message>& messages) {
    std::vector<collectives::Exchange::Peer> peers;
    for (auto& [rank, message] : by_rank) {
      peers.push_back({rank, message.bytes});
      messages.push_back(std::move(message));
    }
    return peers;
  };
  exchange_.emplace(team, list(to_rank, outgoing_), list(from_rank, incoming_));
}

void Transfer::plan_relay(collectives::Team& team, Census& census, ByRank& to_rank,
                          ByRank& from_rank) {
  const auto is_short_and_far = [&](const ByRank::value_type& entry) {
    return entry.second.bytes <= scatter::Relay::kMostBytes &&
           !team.endpoint().is_near(entry.first);
  };
  if (!census.finds_many(team, std::ranges::count_if(to_rank, is_short_and_far),
                         std::ranges::count_if(from_rank, is_short_and_far)))
    return;

  std::vector<scatter::Relay::Send> sends;
  std::map<std::vector<std::pair<Point, Point>>, std::size_t> by_contents;
  for (auto& [rank, message] : to_rank | std::views::filter(is_short_and_far)) {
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
  for (auto& [rank, message] : from_rank | std::views::filter(is_short_and_far)) {
    receives.push_back({rank, message.bytes});
    relayed_in_.push_back(message);
  }
  std::erase_if(to_rank, is_short_and_far);
  std::erase_if(from_rank, is_short_and_far);
  relay_ = std::make_unique<scatter::Relay>(team, std::move(sends), std::move(receives));
}

void Transfer::start(const Array& source, std::span<const Patch> targets) {
  exchange_->start();
  endpoint_->send_together([&] {
    for (std::size_t i = 0; i < outgoing_.size(); ++i) {
      outgoing_[i].pack_into(exchange_->outgoing(i).data(), source);
      exchange_->send(i);
    }
    for (std::size_t i = 0; i < relayed_out_.size(); ++i)
      relayed_out_[i].pack_into(relay_->outgoing(i), source);
    if (relay_) relay_->start();
  });
  for (const auto& [echo, tile, target, offset] : local_)
    copy(source.tile(tile).patch, echo.first(), echo.direction, targets[target], echo.box);
  for (const Request& side : constant_)
    fill(targets[side.target], side.box, source.format().border_value.data());
}

void Transfer::finish(std::span<const Patch> targets) {
  if (relay_) relay_->finish();
  for (std::size_t i = 0; i < relayed_in_.size(); ++i)
    relayed_in_[i].unpack_from(relay_->incoming(i), targets);
  for (std::size_t i = 0; i < incoming_.size(); ++i)
    incoming_[i].unpack_from(exchange_->incoming(i).data(), targets);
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
  std::set<TileId> concerned;
  for (const Tile& tile : to.tiles()) concerned.insert(tile.number);
  for (const Tile& tile : from.tiles())
    to.layout().for_each_overlap(tile.box,
                                 [&](TileId other, const Box&) { concerned.insert(other); });

  std::vector<Transfer::Request> requests;
  for (TileId tile : concerned)
    requests.push_back({tile, to.layout().box(tile), tile - to.owned().begin});
  std::vector<Patch> targets;
  for (const Tile& tile : to.tiles()) targets.push_back(tile.patch);

  Census census;
  Transfer transfer(team, from.layout(), from.format(), requests, &census);
  transfer.start(from, targets);
  transfer.finish(targets);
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

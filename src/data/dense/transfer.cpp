#include "data/dense/transfer.h"

#include <map>
#include <set>

#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"

namespace tessel::dense {

Transfer::Transfer(collectives::Team& team, const Layout& layout, const Format& format,
                   std::span<const Request> requests) {
  const TileRun owned = team.own_tiles();
  const Box whole = layout.region().box();
  std::map<Rank, Message> to_rank, from_rank;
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
      layout.for_each_overlap(echo.source, [&](TileId tile, const Box& shared) {
        const Part part{echo.from(shared), tile, request.target};
        if (owned.contains(tile))
          (mine ? local_ : to_rank[team.owner_of(request.tile)]).push_back(part);
        else if (mine)
          from_rank[team.owner_of(tile)].push_back(part);
      });
    });
  }

  const auto lay_out = [&](std::map<Rank, Message>& by_rank, std::vector<Message>& messages) {
    std::vector<collectives::Exchange::Peer> peers;
    for (auto& [rank, message] : by_rank) {
      std::size_t bytes = 0;
      for (Part& part : message) {
        part.offset = bytes;
        bytes += part.echo.source.size() * format.element_bytes;
      }
      peers.push_back({rank, bytes});
      messages.push_back(std::move(message));
    }
    return peers;
  };
  exchange_.emplace(team, lay_out(to_rank, outgoing_), lay_out(from_rank, incoming_));
}

void Transfer::start(const Array& source, std::span<const Patch> targets) {
  exchange_->start();
  for (std::size_t i = 0; i < outgoing_.size(); ++i) {
    std::byte* const message = exchange_->outgoing(i).data();
    for (const Part& part : outgoing_[i])
      pack(source.tile(part.source_tile).patch, part.echo.source, message + part.offset);
    exchange_->send(i);
  }
  for (const auto& [echo, tile, target, offset] : local_)
    copy(source.tile(tile).patch, echo.first(), echo.direction, targets[target], echo.box);
  for (const Request& side : constant_)
    fill(targets[side.target], side.box, source.format().border_value.data());
}

void Transfer::finish(std::span<const Patch> targets) {
  for (std::size_t i = 0; i < incoming_.size(); ++i) {
    const std::byte* const message = exchange_->incoming(i).data();
    for (const auto& [echo, tile, target, offset] : incoming_[i]) {
      const Patch& to = targets[target];
      copy(Patch::packed(message + offset, echo.source, to.element_bytes), echo.first(),
           echo.direction, to, echo.box);
    }
  }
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

  Transfer transfer(team, from.layout(), from.format(), requests);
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

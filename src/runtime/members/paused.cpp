#include "runtime/members/paused.h"

#include <atomic>

#include "base/encoding.h"
#include "comm/collectives/setup.h"

namespace tessel::runtime::members {
namespace {

struct Part {
  std::int64_t member = 0;
  job::Point point;
  int tile = 0;
  std::map<std::uint64_t, std::string> pieces;
  TESSEL_FIELDS(member, point, tile, pieces)
};

/// Each member goes to the team that has its first tile. So nothing moves if the workers are as
/// many as before.
std::vector<Dealer::Deal> choose_teams(collectives::Team& all, Teams teams,
                                       const std::vector<Paused>& paused) {
  std::vector<Dealer::Deal> deals;
  for (const Paused& one : paused)
    if (one.state->contains(0))
      deals.push_back({teams.team_of(all.rank()), {one.member, one.member + 1}});
  deals = collectives::concatenate(all, deals);
  std::ranges::sort(deals, {}, &Dealer::Deal::batch);
  return deals;
}

std::vector<Paused> receive_parts(transport::Endpoint& endpoint, transport::Tag tag,
                                  std::int64_t count) {
  std::map<std::pair<std::int64_t, job::Point>, TileStates> states;
  for (; count > 0; --count) {
    endpoint.wait_until([&] { return endpoint.any_sender(tag).has_value(); });
    const transport::Buffer bytes = endpoint.try_receive(endpoint.any_sender(tag).value(), tag);
    std::optional<Part> part = encoding::decode<Part>(text_of(bytes.bytes()));
    if (!part) throw WorldError("the state of a member of an `each` is garbled");
    TileState& state = states[{part->member, part->point}][part->tile];
    for (auto& [key, piece] : part->pieces)
      state[key] = {std::make_shared<std::string>(std::move(piece))};
  }
  std::vector<Paused> paused;
  paused.reserve(states.size());
  for (auto& [when, state] : states)
    paused.push_back({when.first, when.second, std::make_shared<TileStates>(std::move(state))});
  return paused;
}

}  // namespace

std::uint64_t new_serial() {
  static std::atomic<std::uint64_t> latest = 0;
  return ++latest;
}

std::vector<Dealer::Deal> move_to_teams(collectives::Team& all, Teams teams,
                                        std::vector<Paused>& paused) {
  std::vector<Dealer::Deal> deals = choose_teams(all, teams, paused);
  transport::Endpoint& endpoint = all.endpoint();
  const transport::Tag tag = endpoint.new_tag();
  for (const Paused& one : std::exchange(paused, {})) {
    const auto deal =
        std::ranges::find(deals, Batch{one.member, one.member + 1}, &Dealer::Deal::batch);
    TESSEL_CHECK(deal != deals.end(), "a checkpoint has only part of a member");
    for (const auto& [tile, state] : *one.state) {
      Part part{one.member, one.point, tile};
      for (const auto& [key, piece] : state) part.pieces[key] = *piece.bytes;
      endpoint.send(Rank(teams.leader_of(deal->team) + teams.ownership().owner_of(TileId(tile))),
                    tag, bytes_of(encoding::encode(part)));
    }
  }
  if (teams.is_left_over(all.rank())) return deals;

  const int team = teams.team_of(all.rank());
  const std::int64_t members = std::ranges::count(deals, team, &Dealer::Deal::team);
  const TileRun tiles = teams.ownership().tiles_of(Rank(all.rank() - teams.leader_of(team)));
  paused = receive_parts(endpoint, tag, members * tiles.size());
  TESSEL_CHECK(std::ssize(paused) == members,
               "a member's tiles were saved at different iterations");
  return deals;
}

}  // namespace tessel::runtime::members

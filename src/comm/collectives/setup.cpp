#include "comm/collectives/setup.h"

#include <algorithm>
#include <functional>

#include "comm/collectives/routes.h"
#include "comm/transport/message_reader.h"

namespace tessel::collectives {
namespace {

constexpr int kRadix = 8;

/// A place in a tree whose subtrees are runs of places, each led by its first.
struct Relatives {
  int parent = -1;
  std::vector<int> children;  // Ascending.

  Relatives(int place, int places) {
    for (Run group{0, places}; group.size() > 1;) {
      const std::vector<Run> subgroups = split(group, kRadix);
      const Run own =
          *std::ranges::find_if(subgroups, [&](Run run) { return run.contains(place); });
      if (place == group.begin) {
        for (std::size_t i = subgroups.size() - 1; i > 0; --i)
          children.insert(children.begin(), subgroups[i].begin);
      } else if (place == own.begin) {
        parent = group.begin;
      }
      group = own;
    }
  }
};

}  // namespace

Bytes gather_joined(Team& team, std::span<const std::byte> bytes) {
  const transport::Tag tag = team.endpoint().new_tag();
  Bytes all(bytes.begin(), bytes.end());
  const Relatives relatives(team.rank(), team.size());
  for (const int child : relatives.children) {
    const transport::Buffer message = team.endpoint().receive(Rank(child), tag);
    all.insert(all.end(), message.data(), message.data() + message.size());
  }
  if (relatives.parent < 0) return all;
  team.endpoint().send(Rank(relatives.parent), tag, all);
  team.endpoint().flush();
  return {};
}

void barrier(Team& team) { sum_of_all(team, 0); }

Bytes broadcast(Team& team, Rank root, std::span<const std::byte> bytes) {
  transport::Endpoint& endpoint = team.endpoint();
  const transport::Tag tag = endpoint.new_tag();
  const int size = team.size();
  const Relatives relatives((team.rank() - root + size) % size, size);
  const auto rank_at = [&](int place) { return Rank((root + place) % size); };
  transport::Buffer message;
  if (relatives.parent >= 0) {
    message = endpoint.receive(rank_at(relatives.parent), tag);
    bytes = message.bytes();
  }
  for (auto child = relatives.children.rbegin(); child != relatives.children.rend(); ++child)
    endpoint.send(rank_at(*child), tag, bytes);
  endpoint.flush();
  return Bytes(bytes.begin(), bytes.end());
}

void broadcast_in_place(Team& team, Rank root, std::span<std::byte> bytes) {
  const Bytes sent = broadcast(team, root, bytes);
  transport::expect_framed(sent.size() == bytes.size(), "a broadcast");
  std::copy(sent.begin(), sent.end(), bytes.begin());
}

std::int64_t sum_of_all(Team& team, std::int64_t value) {
  return combine_all(team, value, std::plus());
}

std::int64_t max_of_all(Team& team, std::int64_t value) {
  return combine_all(team, value, [](std::int64_t a, std::int64_t b) { return std::max(a, b); });
}

}  // namespace tessel::collectives

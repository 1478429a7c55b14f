#include "data/reductions/carries.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "comm/collectives/packing.h"
#include "comm/collectives/setup.h"
#include "comm/scatter/one_off.h"
#include "comm/transport/message_reader.h"
#include "data/dense/box.h"

namespace tessel::reductions {
namespace {

/// What some consecutive runs hand on to the next. A state follows it.
struct alignas(16) Summary {
  enum Kind : std::int64_t { no_runs, continues_line, starts_line } kind;

  char* state() { return reinterpret_cast<char*>(this + 1); }
  const char* state() const { return reinterpret_cast<const char*>(this + 1); }

  void append(const Operation& operation, Kind next_kind, const char* next) {
    if (next_kind == no_runs) return;
    if (kind != no_runs && next_kind == continues_line) return operation.combine(state(), next);
    kind = next_kind;
    std::memcpy(state(), next, operation.state_bytes());
  }
};

void carry_in_order(collectives::Team& team, const Operation& operation, ScanLines lines,
                    std::vector<Runs>& runs) {
  const std::size_t bytes = operation.state_bytes(),
                    stride = sizeof(Summary) + collectives::padded(bytes);
  const auto summary = [](auto* at) -> Summary& { return *reinterpret_cast<Summary*>(at); };
  const auto kind_of = [&](std::int64_t start) {
    return start % lines.length == 0 ? Summary::starts_line : Summary::continues_line;
  };
  collectives::Bytes totals(runs.size() * stride), before(runs.size() * stride);
  for (std::size_t tile = 0; tile < runs.size(); ++tile)
    for (std::size_t i = 0; i < runs[tile].starts.size(); ++i)
      summary(&totals[tile * stride])
          .append(operation, kind_of(runs[tile].starts[i]), runs[tile].states.data() + i * bytes);

  collectives::exclusive_scan(team, {1, stride, totals.data(), stride, before.data(),
                                     [&](std::byte* left, const std::byte* right, std::size_t) {
                                       const auto& next = *reinterpret_cast<const Summary*>(right);
                                       summary(left).append(operation, next.kind, next.state());
                                     }});

  std::vector<char> own(bytes);
  for (std::size_t tile = 0; tile < runs.size(); ++tile) {
    Summary& carry = summary(&before[tile * stride]);
    char* state = runs[tile].states.data();
    for (const std::int64_t start : runs[tile].starts) {
      std::copy_n(state, bytes, own.data());
      if (kind_of(start) == Summary::starts_line) {
        operation.identity(state);
      } else {
        std::copy_n(carry.state(), bytes, state);
      }
      carry.append(operation, kind_of(start), own.data());
      state += bytes;
    }
  }
}

/// A run on its way to the tile that its start is dealt to, and back.
struct DealtRun {
  std::int64_t start;
  char* state;
};

/// A request is some runs' starts and then their states. Its answer is their carries.
void answer_in_order(collectives::Team& team, const Operation& operation, ScanLines lines,
                     std::int64_t per_tile, std::span<collectives::Parcel> requests) {
  const std::size_t bytes = operation.state_bytes(), run_bytes = sizeof(std::int64_t) + bytes;
  std::vector<DealtRun> all;
  for (collectives::Parcel& request : requests) {
    transport::expect_framed(request.bytes.size() % run_bytes == 0, "a scan's runs");
    const auto starts = request.as<std::int64_t>().first(request.bytes.size() / run_bytes);
    char* state = reinterpret_cast<char*>(request.bytes.data()) + starts.size_bytes();
    for (const std::int64_t start : starts)
      all.push_back({start, std::exchange(state, state + bytes)});
  }
  std::ranges::sort(all, {}, &DealtRun::start);
  std::vector<Runs> dealt(team.own_tiles().size());
  for (const auto [start, state] : all) {
    Runs& of_tile = dealt[start / per_tile - team.own_tiles().begin];
    of_tile.starts.push_back(start);
    of_tile.states.insert(of_tile.states.end(), state, state + bytes);
  }
  carry_in_order(team, operation, lines, dealt);
  for (auto run = all.begin(); const auto& [starts, carries] : dealt)
    for (std::size_t i = 0; i < starts.size(); ++i)
      std::memcpy(run++->state, carries.data() + i * bytes, bytes);
  for (auto& [rank, answer] : requests)
    answer.erase(answer.begin(), answer.end() - answer.size() / run_bytes * bytes);
}

}  // namespace

void find_carries(collectives::Team& team, const Operation& operation, ScanLines lines,
                  bool in_order, std::vector<Runs>& runs) {
  if (in_order) return carry_in_order(team, operation, lines, runs);
  const std::size_t bytes = operation.state_bytes();
  const std::int64_t per_tile = dense::divide_up(lines.elements, team.tiles());
  std::map<Rank, std::vector<DealtRun>> by_rank;
  for (auto& [starts, states] : runs)
    for (std::size_t i = 0; i < starts.size(); ++i)
      by_rank[team.owner_of(TileId(starts[i] / per_tile))].push_back(
          {starts[i], states.data() + i * bytes});

  std::vector<collectives::Parcel> requests;
  for (const auto& [rank, theirs] : by_rank) {
    requests.push_back({rank, collectives::Bytes(theirs.size() * (sizeof(std::int64_t) + bytes))});
    std::byte* next = requests.back().bytes.data();
    for (const DealtRun& run : theirs)
      next = std::ranges::copy(std::as_bytes(std::span(&run.start, 1)), next).out;
    for (const DealtRun& run : theirs)
      std::memcpy(std::exchange(next, next + bytes), run.state, bytes);
  }
  scatter::fetch_once(team, requests,
                      std::bind_front(answer_in_order, std::ref(team), operation, lines, per_tile));
  for (const auto& [rank, answer] : requests) {
    transport::MessageReader carries(answer, "a scan's carries");
    for (const DealtRun& run : by_rank[rank])
      std::memcpy(run.state, carries.take_bytes(bytes).data(), bytes);
    carries.expect(carries.is_done());
  }
}

}  // namespace tessel::reductions

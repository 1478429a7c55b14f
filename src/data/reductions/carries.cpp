#include "data/reductions/carries.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "comm/collectives/packing.h"
#include "comm/collectives/setup.h"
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

void carry_in_order(collectives::Team& team, const Operation& operation, Lines lines,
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

/// Deals runs to tiles by where they start, and brings their states back. On the way a run is its
/// start and then its state.
class Dealer {
 public:
  Dealer(collectives::Team& team, std::size_t state_bytes, Lines lines)
      : team_(team),
        state_bytes_(state_bytes),
        run_bytes_(sizeof(std::int64_t) + state_bytes),
        per_tile_(dense::divide_up(lines.elements, team.tiles())) {}

  std::vector<Runs> deal(std::vector<Runs>& runs) {
    std::map<int, collectives::Bytes> by_rank;
    for_each_run(runs, [&](int rank, std::int64_t start, char* state) {
      collectives::Bytes& bytes = by_rank[rank];
      bytes.resize(bytes.size() + run_bytes_);
      std::byte* run = bytes.data() + bytes.size() - run_bytes_;
      std::memcpy(run, &start, sizeof start);
      std::memcpy(run + sizeof start, state, state_bytes_);
    });
    for (auto& [rank, bytes] : by_rank) parcels_.push_back({rank, std::move(bytes)});
    parcels_ = collectives::all_to_all(team_, std::move(parcels_));

    for (collectives::Parcel& parcel : parcels_) {
      transport::expect_framed(parcel.bytes.size() % run_bytes_ == 0, kWhat);
      for (std::size_t at = 0; at < parcel.bytes.size(); at += run_bytes_) {
        Held& held = held_.emplace_back(0, parcel.bytes.data() + at + sizeof(std::int64_t));
        std::memcpy(&held.start, &parcel.bytes[at], sizeof held.start);
      }
    }
    std::ranges::sort(held_, {}, &Held::start);
    std::vector<Runs> dealt(runs.size());
    for (const auto [start, state] : held_) {
      Runs& of_tile = dealt[start / per_tile_ - team_.own_tiles().begin];
      of_tile.starts.push_back(start);
      const char* first = reinterpret_cast<const char*>(state);
      of_tile.states.insert(of_tile.states.end(), first, first + state_bytes_);
    }
    return dealt;
  }

  void bring_back(std::vector<Runs>& dealt, std::vector<Runs>& runs) {
    auto held = held_.begin();
    for_each_run(dealt, [&](int, std::int64_t, char* state) {
      std::memcpy(held++->state, state, state_bytes_);
    });
    parcels_ = collectives::all_to_all(team_, std::move(parcels_));
    std::map<int, transport::MessageReader> readers;
    for (const auto& [rank, bytes] : parcels_) readers.try_emplace(rank, bytes, kWhat);
    for_each_run(runs, [&](int rank, std::int64_t, char* state) {
      const auto reader = readers.find(rank);
      transport::expect_framed(reader != readers.end(), kWhat);
      const std::byte* run = reader->second.take_bytes(run_bytes_).data();
      std::memcpy(state, run + sizeof(std::int64_t), state_bytes_);
    });
  }

 private:
  static constexpr const char* kWhat = "a scan's carry";

  struct Held {
    std::int64_t start;
    std::byte* state;  // In `parcels_`.
  };

  /// Calls `visit(the rank to which it is dealt, start, state)`.
  template <class Visit>
  void for_each_run(std::vector<Runs>& runs, Visit visit) const {
    for (auto& [starts, states] : runs)
      for (std::size_t i = 0; i < starts.size(); ++i)
        visit(team_.owner_of(static_cast<int>(starts[i] / per_tile_)), starts[i],
              states.data() + i * state_bytes_);
  }

  collectives::Team& team_;
  std::size_t state_bytes_, run_bytes_;
  std::int64_t per_tile_;
  std::vector<collectives::Parcel> parcels_;
  std::vector<Held> held_;
};

}  // namespace

void find_carries(collectives::Team& team, const Operation& operation, Lines lines, bool in_order,
                  std::vector<Runs>& runs) {
  if (in_order) return carry_in_order(team, operation, lines, runs);
  Dealer dealer(team, operation.state_bytes(), lines);
  std::vector<Runs> dealt = dealer.deal(runs);
  carry_in_order(team, operation, lines, dealt);
  dealer.bring_back(dealt, runs);
}

}  // namespace tessel::reductions

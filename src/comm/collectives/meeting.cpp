#include "comm/collectives/meeting.h"

#include <algorithm>
#include <cstring>

namespace tessel::collectives {
namespace {

using transport::prefetch;

constexpr int kParties = 4;
constexpr std::size_t kShareFromBytes = 4096, kSliceBytes = 256;

/// Cuts seats where their ranks are multiples of a power of 4. With the usual numbers of tiles each
/// party then brings just one node of the fixed tree.
std::vector<Run> parties_for(Run seats, Rank first_rank) {
  const int first = first_rank + seats.begin, last = first_rank + seats.end - 1;
  int block = 1;
  while (last / block - first / block >= kParties) block *= kParties;
  std::vector<Run> parties;
  for (int begin = seats.begin; begin < seats.end; begin = parties.back().end)
    parties.push_back({begin, std::min(seats.end, begin + block - (first_rank + begin) % block)});
  return parties;
}

}  // namespace

/// Says where some bytes are, once they are ready.
struct alignas(128) Meeting::Notice {
  std::atomic<std::uint64_t> round;
  std::uint64_t offset;
};

struct alignas(128) Meeting::Table {
  std::atomic<std::uint64_t> arrivals;
  std::uint64_t forests[kParties];
};

/// Followed by a table and two notices for each seat. Those are used only when work is shared.
struct Meeting::Board {
  Notice forest, result;

  static std::size_t bytes_for(std::size_t seats) {
    return sizeof(Board) + seats * (sizeof(Table) + 2 * sizeof(Notice));
  }
  Table* tables() { return reinterpret_cast<Table*>(this + 1); }
  Notice* own_forests(std::size_t seats) { return reinterpret_cast<Notice*>(tables() + seats); }
  Notice* combined_slices(std::size_t seats) { return own_forests(seats) + seats; }
};

Meeting::Meeting(transport::Endpoint& endpoint, const Ownership& ownership, const Fold& own_fold)
    : endpoint_(endpoint),
      ownership_(ownership),
      leader_(endpoint.rank() - endpoint.seat()),
      seats_(endpoint.seats()),
      seat_(endpoint.seat()),
      own_fold_(own_fold) {
  const transport::Tag tag = endpoint.new_tag();
  std::uint64_t offset;
  if (is_leader()) {
    const std::size_t bytes = alignof(Board) + Board::bytes_for(seats_);
    std::memset(reserve(board_memory_, bytes), 0, bytes);
    offset = (endpoint.offset_of(board_memory_.data()) / alignof(Board) + 1) * alignof(Board);
    for (Rank rank = leader_ + 1; rank < leader_ + seats_; ++rank)
      endpoint.send(rank, tag, std::as_bytes(std::span(&offset, 1)));
  } else {
    offset = endpoint.receive(leader_, tag, sizeof offset).as<std::uint64_t>()[0];
  }
  board_ = reinterpret_cast<Board*>(endpoint.at(offset));
  plan_visits();
}

// Slower workers may still be reading these, so they are never used again.
Meeting::~Meeting() {
  for (transport::Buffer* buffer : {&board_memory_, &slice_registers_, &result_}) buffer->release();
  for (Visit& visit : visits_) visit.registers.release();
}

void Meeting::arrive(const Packing& packing) {
  ++round_;
  std::byte* own = reserve(own_, own_fold_.registers() * packing.bytes());
  packing.fold_tiles(own_fold_, own);

  sharing_ = shares_work(packing);
  if (sharing_) return post(board_->own_forests(seats_)[seat_], own);
  if (const std::byte* forest = climb(packing, own)) post(board_->forest, forest);
}

void Meeting::help(const Packing& packing) {
  if (!sharing_) return;
  plan_slices(packing);
  const std::span mine(std::ranges::lower_bound(slices_, seat_, {}, &Slice::seat),
                       std::ranges::upper_bound(slices_, seat_, {}, &Slice::seat));
  if (mine.empty()) return;
  const std::span notices(board_->own_forests(seats_), seats_);
  await_all(notices);
  forests_.clear();
  for (const Notice& notice : notices) forests_.push_back(endpoint_.at(notice.offset));
  std::byte* registers = reserve(slice_registers_, everyone_->fold.registers() * packing.bytes());
  for (const Slice& slice : mine) {
    for (const auto [seat, node] : everyone_->origins)
      prefetch({forests_[seat] + node * packing.bytes() + slice.offset, slice.bytes});
    packing.merge(*everyone_, forests_.data(), registers, slice.field, slice.parts);
    count_read(everyone_->origins.size() * slice.bytes);
  }
  post(board_->combined_slices(seats_)[seat_], registers);
}

const std::byte* Meeting::forest(const Packing& packing) {
  if (!visits_.empty()) count_read(nodes() * packing.bytes());
  if (sharing_) return collect_slices(packing);
  const std::byte* forest = await(board_->forest);
  prefetch({forest, packing.bytes()});
  return forest;
}

void Meeting::announce_results(const Packing& packing) {
  if (visits_.empty()) return;
  packing.pack_results(reserve(result_, packing.bytes()));
  post(board_->result, result_.data());
}

const std::byte* Meeting::result(const Packing& packing) {
  const std::byte* result = await(board_->result);
  prefetch({result, packing.bytes()});
  count_read(packing.bytes());
  return result;
}

Forest Meeting::forest_of(Run seats) const {
  return cover(ownership_.tiles_of({leader_ + seats.begin, leader_ + seats.end}),
               ownership_.tiles());
}

void Meeting::plan_visits() {
  for (Run group{0, seats_}; group.size() > 1;) {
    const std::vector<Run> parties = parties_for(group, leader_);
    Visit visit;
    visit.table = board_->tables() + parties[1].begin;  // No other table divides the seats there.
    visit.parties = static_cast<int>(parties.size());
    std::vector<Forest> forests;
    for (const Run party : parties) {
      if (party.contains(seat_)) visit.place = static_cast<int>(forests.size());
      forests.push_back(forest_of(party));
      visit.nodes.push_back(forests.back().size());
    }
    visit.merge = Merge(forests, ownership_.tiles());
    group = parties[visit.place];
    visits_.insert(visits_.begin(), std::move(visit));
  }
}

bool Meeting::shares_work(const Packing& packing) const {
  if (packing.bytes() < kShareFromBytes || seats_ == 1 || endpoint_.is_crowded()) return false;
  std::size_t divisible = 0;
  for (std::size_t f = 0; f < packing.count(); ++f)
    if (packing.field(f).parts > 1) divisible += packing.field(f).bytes();
  return 2 * divisible > packing.bytes();
}

std::byte* Meeting::reserve(transport::Buffer& buffer, std::size_t bytes) {
  if (buffer.size() < bytes) buffer = endpoint_.allocate(endpoint_.rank(), bytes);
  return buffer.data();
}

void Meeting::plan_slices(const Packing& packing) {
  if (!everyone_) {
    std::vector<Forest> forests;
    for (int seat = 0; seat < seats_; ++seat) forests.push_back(forest_of({seat, seat + 1}));
    everyone_.emplace(forests, ownership_.tiles());
  }
  slices_.clear();
  const std::size_t share = std::max(kSliceBytes, packing.bytes() / seats_);
  int seat = 0;
  for (std::size_t f = 0, given = 0; f < packing.count(); ++f) {
    const Field& field = packing.field(f);
    for (std::size_t begin = 0, end; begin < field.parts; begin = end) {
      const std::size_t wanted =
          ((seat + 1) * share - given + field.part_bytes - 1) / field.part_bytes;
      end = seat == seats_ - 1 ? field.parts : std::min(field.parts, begin + wanted);
      slices_.push_back({seat,
                         f,
                         {begin, end},
                         packing.offset(f) + begin * field.part_bytes,
                         (end - begin) * field.part_bytes});
      given += slices_.back().bytes;
      if (seat < seats_ - 1 && given >= (seat + 1) * share) given = ++seat * share;
    }
  }
}

const std::byte* Meeting::collect_slices(const Packing& packing) {
  const std::span notices(board_->combined_slices(seats_), slices_.back().seat + 1);
  await_all(notices);
  collected_.resize(nodes() * packing.bytes());
  for (std::size_t node = 0; node < collected_.size(); node += packing.bytes()) {
    const auto bytes_of = [&](const Slice& slice) {
      return endpoint_.at(notices[slice.seat].offset) + node + slice.offset;
    };
    for (const Slice& slice : slices_) prefetch({bytes_of(slice), slice.bytes});
    for (const Slice& slice : slices_)
      std::memcpy(&collected_[node + slice.offset], bytes_of(slice), slice.bytes);
  }
  return collected_.data();
}

const std::byte* Meeting::climb(const Packing& packing, const std::byte* forest) {
  for (Visit& visit : visits_) {
    visit.table->forests[visit.place] = endpoint_.offset_of(forest);
    if (++visit.table->arrivals % visit.parties != 0) return nullptr;
    const std::byte* forests[kParties];
    for (int party = 0; party < visit.parties; ++party) {
      forests[party] = endpoint_.at(visit.table->forests[party]);
      prefetch({forests[party], visit.nodes[party] * packing.bytes()});
      if (party != visit.place) count_read(visit.nodes[party] * packing.bytes());
    }
    std::byte* registers = reserve(visit.registers, visit.merge.fold.registers() * packing.bytes());
    packing.merge(visit.merge, forests, registers);
    forest = registers;
  }
  return forest;
}

void Meeting::post(Notice& notice, const std::byte* bytes) {
  notice.offset = endpoint_.offset_of(bytes);
  notice.round.store(round_, std::memory_order_release);
  endpoint_.wake_machine();
}

std::byte* Meeting::await(const Notice& notice) {
  endpoint_.wait_until([&] { return notice.round.load(std::memory_order_acquire) == round_; });
  return endpoint_.at(notice.offset);
}

void Meeting::await_all(std::span<const Notice> notices) {
  endpoint_.wait_until([&] {
    bool all = true;  // With no early exit, the misses overlap.
    for (const Notice& notice : notices)
      all &= notice.round.load(std::memory_order_acquire) == round_;
    return all;
  });
}

// Only the reader knows what passed, so it counts the sending too. Totals over workers are right.
void Meeting::count_read(std::size_t bytes) {
  endpoint_.counters().count_sent(bytes);
  endpoint_.counters().count_received(bytes);
}

}  // namespace tessel::collectives

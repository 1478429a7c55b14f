#include "collectives/meeting.h"

#include <algorithm>
#include <cstring>

namespace tessel::collectives {
namespace {

constexpr int kGuests = 7;  // As many as fit in a table's cache line.
constexpr std::size_t kShareFromBytes = 4096, kSliceBytes = 256, kMostPrefetched = 1024;

/// Asks for all of another core's lines at once, instead of missing on them one by one.
void prefetch(const std::byte* bytes, std::size_t count) {
  for (std::size_t at = 0; at < std::min(count, kMostPrefetched); at += 64)
    __builtin_prefetch(bytes + at);
}

}  // namespace

/// Says where some bytes are, once they are ready.
struct alignas(128) Meeting::Notice {
  std::atomic<std::uint64_t> round;
  std::uint64_t offset;
};

struct alignas(128) Meeting::Table {
  std::atomic<std::uint64_t> arrivals;
  std::uint64_t forests[kGuests];
};

/// Followed by a table for each seat, and then by the offset of each seat's own forest.
struct Meeting::Board {
  Notice everyone_arrived, forest, result;

  Table* tables() { return reinterpret_cast<Table*>(this + 1); }
  std::uint64_t* own_forests(std::size_t seats) {
    return reinterpret_cast<std::uint64_t*>(tables() + seats);
  }
};

Meeting::Meeting(transport::Endpoint& endpoint, const Ownership& ownership, const Fold& own_fold)
    : endpoint_(endpoint),
      ownership_(ownership),
      ranks_(endpoint.placement().ranks_on(endpoint.placement().machine_of(endpoint.rank()))),
      seat_(endpoint.placement().seat_of(endpoint.rank())),
      own_fold_(own_fold) {
  const transport::Tag tag = endpoint.new_tag();
  std::uint64_t offset;
  if (is_leader()) {
    const std::size_t bytes =
        alignof(Board) + sizeof(Board) + ranks_.size() * (sizeof(Table) + sizeof(std::uint64_t));
    std::memset(reserve(board_memory_, bytes), 0, bytes);
    offset = (endpoint.offset_of(board_memory_.data()) / alignof(Board) + 1) * alignof(Board);
    for (const int rank : std::span(ranks_).subspan(1))
      endpoint.send(rank, tag, std::as_bytes(std::span(&offset, 1)));
  } else {
    offset = endpoint.receive(ranks_.front(), tag).as<std::uint64_t>()[0];
  }
  board_ = reinterpret_cast<Board*>(endpoint.at(offset));
  plan_visits();
}

// Slower workers may still be reading these, so they are never used again.
Meeting::~Meeting() {
  for (transport::Buffer* buffer : {&board_memory_, &shared_registers_, &result_})
    buffer->release();
  for (Visit& visit : visits_) visit.registers.release();
}

void Meeting::arrive(const Packing& packing) {
  ++round_;
  std::byte* own = reserve(own_, own_fold_.registers() * packing.bytes());
  packing.fold_tiles(own_fold_, own);

  sharing_ = shares_work(packing);
  if (!sharing_) {
    if (const std::byte* forest = climb(packing, own)) post(board_->forest, forest);
    return;
  }
  if (!everyone_) {
    std::vector<Forest> forests;
    for (int seat = 0; seat < std::ssize(ranks_); ++seat)
      forests.push_back(forest_of({seat, seat + 1}));
    everyone_.emplace(forests, ownership_.tiles());
  }
  std::uint64_t& mine = board_->own_forests(ranks_.size())[seat_];
  if (mine != endpoint_.offset_of(own)) mine = endpoint_.offset_of(own);
  if (climb_empty_handed())
    post(board_->everyone_arrived,
         reserve(shared_registers_, everyone_->fold.registers() * packing.bytes()));
}

void Meeting::help(const Packing& packing) {
  if (!sharing_) return;
  std::byte* registers = await(board_->everyone_arrived);
  const int seats = static_cast<int>(ranks_.size());
  forests_.clear();
  for (const std::uint64_t offset : std::span(board_->own_forests(seats), seats))
    forests_.push_back(endpoint_.at(offset));
  for (std::size_t f = 0; f < packing.count(); ++f) {
    const Field& field = packing.field(f);
    const std::size_t slice = std::max<std::size_t>(1, kSliceBytes / field.part_bytes);
    // Each field starts at another seat, so that the short ones are spread out too.
    const Share slices =
        share_of({0, seats}, (seat_ + f) % seats, (field.parts + slice - 1) / slice);
    const Share parts = intersection({slices.begin * slice, slices.end * slice}, {0, field.parts});
    if (parts.size() == 0) continue;
    for (const auto [seat, node] : everyone_->origins)
      prefetch(forests_[seat] + node * packing.bytes() + packing.offset(f) +
                   parts.begin * field.part_bytes,
               parts.size() * field.part_bytes);
    packing.merge(*everyone_, forests_.data(), registers, f, parts);
    count_read(everyone_->origins.size() * parts.size() * field.part_bytes);
  }
  if (climb_empty_handed()) post(board_->forest, registers);
}

const std::byte* Meeting::forest(const Packing& packing) {
  const std::byte* forest = await(board_->forest);
  prefetch(forest, packing.bytes());
  if (!visits_.empty()) count_read(nodes() * packing.bytes());
  return forest;
}

void Meeting::announce_results(const Packing& packing) {
  if (visits_.empty()) return;
  packing.pack_results(reserve(result_, packing.bytes()));
  post(board_->result, result_.data());
}

const std::byte* Meeting::result(const Packing& packing) {
  const std::byte* result = await(board_->result);
  prefetch(result, packing.bytes());
  count_read(packing.bytes());
  return result;
}

Forest Meeting::forest_of(Run seats) const {
  std::vector<Run> runs;
  for (int seat = seats.begin; seat < seats.end; ++seat)
    runs.push_back(ownership_.tiles_of(ranks_[seat]));
  return cover(std::move(runs), ownership_.tiles());
}

void Meeting::plan_visits() {
  for (Run group{0, static_cast<int>(ranks_.size())}; group.size() > 1;) {
    const std::vector<Run> guests = split(group, kGuests);
    Visit visit;
    visit.table = board_->tables() + guests[1].begin;  // No other table divides the seats there.
    visit.guests = static_cast<int>(guests.size());
    std::vector<Forest> forests;
    for (const Run guest : guests) {
      if (guest.contains(seat_)) visit.place = static_cast<int>(forests.size());
      forests.push_back(forest_of(guest));
      visit.nodes.push_back(forests.back().size());
    }
    visit.merge = Merge(forests, ownership_.tiles());
    group = guests[visit.place];
    visits_.insert(visits_.begin(), std::move(visit));
  }
}

bool Meeting::shares_work(const Packing& packing) const {
  if (packing.bytes() < kShareFromBytes || ranks_.size() == 1 || endpoint_.is_crowded())
    return false;
  std::size_t divisible = 0;
  for (std::size_t f = 0; f < packing.count(); ++f)
    if (packing.field(f).parts > 1) divisible += packing.field(f).bytes();
  return 2 * divisible > packing.bytes();
}

std::byte* Meeting::reserve(transport::Buffer& buffer, std::size_t bytes) {
  if (buffer.size() < bytes) buffer = endpoint_.allocate(endpoint_.rank(), bytes);
  return buffer.data();
}

bool Meeting::climb_empty_handed() {
  return std::ranges::all_of(
      visits_, [](const Visit& visit) { return ++visit.table->arrivals % visit.guests == 0; });
}

const std::byte* Meeting::climb(const Packing& packing, const std::byte* forest) {
  for (Visit& visit : visits_) {
    visit.table->forests[visit.place] = endpoint_.offset_of(forest);
    if (++visit.table->arrivals % visit.guests != 0) return nullptr;
    const std::byte* forests[kGuests];
    for (int guest = 0; guest < visit.guests; ++guest) {
      forests[guest] = endpoint_.at(visit.table->forests[guest]);
      prefetch(forests[guest], visit.nodes[guest] * packing.bytes());
      if (guest != visit.place) count_read(visit.nodes[guest] * packing.bytes());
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

// Only the reader knows what passed, so it counts the sending too. Totals over workers are right.
void Meeting::count_read(std::size_t bytes) {
  endpoint_.counters().count_sent(bytes);
  endpoint_.counters().count_received(bytes);
}

}  // namespace tessel::collectives

#include "data/dense/shared_copy.h"

#include <cstring>

#include "base/large_memory.h"
#include "base/rounding.h"
#include "comm/collectives/setup.h"
#include "comm/transport/huge_pages.h"

namespace tessel::dense {
namespace {

/// One of so many parts of the box, which lie one after another in memory if it is long enough.
Box part_of(Box box, int part, int parts) {
  int d = 0;
  while (d + 1 < box.rank && box.extent(d) < parts) ++d;
  const std::int64_t first = box.low[d], extent = box.extent(d);
  box.low[d] = first + extent * part / parts;
  box.high[d] = first + extent * (part + 1) / parts;
  return box;
}

/// So many bytes from the first huge page on. Each worker asks for a part. Collective.
std::span<std::byte> in_huge_pages(collectives::Team& team, std::byte* room, std::size_t bytes) {
  constexpr std::size_t kPage = kHugePageBytes;
  const auto address = reinterpret_cast<std::uintptr_t>(room);
  std::byte* const first = room + (round_up(address, kPage) - address);
  const std::size_t pages = round_up(bytes, kPage) / kPage;
  const std::size_t seat = team.endpoint().seat(), seats = team.endpoint().seats();
  transport::ask_for_huge_pages(
      {first + pages * seat / seats * kPage, first + pages * (seat + 1) / seats * kPage});
  collectives::barrier(team);
  return {first, bytes};
}

}  // namespace

SharedCopy::SharedCopy(collectives::Team& team, const Array& array, const Box& box,
                       const std::string& name, std::int64_t margin)
    : team_(team), box_(box), name_("a copy of " + name) {
  transport::Endpoint& endpoint = team.endpoint();
  const std::size_t bytes = (margin + box.size()) * array.element_bytes();
  const bool is_huge = 2 * bytes >= kHugePageBytes;
  const std::size_t room = is_huge ? round_up(bytes, kHugePageBytes) + kHugePageBytes : bytes;
  if (team.size() > endpoint.placement().machines() &&
      collectives::max_of_all(team, endpoint.can_share(room) ? 0 : 1) == 0) {
    sharers_ = endpoint.seats();
    shared_ = endpoint.allocate_for_machine(room);
    all_ = is_huge ? in_huge_pages(team, shared_.data(), bytes) : shared_.bytes();
  } else {
    private_.reserve(bytes);
    all_ = std::as_writable_bytes(std::span(private_.data(), bytes));
  }
  patch_ = Patch::packed(&all_[margin * array.element_bytes()], box, array.element_bytes());
  if (sharers_ < team.size() || !array.region().box().contains(box)) plan(array);
}

void SharedCopy::plan(const Array& array) {
  const transport::Placement& placement = team_.endpoint().placement();
  std::vector<Transfer::Request> requests;
  for (Rank rank; rank < team_.size(); ++rank) {
    const int machine = placement.machine_of(rank);
    const Box part = shared_ ? part_of(box_, rank - placement.first_rank_on(machine),
                                       placement.workers_on(machine))
                             : box_;
    if (!part.empty()) requests.push_back({team_.ownership().tiles_of(rank).begin, part});
  }
  transfer_.emplace(team_, array.layout(), array.format(), requests, &census_);
}

bool SharedCopy::shows(const Array& array) const {
  return version_ != 0 && version_ == array.version() && border_ == array.format().border_value;
}

void SharedCopy::refresh(collectives::Team& team, std::span<const Use> uses) {
  std::vector<const Use*> stale;
  bool are_shared = false, may_be_read = false;
  for (const Use& use : uses) {
    if (use.copy.shows(use.array)) continue;
    stale.push_back(&use);
    use.copy.seal_.open();
    are_shared |= bool(use.copy.shared_);
    may_be_read |= use.copy.shared_ && use.copy.is_filled_;
  }
  if (may_be_read) collectives::barrier(team);
  for (const Use* use : stale) use->copy.start_filling(use->array);
  for (const Use* use : stale)
    if (SharedCopy& copy = use->copy; copy.transfer_) copy.transfer_->finish({&copy.patch_, 1});
  if (are_shared) collectives::barrier(team);
  for (const Use& use : uses) use.copy.note_use();
}

void SharedCopy::note_use() {
  seal_.use(name_, [this](Flat& flat) {
    const std::size_t seat = shared_ ? team_.endpoint().seat() : 0;
    const std::size_t first = all_.size() * seat / sharers_;
    flat.borrow(all_.subspan(first, all_.size() * (seat + 1) / sharers_ - first));
  });
}

void SharedCopy::start_filling(const Array& array) {
  is_filled_ = true;
  version_ = array.version();
  border_ = array.format().border_value;
  if (array.format().border == Border::constant && (!shared_ || team_.endpoint().seat() == 0))
    for (char* element = reinterpret_cast<char*>(all_.data()); element != patch_.at(box_.low);
         element += array.element_bytes())
      std::memcpy(element, array.format().border_value.data(), array.element_bytes());
  if (transfer_) return transfer_->start(array, {&patch_, 1});
  for (const Tile& tile : array.tiles()) copy(tile.patch, patch_, intersection(tile.box, box_));
}

}  // namespace tessel::dense

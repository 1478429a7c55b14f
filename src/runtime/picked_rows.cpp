#include "runtime/picked_rows.h"

#include <bit>
#include <map>
#include <set>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using Request = dense::Transfer::Request;

/// The positions of `share` that differ along the dimensions in which the picker moves.
Box distinct_in(Box share, const Picker& picker) {
  const dense::Affine& indices = picker.values.indices;
  for (int d = 0; d < share.rank; ++d)
    if (std::ranges::all_of(indices.slope, [&](const dense::Point& s) { return s[d] == 0; }))
      share.high[d] = std::min(share.high[d], share.low[d] + 1);
  return share;
}

/// Whether reading all the subscripts costs less than one copy of the table does.
bool are_few(const PickedRows::Setting& setting, std::span<const Picker> pickers) {
  const double kBytesLikeOneSubscript = threshold<double>(16, 1);
  double subscripts = 0;
  for (const Picker& picker : pickers)
    subscripts += double(distinct_in(setting.whole.share, picker).size());
  return subscripts * kBytesLikeOneSubscript <=
         double(setting.whole.needed.size()) * double(setting.table.element_bytes());
}

/// Rows are fetched in bands of 2 to this power, which are long enough to be copied at full speed.
int band_shift(const Box& needed, int dimension, std::int64_t element_bytes) {
  const std::int64_t kLeastBytes = threshold<std::int64_t>(8192, 1),
                     kLeastAdjacentBytes = threshold<std::int64_t>(512, 1);
  std::int64_t adjacent = element_bytes;
  for (int a = dimension + 1; a < needed.rank; ++a) adjacent *= needed.extent(a);
  const std::int64_t row = needed.size() / needed.extent(dimension) * element_bytes;
  return int(std::bit_width(
      std::uint64_t(std::max((kLeastBytes - 1) / row, (kLeastAdjacentBytes - 1) / adjacent))));
}

template <class Integer>
void mark_bands(const dense::Patch& view, const Box& positions, const kernel::Range& range,
                int shift, std::vector<char>& is_read) {
  const int last = positions.rank - 1;
  const std::int64_t length = positions.extent(last), step = view.step[last];
  for_each_row(positions, [&](const dense::Point& start) {
    const auto* const subscripts = reinterpret_cast<const Integer*>(view.at(start));
    for (std::int64_t k = 0; k < length; ++k) {
      const std::uint64_t row =
          std::uint64_t(std::int64_t{subscripts[k * step]}) - std::uint64_t(range.first);
      // After a failed check, a kernel goes on with the first row.
      is_read[row < std::uint64_t(range.count) ? row >> shift : 0] = true;
    }
  });
}

/// One request for each run of bands that the reader's subscripts name.
void request_rows(const PickedRows::Setting& setting, const PickedRows::Reader& reader,
                  std::span<const Picker> pickers, std::vector<Request>& requests) {
  const int a = setting.dimension;
  const kernel::Range& range = setting.table.region().ranges[a];
  const int shift = band_shift(reader.needed, a, std::int64_t(setting.table.element_bytes()));
  std::vector<char> is_read(((range.count - 1) >> shift) + 1);
  for (const Picker& picker : pickers) {
    const dense::Patch& view = picker.views[reader.tile];
    const auto mark = view.element_bytes == 4 ? mark_bands<std::int32_t> : mark_bands<std::int64_t>;
    mark(view, distinct_in(reader.share, picker), range, shift, is_read);
  }
  auto end = is_read.begin();
  for (auto start = end; (start = std::find(end, is_read.end(), 1)) != is_read.end();) {
    end = std::find(start, is_read.end(), 0);
    Box rows = reader.needed;
    rows.low[a] = (start - is_read.begin()) << shift;
    rows.high[a] = std::min<std::int64_t>(range.count, (end - is_read.begin()) << shift);
    requests.push_back({setting.table.owned().begin + reader.tile, rows, reader.tile});
  }
}

/// Whether, over all workers, a second plan and its messages would spare too little. Collective.
bool leave_little_out(const PickedRows::Setting& setting, std::span<const Request> requests) {
  const std::int64_t kLeastPartSpared = threshold<std::int64_t>(8, 1024);
  std::int64_t surplus = 0;
  for (const PickedRows::Reader& reader : setting.readers)
    surplus += reader.needed.size() - reader.needed.size() / kLeastPartSpared;
  for (const Request& request : requests) surplus -= request.box.size();
  return collectives::sum_of_all(setting.team, surplus) < 0;
}

/// Adds the other workers' requests for this one's elements.
void share_requests(collectives::Team& team, const dense::Layout& layout,
                    std::vector<Request>& requests) {
  std::map<Rank, std::vector<Request>> to_rank;
  for (const Request& request : requests) {
    std::set<Rank> owners;
    layout.for_each_overlap(intersection(request.box, layout.region().box()),
                            [&](TileId tile, const Box&) { owners.insert(team.owner_of(tile)); });
    owners.erase(team.rank());
    for (const Rank owner : owners) to_rank[owner].push_back(request);
  }
  std::vector<collectives::Parcel> parcels;
  for (const auto& [rank, wanted] : to_rank)
    parcels.push_back(collectives::Parcel::of(rank, wanted));
  for (const collectives::Parcel& parcel : all_to_all(team, std::move(parcels)))
    std::ranges::copy(parcel.as<Request>(), std::back_inserter(requests));
}

}  // namespace

bool PickedRows::could_pay(double table_bytes, int workers) {
  constexpr double kBytesLikeOneMessage = 1024;
  return table_bytes > threshold(std::max(256.0 * 1024, kBytesLikeOneMessage * workers), 0.0);
}

bool PickedRows::update(const Setting& setting, std::span<const Picker> pickers, bool are_current) {
  const auto is_written = [](const Picker& picker) { return picker.values.version != 0; };
  const bool have_lasted = std::ranges::all_of(pickers, is_written) &&
                           std::ranges::equal(pickers, seen_, {}, &Picker::values);
  if (have_lasted && (transfer_ || names_most_)) return false;
  names_most_ = false;
  seen_.clear();
  for (const Picker& picker : pickers) seen_.push_back(picker.values);
  const bool lack_rows = transfer_.has_value();
  transfer_.reset();
  if (are_current || pickers.empty() || !(have_lasted || are_few(setting, pickers)))
    return lack_rows;

  std::vector<Request> requests;
  for (const Reader& reader : setting.readers) request_rows(setting, reader, pickers, requests);
  names_most_ = leave_little_out(setting, requests);
  if (names_most_) return lack_rows;
  share_requests(setting.team, setting.table.layout(), requests);
  transfer_.emplace(setting.team, setting.table.layout(), setting.table.format(), requests,
                    &setting.census);
  return lack_rows;
}

}  // namespace tessel::runtime

#include "data/dense/array_files.h"

#include <algorithm>

#include "base/errors.h"
#include "base/files/entry_batch.h"
#include "base/files/fingerprint.h"
#include "base/files/held_file.h"
#include "base/files/lender.h"
#include "base/files/reader.h"
#include "base/files/signatures.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/dense/file_order.h"
#include "data/dense/output.h"
#include "data/dense/transfer.h"

namespace tessel::dense {
namespace {

files::Shape first_of(const Point& point, int rank) {
  return {point.begin(), point.begin() + rank};
}

void read_tile(files::Reader& reader, const Tile& tile) {
  const Box& box = tile.box;
  if (box.empty()) return;
  files::Box part{first_of(box.low, box.rank), {}};
  for (int d = 0; d < box.rank; ++d) part.count.push_back(box.extent(d));
  reader.read_box(part, reinterpret_cast<std::byte*>(tile.patch.at(box.low)),
                  first_of(tile.patch.step, box.rank));
}

/// Two-phase I/O, as in MPI-IO: some workers read long runs, and deal the elements out. A tile's
/// own rows may be far shorter than a server's pages, or than the chunks of the file's hash.
/// Returns nothing if the tiles had better read for themselves.
std::optional<files::Intake> read_in_runs(collectives::Team& team, const files::Location& location,
                                          const files::Declared& declared, Array& array) {
  if (!location.held || !location.held->is_served()) return std::nullopt;
  std::optional<files::Reader> reader;
  const auto cuts_on_rank_0 = [&] {
    const auto cuts = team.rank() == 0 ? reader.emplace(location, declared).cuts() : std::nullopt;
    return cuts ? Alignment{cuts->skew, cuts->grain} : Alignment{0, 0};
  };
  const Alignment cuts =
      combine_together(team, cuts_on_rank_0, [](auto first, auto) { return first; });
  if (cuts.grain == 0) return std::nullopt;
  // Each run's last chunk is read once more, unless it ends at a cut.
  constexpr std::int64_t kChunksARun = 16;
  if (has_long_runs(team, array, kChunksARun * cuts.grain * std::int64_t(array.element_bytes())))
    return std::nullopt;
  const std::int64_t least = std::max<std::int64_t>(
      cuts.grain, (4 << 20) / std::max<std::size_t>(array.element_bytes(), 1));
  std::exception_ptr failure;
  const auto fill = [&](std::int64_t first, std::int64_t count, std::byte* elements) {
    try {
      if (!reader && !failure) reader.emplace(location, declared);
      if (!failure) reader->read_run(first, count, elements);
    } catch (const std::runtime_error&) {
      failure = std::current_exception();
    }
  };
  const int readers = streams_for(team, array.region().size() / threshold<std::int64_t>(least, 1));
  scatter_runs(team, array, readers, fill, cuts);
  together(team, [&] {
    if (failure) std::rethrow_exception(failure);
  });
  replicate(team, array);
  return team.rank() == 0 ? reader->intake() : files::Intake{};
}

files::Intake read_by_tiles(collectives::Team& team, const files::Location& location,
                            const files::Declared& declared, const Array& array) {
  files::Intake intake;
  together(team, [&] {
    files::Reader reader(location, declared);
    intake = reader.intake();
    if (team.rank() == 0) reader.tell_of_skipped_lines();
    // A sparse file's damage may lie in entries that no tile would look at.
    if (reader.listed_entries())
      reader.read_entries({team.rank(), team.size()}, [](const files::Entries&) {});
    for (const Tile& tile : array.tiles()) read_tile(reader, tile);
  });
  return intake;
}

void visit_nonzeros(const files::Declared& declared, const Array& array,
                    const files::EntryVisitor& visit) {
  const Box whole = array.region().box();
  const std::int64_t columns = declared.columns();
  files::EntryBatch batch(declared.element);
  for (const Tile& tile : array.tiles()) {
    const Box box = array.layout().box(tile.number);
    for_each_row(box, [&](const Point& start) {
      const auto* value = reinterpret_cast<const std::byte*>(tile.patch.at(start));
      const std::int64_t first = whole.offset_of(start), end = first + box.extent(box.rank - 1);
      for (std::int64_t at = first; at < end; ++at, value += array.element_bytes()) {
        if (!batch.is_zero(value)) batch.add(at / columns, at % columns, value);
        if (batch.full()) batch.flush(visit);
      }
    });
  }
  batch.flush(visit);
}

}  // namespace

std::optional<Rank> first_rank_with(collectives::Team& team, bool condition) {
  const Rank first = collectives::combine_all(team, condition ? team.rank() : Rank(team.size()),
                                              [](Rank a, Rank b) { return std::min(a, b); });
  return first == team.size() ? std::nullopt : std::optional(first);
}

/// A letter for the kind, and then the message.
std::string failure_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const files::Changed& error) {
    return std::string("C") + error.what();
  } catch (const UserError& error) {
    return std::string("U") + error.what();
  } catch (const WorldError& error) {
    return std::string("W") + error.what();
  }
  return "";
}

void share_failure(collectives::Team& team, Rank from, const std::string& failure) {
  const Bytes bytes = collectives::broadcast(team, from, std::as_bytes(std::span(failure)));
  transport::expect_framed(!bytes.empty(), "a file's error");
  const std::string shared(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (shared[0] == 'C') throw files::Changed(shared.substr(1));
  if (shared[0] == 'U') throw SharedMistake(shared.substr(1), from);
  blame(team.rank() == from, shared.substr(1));
}

void together(collectives::Team& team, const std::function<void()>& action) {
  const std::string failure = failure_of(action);
  if (const std::optional<Rank> failed = first_rank_with(team, !failure.empty()))
    share_failure(team, *failed, failure);
}

void blame(bool is_here, const std::string& trouble) {
  if (is_here) throw WorldError(trouble);
  throw TroubleElsewhere(trouble);
}

bool is_the_machines_own(collectives::Team& team, const SharedMistake& mistake,
                         const std::function<bool()>& is_able) {
  const auto fails = [&] {
    try {
      return !is_able();
    } catch (const std::runtime_error&) {
      return true;
    }
  };
  const int machines = team.endpoint().placement().machines();
  if (machines == 1 || !collectives::max_of_all(team, team.rank() == mistake.origin && fails()))
    return false;
  return 2 * collectives::sum_of_all(team, team.endpoint().seat() == 0 && fails()) <= machines;
}

std::string from_rank(collectives::Team& team, Rank rank,
                      const std::function<std::string()>& action) {
  std::string result;
  together(team, [&] {
    if (team.rank() == rank) result = action();
  });
  const Bytes bytes = collectives::broadcast(team, rank, std::as_bytes(std::span(result)));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

files::Shape shape_of(const Region& region) { return first_of(region.box().high, region.rank); }

std::int64_t ArrayFiles::measure(const files::Location& location, const files::Declared& declared,
                                 int dimension) {
  const auto own = [&]() -> std::int64_t {
    return team_.rank() == 0 ? files::measure(location, declared, dimension) : 0;
  };
  const std::int64_t extent = combine_together(team_, own, std::ranges::max);
  const auto is_proved = [&] {
    return team_.rank() == 0 && location.memory < 0 && files::has_intact_shape(location);
  };
  if (!combine_together(team_, is_proved, std::logical_or())) test_checksums(location);
  return extent;
}

files::Intake ArrayFiles::read(const files::Location& location, const files::Declared& declared,
                               Array& array) {
  std::optional<files::Intake> intake = read_in_runs(team_, location, declared, array);
  if (!intake) intake = read_by_tiles(team_, location, declared, array);
  test_checksums(location);
  array.mark_written();
  return *intake;
}

void ArrayFiles::test_checksums(const files::Location& location) {
  const auto has_any = [&] {
    return team_.rank() == 0 && files::format_of_input(location) == files::Format::npz;
  };
  if (location.memory >= 0 || !combine_together(team_, has_any, std::logical_or())) return;
  const auto is_new = [&]() -> std::int64_t {
    if (team_.endpoint().seat() != 0) return 0;
    std::optional<std::uint64_t> stamp = location.held ? location.held->stamp() : std::nullopt;
    if (!stamp) stamp = location.loan ? 0 : files::stamp_of(location.path).value;
    return tested_.emplace(location.path, *stamp).second ||
           (location.held && location.held->is_on_trust());
  };
  if (combine_together(team_, is_new, std::ranges::max) == 0) return;
  // The submitter tests a file that it lends, or that would cross the network twice.
  const std::optional<Rank> borrower = first_rank_with(team_, location.loan != nullptr);
  const auto damage = [&]() -> std::uint32_t {
    if (!borrower) return files::checksum_share(location, {team_.rank(), team_.size()});
    return borrower == team_.rank() ? location.loan->checksum() : 0;
  };
  files::expect_intact(location, combine_together(team_, damage, std::bit_xor()));
  if (location.held) location.held->set_on_trust(false);
}

std::optional<files::WrittenHash> ArrayFiles::write(const files::Location& location,
                                                    const files::Declared& declared,
                                                    const Array& array, files::DraftOptions options,
                                                    Hashing hashing) {
  if (files::lists_entries(files::format_of(location))) {
    write_entries(
        location, declared,
        [&](const files::EntryVisitor& visit) { visit_nonzeros(declared, array, visit); }, options);
    return std::nullopt;
  }
  options.dense = true;
  Output output(team_, location, declared, options, hashing);
  output.write(array);
  output.publish();
  return output.take_hash();
}

void ArrayFiles::write_entries(const files::Location& location, const files::Declared& declared,
                               const std::function<void(const files::EntryVisitor&)>& own_entries,
                               files::DraftOptions options) {
  files::EntryCounts counts;
  own_entries([&](const files::Entries& entries) { counts.add(declared.element, entries); });
  const files::EntryCounts all{collectives::sum_of_all(team_, counts.nonzeros),
                               collectives::sum_of_all(team_, counts.negative_zeros)};
  const bool is_list = files::lists_entries(files::format_of(location));
  const files::NegativeZeros negative = is_list ? all.choice() : files::NegativeZeros::kept;
  const std::int64_t own = counts.listed(negative);
  const std::int64_t first = collectives::exclusive_sums(team_, {&own, 1})[0];
  options.entries = all.listed(negative);
  Output output(team_, location, declared, options);
  output.write_entries(first, [&](const files::EntryVisitor& visit) {
    own_entries(files::sifting(declared.element, negative, visit));
  });
  output.publish();
}

}  // namespace tessel::dense

#include "data/dense/output.h"

#include <unistd.h>

#include <algorithm>

#include "base/files/fingerprint.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/dense/array_files.h"
#include "data/dense/file_order.h"

namespace tessel::dense {

using collectives::Parcel;

Output::Output(collectives::Team& team, const files::Location& location,
               const files::Declared& declared, const files::DraftOptions& options, Hashing hashing)
    : team_(team), element_bytes_(size_of(declared.element)), hashing_(hashing) {
  files::DraftAddress address;
  together(team, [&] {
    if (team.rank() == 0) address = draft_.emplace(location, declared, options).address();
  });
  collectives::broadcast_in_place(team, Rank(0), std::as_writable_bytes(std::span(&address, 1)));

  // Each writer costs the file server an open, a sync and a lock, which take as long as this.
  const auto bytes_a_writer = threshold<std::int64_t>(1 << 20, 1);
  const auto item_bytes =
      std::max<std::int64_t>(1, files::packed_bytes(files::element_of(declared.element)));
  writers_ = team.size();
  if (options.dense)
    writers_ = streams_for(team, files::volume(declared.shape) * item_bytes / bytes_a_writer);
  const int spacing = team.size() / writers_;
  const auto writes = [&] {
    return team.rank() % spacing == 0 && team.rank() / spacing < writers_;
  };
  if (writers_ > 1 && collectives::max_of_all(team, writes() && access(address.path, W_OK) != 0))
    writers_ = 1;
  alignment_ = {address.data_offset / item_bytes, divide_up(files::kHashedChunkBytes, item_bytes)};
  if (writes())
    attempt([&] {
      writer_.emplace(location, declared, address, files::Share{team.rank() / spacing, writers_});
      if (hashing == Hashing::on) writer_->start_hashing();
    });
}

void Output::attempt(const std::function<void()>& action) {
  try {
    if (!failure_) action();
  } catch (const std::runtime_error&) {
    failure_ = std::current_exception();
  }
}

void Output::write(const Array& array) {
  if (array.region().size() == 0) return;
  const auto write_run = [&](std::int64_t first, std::int64_t count, const std::byte* elements) {
    attempt([&] { writer_->write_run(first, count, elements); });
  };
  // The chunk at the end of each run is read back for its hash.
  const std::int64_t least_bytes =
      hashing_ == Hashing::on ? threshold<std::int64_t>(16 * files::kHashedChunkBytes, 0) : 0;
  if (is_shared() && has_long_runs(team_, array, least_bytes))
    return visit_own_runs(array, write_run);
  gather_runs(team_, array, writers_, write_run, alignment_);
}

void Output::write_entries(std::int64_t first,
                           const std::function<void(const files::EntryVisitor&)>& own_entries) {
  if (!is_shared()) return send_entries_to_rank_0(first, own_entries);
  own_entries([&](const files::Entries& entries) {
    attempt([&] { writer_->write_entries(first, entries); });
    first += entries.size();
  });
}

/// A batch travels as: its first place, its rows, its columns and its values. Only a few workers
/// send at once, so rank 0 holds a bounded amount.
void Output::send_entries_to_rank_0(
    std::int64_t first, const std::function<void(const files::EntryVisitor&)>& own_entries) {
  constexpr std::int64_t kBatchesAtOnce = 64;
  std::vector<Parcel> batches;
  own_entries([&](const files::Entries& entries) {
    Bytes& bytes = batches.emplace_back().bytes;
    for (const auto piece : {std::as_bytes(std::span<const std::int64_t>(&first, 1)),
                             std::as_bytes(entries.rows),
                             std::as_bytes(entries.columns),
                             {entries.values, entries.size() * element_bytes_}})
      bytes.insert(bytes.end(), piece.begin(), piece.end());
    first += entries.size();
  });
  const std::int64_t own = std::ssize(batches), total = collectives::sum_of_all(team_, own);
  const std::int64_t before = collectives::exclusive_sums(team_, {&own, 1})[0];
  for (std::int64_t done = 0, next = 0; done < total; done += kBatchesAtOnce) {
    std::vector<Parcel> parcels;
    while (next < own && before + next < done + kBatchesAtOnce)
      parcels.push_back(std::move(batches[next++]));
    for (const Parcel& batch : collectives::all_to_all(team_, std::move(parcels))) {
      transport::MessageReader reader(batch.bytes, "a batch of an output's entries");
      const auto place = reader.take<std::int64_t>();
      const std::size_t count = reader.bytes_left() / (2 * sizeof(std::int64_t) + element_bytes_);
      const files::Entries entries{reader.take<std::int64_t>(count),
                                   reader.take<std::int64_t>(count),
                                   reader.take_bytes(count, element_bytes_).data()};
      reader.expect(reader.is_done());
      attempt([&] { writer_->write_entries(place, entries); });
    }
  }
}

void Output::publish() {
  together(team_, [&] {
    if (failure_) std::rethrow_exception(failure_);
    if (writer_) writer_->finish();
  });
  together(team_, [&] {
    if (draft_) draft_->publish();
  });
}

std::optional<files::WrittenHash> Output::take_hash() {
  return writer_ ? std::move(writer_->hash()) : std::nullopt;
}

}  // namespace tessel::dense

#pragma once

#include <exception>
#include <functional>
#include <optional>

#include "base/files/writer.h"
#include "comm/collectives/team.h"
#include "data/dense/array.h"
#include "data/dense/array_files.h"
#include "data/dense/file_order.h"

namespace tessel::dense {

/// One output file, on its way from all the workers to its name. Every call is collective.
///
/// Rank 0 makes the draft. If all who would write see it, a worker writes for each megabyte, up to
/// all of them. If not, the machines share no directory, and the values flow to rank 0 a few
/// megabytes at a time.
class Output {
 public:
  Output(collectives::Team& team, const files::Location& location, const files::Declared& declared,
         const files::DraftOptions& options, Hashing hashing = Hashing::off);

  void write(const Array& array);

  /// This worker's entries take the places from `first` on.
  void write_entries(std::int64_t first,
                     const std::function<void(const files::EntryVisitor&)>& own_entries);

  /// Throws the first failure of any worker's writing.
  void publish();
  /// Afterwards: as ArrayFiles::write gives it.
  std::optional<files::WrittenHash> take_hash();

 private:
  bool is_shared() const { return writers_ == team_.size(); }
  void send_entries_to_rank_0(std::int64_t first,
                              const std::function<void(const files::EntryVisitor&)>& own_entries);

  /// Keeps a failure for `publish`, so that this worker goes on taking part in exchanges.
  void attempt(const std::function<void()>& action);

  collectives::Team& team_;
  std::size_t element_bytes_;
  Hashing hashing_;
  int writers_ = 0;
  Alignment alignment_;  // Of the chunks that are hashed.
  std::optional<files::Draft> draft_;
  std::optional<files::Writer> writer_;
  std::exception_ptr failure_;
};

}  // namespace tessel::dense

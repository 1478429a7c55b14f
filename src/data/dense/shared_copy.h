// One copy of a box of an array for all the workers of a machine, in the memory that they share.
//
// Each worker fills a part. So a machine receives each element once, however many workers it has,
// and a job on one machine sends nothing: a tile copies its own elements, and the others read just
// those that they want, as threads would. See journal/one-sweep-for-any-table.md.
#pragma once

#include <optional>
#include <string>

#include "base/derived_seal.h"
#include "data/dense/transfer.h"

namespace tessel::dense {

/// It suits arrays of one layout and format.
class SharedCopy {
 public:
  /// The box may reach beyond the array, and then has its border. It comes after `margin` elements,
  /// which have the value of a constant border. `name` is the array's, for messages. Collective.
  SharedCopy(collectives::Team& team, const Array& array, const Box& box, const std::string& name,
             std::int64_t margin = 0);

  struct Use {
    SharedCopy& copy;
    const Array& array;
  };
  /// Comes before each use. It does nothing for arrays that have not changed, and the workers meet
  /// twice for all the others together. Collective.
  static void refresh(collectives::Team& team, std::span<const Use> uses);

  /// In row-major order without gaps.
  const Patch& patch() const { return patch_; }
  /// This worker's part of the memory.
  std::size_t bytes() const { return all_.size() / sharers_; }

 private:
  void plan(const Array& array);
  bool shows(const Array& array) const;
  void start_filling(const Array& array);
  void note_use();

  collectives::Team& team_;
  Box box_;
  std::string name_;
  int sharers_ = 1;  // Just 1 if `ulimit -v` leaves too little memory to share.
  transport::Buffer shared_;
  Buffer private_;
  std::span<std::byte> all_;
  Patch patch_;
  Census census_;
  std::optional<Transfer> transfer_;  // Unless each tile can just put its own elements there.
  bool is_filled_ = false;
  std::uint64_t version_ = 0;
  Bytes border_;
  DerivedSeal seal_;
};

}  // namespace tessel::dense

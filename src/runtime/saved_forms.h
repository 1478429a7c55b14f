// The forms of an array that seldom change, as pieces of its tiles' images, and back.
//
// A form is a tile's sorted entries, its part of an operator, or its elements as they were read.
// Each is cut into short pieces, so a host can take a few of them at each save. A form is optional
// if the array can be had without it: from another form, or from its input. Nobody records when a
// checkpoint has all the pieces of an optional form. The workers that restore it just look.
#pragma once

#include "base/job/host.h"
#include "runtime/instances.h"

namespace tessel::runtime {

class Retained;
struct Worker;

enum class Need { optional, required };

/// Always optional.
void add_elements(job::Snapshot& snapshot, Instance& instance);
void add_entries(job::Snapshot& snapshot, const Instance& instance, const sparse::Sorted& entries,
                 Need need);
void add_operator(job::Snapshot& snapshot, const Instance& instance, const sparse::Operator& matrix,
                  Need need);

/// Loads one array's forms. Each call is collective, and gives nothing if any worker lacks a piece
/// of an optional form, or cannot read it. A worker that has retained a form reads none of its
/// pieces.
class FormLoader {
 public:
  FormLoader(Worker& worker, std::span<const job::SavedImage> images, Instance& instance);

  bool elements(dense::Array& target);
  std::optional<sparse::Sorted> entries(const plan::Array& declared, Need need);
  std::optional<std::vector<sparse::Operator::Tile>> operator_tiles(Need need);

 private:
  using Pieces = std::vector<const job::SavedImage::Piece*>;

  /// Calls `load` for this worker's tiles in order, unless it has retained the form and can `take`
  /// it.
  bool each_tile(Form form, Need need, const std::function<bool(Retained&)>& take,
                 const std::function<void(TileId, const Pieces&)>& load);

  Worker& worker_;
  collectives::Team& team_;
  std::span<const job::SavedImage> images_;
  Instance& instance_;
};

}  // namespace tessel::runtime

// What can be told of a program's arrays at launch: how large each is, and how much is stored in
// it. It follows the parameters and the inputs' shapes through constants and calls, and runs
// nothing. A loop's middle trip stands for all, so counts are estimates, fit to choose storage by.
#pragma once

#include <optional>
#include <vector>

#include "base/files/reader.h"
#include "front/interpret/interpret.h"

namespace tessel::interpret {

/// The shapes of the files that are there before the program runs.
class InputShapes {
 public:
  InputShapes(const tree::Program& program, Settings settings);
  /// As tree::Measure will find it. Reads the file's header.
  std::optional<std::int64_t> extent(const tree::File& file, const files::Declared& array,
                                     int dimension) const;

 private:
  Settings settings_;
  bool writes_paths_ = false;
};

/// One declaration of an array. A function's has one for each call.
struct ForeseenArray {
  struct Store {
    const tree::Parallel* statement;
    double times = 1;
    std::optional<double> indices;
    /// If its value has one reduction by key, that and its number of elements.
    const tree::Reduce* by_key = nullptr;
    std::optional<double> keyed_elements;
  };

  tree::ArrayId array;
  std::vector<double> extents;       // None if they depend on data.
  std::vector<Store> stores;         // Also those in the functions that it is passed to.
  bool is_filled_otherwise = false;  // From a file, by a transform or by an extern function.
};

/// What is made of the stores whose number a tunable decides.
enum class Tuned {
  as_set,
  least,  // One trip of such a loop, one index of such a region, and neither of such branches.
};

/// It reads the headers of the inputs whose shapes give regions theirs.
std::vector<ForeseenArray> foresee_arrays(const tree::Program& program, const Settings& settings,
                                          Tuned tuned);

}  // namespace tessel::interpret

// What a job knows of its inputs grows as it reads. A checkpoint holds most of that in pages that
// never change, so a save stores only what is new.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "data/dense/input_files.h"
#include "data/dense/written_files.h"

namespace tessel::runtime {

/// All that is in no page.
using SavedInputs = std::pair<job::Inputs, dense::WrittenFiles::Inputs>;

struct InputPage {
  job::Inputs inputs;
  decltype(dense::WrittenFiles::Inputs::intakes) intakes;
  std::set<std::string> paths;
  TESSEL_FIELDS(inputs, intakes, paths)
};

class InputPages {
 public:
  /// Makes a page of the new entries, if they are enough. Returns the rest.
  SavedInputs seal(const dense::InputFiles& inputs, const dense::WrittenFiles::Inputs& read);
  /// Encoded.
  const std::vector<std::string>& all() const { return pages_; }

 private:
  std::vector<std::string> pages_;
  std::ptrdiff_t inputs_ = 0, intakes_ = 0;  // How many of each those hold.
  std::set<std::string> paths_;
};

void add_pages(const std::map<std::uint64_t, InputPage>& pages, job::Inputs& inputs,
               dense::WrittenFiles::Inputs& read);

}  // namespace tessel::runtime

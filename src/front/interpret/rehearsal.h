// Finds some of the elements that a job will give its reductions, without running the job.
//
// The program is interpreted lazily. A parallel statement is only noted, and an element is computed
// when it is asked for, from the elements that it needs and from the input files. So an array's
// size costs nothing. What would take too much work, such as a sum over a large array or a long
// loop, is unknown, and so is all that follows from it. Nothing is printed or written, and no
// extern function is called.
#pragma once

#include "front/interpret/trials.h"

namespace tessel::interpret {

/// Elements that one use of a reduction takes. Within a stretch they follow one another.
using Stretches = std::vector<Elements>;

/// The interpreter holds the values that the program's variables have at that use. There are no
/// stretches if only the reduction's parameters could be had.
using Audience = std::function<void(Metered&, tree::ReductionId, const Reducer&, const Stretches&)>;

struct Rehearsed {
  bool is_whole = true;  // The audience has seen every element that the job gives those reductions.
  std::vector<std::string> files;  // The inputs that were read.
  bool lacks_file = false;
};

/// Whether the program's inputs will come from the files that the settings name.
enum class Inputs { in_files, elsewhere };

/// With stand-ins, floats that cannot be had are made up, and so is what a loop changes. Elements
/// are then not the job's own, but have the form that its last statements give them: `exp(1i * x)`
/// has length 1 whatever x is.
enum class Unknowns { stay_unknown, have_stand_ins };

Rehearsed rehearse(const tree::Program& program, const Settings& settings, Inputs inputs,
                   Unknowns unknowns, const std::set<tree::ReductionId>& wanted,
                   const Audience& audience);

}  // namespace tessel::interpret

// `tessel check --laws`: tries, on random inputs, the laws that let Tessel cut a reduction up.
#pragma once

#include <string>

#include "front/interpret/interpret.h"

namespace tessel::interpret {

/// For each reduction of `program`, tries that
///  - combining with the identity, on either side, changes nothing;
///  - combine is associative;
///  - combining two parts gives what accumulating them in turn does;
///  - all that holds when several parts are empty, as tiles and lanes often are;
///  - accumulate_run gives what repeated accumulation does;
///  - order does not matter, if it is declared `commutative`.
///
/// An error breaks a law too, unless accumulating the same elements in order also fails.
/// States are compared by what `finalize` makes of them, floats to rounding. Parameters have the
/// values that the program gives them where those are known without running it, and are otherwise
/// made up. The same program always gets the same trials.
///
/// Returns a line for each reduction. Throws a UserError with a small counter-example to each law
/// that is broken.
std::string check_laws(const tree::Program& program, const Settings& settings = {});

}  // namespace tessel::interpret

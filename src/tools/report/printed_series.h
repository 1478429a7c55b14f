// Finds things to plot in what a program printed.
#pragma once

#include <istream>
#include <nlohmann/json.hpp>

namespace tessel::report {

/// Lines that differ only in their numbers make a table, such as "step 10: misfit 3.2e-4" and
/// "step 20: misfit 1.1e-5". Returns [{"name", "x_name", "x", "y"}] for each number that varies,
/// named by the words before it and plotted against the first count that rises. Long tables are
/// thinned evenly, so memory is bounded.
nlohmann::json printed_series(std::istream& log);

}  // namespace tessel::report

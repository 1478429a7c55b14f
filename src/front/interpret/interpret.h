// The reference interpreter: what a program means, in one process, with every array dense and
// every reduction folded one element at a time. It shares only the checker and the scalar
// operations with the compiler, so each is a test of the other. It is meant to be right, not fast.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/files/location.h"
#include "front/tree/program.h"

namespace tessel::interpret {

struct Settings {
  std::map<std::string, std::string> parameters;  // Values as the user wrote them.
  std::string input_directory, output_directory;
  files::Bindings bindings;
};

struct Outcome {
  std::int64_t iterations = 0;       // Trips of loops that are written as `iterate`.
  std::vector<std::string> outputs;  // The paths written.
};

/// Takes what one `print` shows, without the newline.
using Printer = std::function<void(std::string_view)>;

/// Every required parameter must be set. Throws a UserError for a mistake in the program, its
/// parameters or its inputs.
Outcome run(const tree::Program& program, const Settings& settings, const Printer& print);

}  // namespace tessel::interpret

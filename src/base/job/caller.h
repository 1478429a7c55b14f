// A resident job is an ordinary one whose program ends in a loop that serves calls. That loop reads
// and writes the paths "caller:NAME", which lead to the caller's memory (tools/resident/README.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "base/file.h"

namespace tessel::job {

constexpr std::string_view kCallerPrefix = "caller:";
/// Reading this answers the last request, waits for the next, and gives its numbers.
constexpr std::string_view kNextRequest = "#next";
/// Reading this gives 1 if every argument of the request has been read, and 0 if any was not.
constexpr std::string_view kArgumentsWereRead = "#read";
/// Reading this gives 1 unless an argument has been refused so far.
constexpr std::string_view kArgumentsFit = "#fit";
/// Reading this, with an argument's name after it, refuses that argument as too small.
constexpr std::string_view kTooSmall = "#small:";

/// The process that calls a resident job. Every worker has its memory; only rank 0 talks to it.
class Caller {
 public:
  struct Request {
    std::vector<std::int64_t> numbers;  // Which function, and what its arguments are like.
    bool wants_shapes = false;          // In place of a call.
    TESSEL_FIELDS(numbers, wants_shapes)
  };

  virtual ~Caller() = default;

  virtual const FileDescriptor& arguments() const = 0;
  virtual const FileDescriptor& results() const = 0;

  /// Says that the last request is done, or why it was refused, and waits for another.
  virtual Request next_request(const std::string& refusal) = 0;
  virtual void print(const std::string& line) = 0;
};

}  // namespace tessel::job

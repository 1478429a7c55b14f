#include "cluster/node/submitter/lending.h"

#include <fcntl.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/formats/segy.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/turn.h"
#include "base/files/paths.h"
#include "base/files/publishing/signs.h"
#include "base/files/reader.h"
#include "base/hash.h"
#include "base/job/job.h"
#include "cluster/node/submitter/in_shares.h"
#include "cluster/node/submitter/own_copies.h"
#include "cluster/node/submitter/sample.h"

namespace tessel::node {
namespace {

namespace fs = std::filesystem;
using Verb = Heading::Verb;

void expect_lent(const job::Job& job, const std::string& path) {
  if (!is_lent(job, path)) throw WorldError(path + " is not among the job's inputs");
  files::expect_known_guests(job.guests, path);
}

std::uint64_t identity_here(const std::string& path) { return hash_text(files::entry_of(path)); }

template <class Result>
Result result_in(const Answer& answer) {
  std::optional<Result> result = encoding::decode<Result>(answer.text);
  if (!result) throw WorldError("the submitter's answer is malformed");
  return std::move(*result);
}

template <class Result>
Result ask(SubmitterLine& line, const Heading& heading) {
  return result_in<Result>(line.keep_trying(heading));
}

template <class Result>
Answer answer_with(const Result& result) {
  return {.text = encoding::encode(result)};
}

class BorrowedFile final : public files::Loan {
 public:
  BorrowedFile(SubmitterLine& line, files::Location location, std::int64_t size)
      : Loan(size), line_(line), location_(std::move(location)) {}

  std::uint32_t checksum() override {
    return ask<std::uint64_t>(line_, {.verb = Verb::checksum, .location = location_});
  }
  files::Shape cube_of_segy() override {
    return ask<files::Shape>(line_, {.verb = Verb::cube_of_segy, .location = location_});
  }

 private:
  std::string fetch(const files::Runs& runs) override {
    std::string bytes;
    const auto exchange = [&](std::unique_ptr<Call>& call) {
      call->send(encoding::encode(runs));
      Answer answer = call->answer();
      bytes = call->receive();
      if (std::ssize(bytes) != runs.bytes * runs.count)
        throw WorldError("the submitter's answer is malformed");
      if (!answer.is_crowded) call_ = std::move(call);
      return answer;
    };
    if (std::unique_ptr<Call> call = std::move(call_)) {
      try {
        exchange(call);
        return bytes;
      } catch (const NoAnswer&) {  // Another submitter may have taken over.
      }
    }
    line_.keep_trying({.verb = Verb::read, .location = location_}, exchange);
    return bytes;
  }

  SubmitterLine& line_;
  files::Location location_;
  std::unique_ptr<Call> call_;
};

}  // namespace

/// An old SEG-Y or HDF5 output is lent too, since a write over it keeps its headers or attributes.
bool is_lent(const job::Job& job, const std::string& path) {
  const std::optional<files::Format> format = files::input_format_by_ending(path);
  const bool outlasts_a_write = format == files::Format::segy || format == files::Format::hdf5;
  for (const auto& [name, bound] : job.bindings)
    if ((outlasts_a_write || !name.starts_with("output:")) && files::locate(bound).path == path)
      return true;
  const auto is_below = [&](const fs::path& folder) {
    const std::string start = folder / "";
    return path.starts_with(start) && path.find("/../", start.size() - 1) == path.npos;
  };
  return format && path.find('\0') == path.npos &&
         (is_below(job.input_directory) || (outlasts_a_write && is_below(job.output_directory)));
}

/// Then what is missing here is missing there, even if the submitter is away.
bool Borrower::shares(const std::string& directory) const {
  return files::Signs(job_.name).is_signed(directory);
}

std::vector<std::string> Borrower::files_named(const std::string& name) {
  if (shares(job_.input_directory)) return {};
  const files::Location location{.path = fs::path(job_.input_directory) / (name + ".*"),
                                 .name = name};
  return ask<std::vector<std::string>>(line_, {.verb = Verb::files_named, .location = location});
}

files::Stamp Borrower::stamp_of(const std::string& path) {
  // Only the submitter can tell where the name of a bound file ends, and its dataset begins.
  const auto may_be_bound = [&](const auto& binding) {
    return binding.second.starts_with(path + ":") && !files::input_format_by_ending(path);
  };
  if (!is_lent(job_, path) && std::ranges::none_of(job_.bindings, may_be_bound)) return {};
  if (shares(directory_of(path))) return {};
  return ask<files::Stamp>(line_, {.verb = Verb::stamp_of, .location = {path}});
}

std::uint64_t Borrower::lasting_stamp(const std::string& path) {
  return ask<std::uint64_t>(line_, {.verb = Verb::lasting_stamp, .location = {path}});
}

job::Input Borrower::input_at(const files::Location& location, files::Acquaintance acquaintance) {
  return ask<job::Input>(
      line_, {.verb = Verb::input_at, .location = location, .acquaintance = acquaintance});
}

std::uint64_t Borrower::hash_of(const job::Input& input, files::Acquaintance acquaintance) {
  return ask<std::uint64_t>(line_, {.verb = Verb::hash_of,
                                    .location = {input.path},
                                    .input = input,
                                    .acquaintance = acquaintance});
}

/// The call is kept, since a handshake takes longer than reading a small input.
std::optional<Answer> Borrower::Errand::ask(const Heading& question) {
  constexpr std::chrono::seconds kPatience{10};
  const auto hear = [this](std::unique_ptr<Call>& call) {
    Answer answer = call->answer();
    if (!answer.is_crowded) kept_call = std::move(call);
    return answer;
  };
  if (std::unique_ptr<Call> call = std::move(kept_call)) {
    try {
      call->send(encoding::encode(question));
      return hear(call);
    } catch (const NoAnswer&) {  // Another submitter may have taken over.
    }
  }
  return line.try_once(question, hear, kPatience);
}

bool Borrower::has_other_copy(const job::Input& input) {
  const Heading question = question_about_copy(Verb::has_other_copy, input);
  // A link may lead out of a shared directory.
  const auto is_shared = [&](const std::string& path) {
    return shares(directory_of(path)) && shares(directory_of(files::entry_of(path)));
  };
  if (std::ranges::all_of(question.names, is_shared)) return false;
  const std::string key = encoding::encode(question);
  if (settled_.contains(key)) return false;
  auto answer = about_copies_.line.is_silent() ? std::nullopt : about_copies_.ask(question);
  if (!answer) {
    const auto sample = encoding::decode<InputSample>(job_.submitter.inputs).value();
    // No job waits for the sake of a library that the loader found, which may be elsewhere there.
    if (input.kind == job::Input::Kind::library && !sample.has(input.path)) return false;
    const auto is_proven = std::bind_front(&InputSample::rules_out_other_copy, &sample);
    if (std::ranges::all_of(question.names, is_proven)) return false;
    answer = about_copies_.line.keep_trying(question);
  }
  if (answer->kind == Answer::Kind::no) settled_.insert(key);
  return answer->kind == Answer::Kind::yes;
}

bool Borrower::is_alike(const job::Input& input, files::Acquaintance acquaintance) {
  const auto ask_about = [&](const job::Input& what) {
    return ask<std::optional<bool>>(line_, question_about_copy(Verb::is_alike, what, acquaintance));
  };
  if (const std::optional<bool> answer = ask_about(input)) return *answer;
  // The submitter has only the file of links.
  return ask_about({.path = input.path, .hash = files::hash_of(input.path)}).value_or(false);
}

std::vector<std::string> Borrower::aliases_among(const files::Location& location,
                                                 std::vector<std::string> names) {
  return ask<std::vector<std::string>>(
      line_, {.verb = Verb::aliases_among, .location = location, .names = std::move(names)});
}

std::uint64_t Borrower::identity_of(const std::string& path) {
  if (shares(directory_of(path))) return identity_here(path);
  return ask<std::uint64_t>(line_, {.verb = Verb::identity_of, .location = {path}});
}

std::shared_ptr<files::Loan> Borrower::open(const files::Location& location, std::int64_t size) {
  return std::make_shared<BorrowedFile>(line_, location, size);
}

Answer answer_about_input(const job::Job& job, const Heading& heading) {
  const files::Location& location = heading.location;
  const std::string& path = location.path;
  if (heading.verb == Verb::files_named) {
    std::vector<std::string> found = files::files_named(location.name, job.input_directory);
    std::erase_if(found, [&](const std::string& one) { return !is_lent(job, one); });
    return answer_with(found);
  }
  if (heading.verb == Verb::identity_of) return answer_with(identity_here(path));
  if (heading.verb == Verb::lasting_stamp) {
    files::look_afresh(path);
    const auto status = is_lent(job, path) ? status_if_present(path) : std::nullopt;
    return answer_with(status ? files::lasting_stamp(*status) : 0);
  }
  if (heading.verb == Verb::stamp_of && !is_lent(job, path)) return answer_with(files::Stamp{});
  expect_lent(job, path);
  if (heading.verb == Verb::aliases_among)
    return answer_with(files::aliases_among({path, location.dataset}, heading.names));
  if (heading.verb == Verb::input_at)
    return answer_with(files::input_at(location, path, heading.acquaintance));
  if (heading.verb == Verb::cube_of_segy)
    return answer_with(files::cube_of_segy(open_to_lend(job, path)));
  const files::Stamp stamp = files::stamp_of(path, {.dates_mapped_writes = true});
  if (heading.verb == Verb::stamp_of) return answer_with(stamp);
  if (heading.verb == Verb::checksum)
    return answer_with(
        in_shares(stamp.bytes, std::bind_front(files::checksum_share, location), std::bit_xor()));
  return answer_with(hash_here(heading.input, path, heading.acquaintance));
}

FileDescriptor open_to_lend(const job::Job& job, const std::string& path) {
  expect_lent(job, path);
  FileDescriptor file = files::open_input(path, O_RDONLY | O_NONBLOCK);
  if (!file) throw_errno("cannot open " + path);
  return file;
}

std::string read_runs(const FileDescriptor& file, const std::string& request) {
  const auto [offset, bytes, stride, count] =
      encoding::decode<files::Runs>(request).value_or(files::Runs{});
  if (offset < 0 || bytes <= 0 || stride < 0 || count <= 0 ||
      count > files::Loan::kMostBytesAtOnce / bytes || stride > (INT64_MAX - offset) / count)
    throw WorldError("the request is malformed");
  std::string all(bytes * count, '\0');
  for (std::int64_t i = 0; i < count; ++i)
    file.read_at(offset + i * stride,
                 std::as_writable_bytes(std::span(all).subspan(i * bytes, bytes)));
  return all;
}

}  // namespace tessel::node

// `tessel serve`: a resident job, which the C library starts.
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "base/files/formats/members.h"
#include "base/files/reader.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/run.h"
#include "front/check/check.h"
#include "front/tree/walk.h"
#include "tools/cli/file_checks.h"
#include "tools/cli/glob_check.h"
#include "tools/cli/law_check.h"
#include "tools/cli/program.h"
#include "tools/resident/connection.h"
#include "tools/resident/driver.h"

namespace tessel::cli {
namespace {

void take_descriptors() {
  for (const int number : {kWireSocket, kWireArguments, kWireResults})
    if (fcntl(number, F_SETFD, FD_CLOEXEC) < 0)
      throw UserError("`tessel serve` is started by Tessel's library; see docs/calling.md");
  closefrom(kWireResults + 1);  // Whatever else the caller left open.
}

/// Until the workers start, and their supervisor takes over. The signal reaches the C++ compiler
/// too.
std::jthread end_with(pid_t caller) {
  return std::jthread([caller](std::stop_token stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any sleep;
    while (!sleep.wait_for(lock, stop, std::chrono::milliseconds(100),
                           [&] { return stop.stop_requested(); }))
      if (getppid() != caller) kill(-getpid(), SIGINT);
  });
}

void require_inputs(const resident::Interface& interface, const std::set<std::string>& given) {
  for (const std::string& name : given)
    if (!interface.find_input(name))
      throw UserError(fmt::format("the program has no input `{}`", name));
}

/// An input that is declared `from` a path comes from the caller instead, if he has given it.
void take_given_inputs(const resident::Interface& interface, const std::set<std::string>& given,
                       tree::Program& program) {
  std::map<tree::ArrayId, std::string> names;
  tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
    const auto* read = std::get_if<tree::Read>(&statement.node);
    if (!read) return;
    const std::string& name = program.arrays[read->array].name;
    if (given.contains(name) && interface.find_input(name)->span.begin == statement.span.begin)
      names[read->array] = name;
  });
  std::set<tree::ArrayId> was_read;
  tree::for_each_statement(program.main, [&](tree::Stmt& statement) {
    if (auto* read = std::get_if<tree::Read>(&statement.node);
        read && names.contains(read->array) && was_read.insert(read->array).second)
      read->file = {names[read->array]};
    if (auto* measure = std::get_if<tree::Measure>(&statement.node);
        measure && names.contains(measure->array))
      measure->file = {names[measure->array]};
  });
}

/// As `tessel run` does. An input that the caller gives has no file.
void require_sound_files(tree::Program program, const std::set<std::string>& given,
                         const job::Job& job) {
  std::erase_if(program.main, [&](const tree::Stmt& statement) {
    const auto* read = std::get_if<tree::Read>(&statement.node);
    return read && given.contains(program.arrays[read->array].name);
  });
  require_outputs_apart_from_patterns(program, job, Outputs::to_the_caller);
  require_replaceable_outputs(program, job);
}

/// The inputs can be looked at. Of the arguments, only a matrix is expected to come as entries.
void expect_formats(const tree::Program& program, const std::set<std::string>& given,
                    lower::FileFormats& formats) {
  std::set<std::uint32_t> seen;
  tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
    const auto* read = std::get_if<tree::Read>(&statement.node);
    if (!read || !seen.insert(read->array.value).second) return;
    const tree::File& file = read->file;
    const tree::Array& array = program.arrays[read->array];
    bool lists_entries = array.factors.size() > 1 || array.storage == Storage::sparse;
    if (given.contains(file.name))
      lists_entries = files::describe(files::in_memory(kWireArguments, file.name)).lists_entries;
    else if (!file.name.empty() || !file.path[0].literal.starts_with(job::kCallerPrefix))
      return;
    else
      formats.unknown.insert(read->array.value);
    if (lists_entries)
      formats.read_whole.erase(read->array.value);
    else
      formats.read_whole.insert(read->array.value);
  });
}

}  // namespace

ExitStatus serve_program(ServeOptions options) {
  const pid_t caller = getppid();
  take_descriptors();
  std::jthread watch = end_with(caller);
  LoadedProgram program = load(options.program, LoadFor::run);
  auto settings = program.parameters;
  if (options.program.trap_nan) settings.emplace(check::kTrapNan, "");
  resident::Driver driver = resident::make_driver(program.tree, settings);
  program.tree = std::move(driver.program);
  const std::set<std::string> given = files::argument_names(kWireArguments);
  require_inputs(driver.interface, given);
  take_given_inputs(driver.interface, given, program.tree);
  require_lawful_reductions(program, interpret::Inputs::elsewhere);
  launch::Request request{.job = options.job, .quiet = true};
  compiler::Options compiling =
      compiler_options(options.program, program, launch::tiles_if_new(request));
  expect_formats(program.tree, given, compiling.formats);

  job::Job& job = request.job;
  job.executable =
      compiler::compile_and_build(program.tree, compiling, compiler::Processors::this_machine);
  fill_in(job, program);
  require_sound_files(program.tree, given, job);
  request.caller = {caller,
                    {kWireSocket, kWireArguments, kWireResults},
                    [&](std::vector<FileDescriptor> descriptors) {
                      return std::make_unique<resident::Connection>(driver.interface,
                                                                    std::move(descriptors));
                    }};
  watch = {};  // Workers are forks, so there must be no other thread.
  return conclude(launch::run(request), job);
}

}  // namespace tessel::cli

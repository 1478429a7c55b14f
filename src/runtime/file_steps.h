// The steps that read and write files. All are collective.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// One of these two comes before any of the others. They refuse the job if an input, an `extern`
/// library or a file of its own has changed. Only rank 0 needs the pages.
void start_files(Worker& worker);
void resume_files(Worker& worker, job::Inputs inputs, dense::WrittenFiles::Inputs read,
                  const std::vector<std::string>& pages, const files::Relocation& moved);
/// A recovery touches no shared path until the program needs a file, so it goes on while a file
/// server hangs. This does what was put off, and comes before each step that may use a file.
void return_to_files(Worker& worker);
bool may_use_files(const plan::Step& step);
/// Whether it leaves no line, file or save that could rest on an input which is not yet hashed.
bool only_prepares_readings(const plan::Step& step);

void run_step(Worker& worker, const plan::Measure& measure);
void run_step(Worker& worker, const plan::Read& read);
void run_step(Worker& worker, const plan::Write& write);

/// Gives an array the values that a file holds.
files::Intake read_into(Worker& worker, Instance& instance, const files::Location& location);

/// Gives an array the values that an input held when the job began.
void read_input(Worker& worker, Instance& instance, const files::Location& location);

files::Names lines_of_input(Worker& worker, const std::string& path);

// For the members of an `each`. The last two are collective.

struct FileToRead {
  files::Location location;
  bool is_input = true;  // If not, the job wrote it.
  std::string called;    // As in job::Input.
  std::string asked;     // The path that the program gave, if the job wrote it.
  TESSEL_FIELDS(location, location.other_inputs, location.grown, is_input, called, asked)
};

/// For rank 0. A path means the file that the program wrote there, if it has, and otherwise an
/// input.
FileToRead choose_file(Worker& worker, const plan::File& file);

/// Also for rank 0, after each reading.
void note_intake(Worker& worker, const std::string& path, const files::Intake& intake);

/// Collective: rank 0 chooses for all, since machines may see different directories.
FileToRead file_to_read(Worker& worker, const plan::File& file);

files::Declared describe(const plan::Array& array, files::Shape shape);
void write_to(Worker& worker, Instance& instance, const files::Location& location,
              const files::Declared& declared);

/// A member on `runner` could not read the input at `path`. Throws a WorldError if the job can
/// recover and most other machines have the file.
void blame_if_only_it_lacks(Worker& worker, Rank runner, const std::string& path,
                            const std::string& error);

}  // namespace tessel::runtime

// What the user asks of `tessel run`, and what comes of it.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/job/caller.h"
#include "base/job/inputs.h"
#include "base/job/job.h"
#include "base/source.h"
#include "cluster/life/launcher.h"
#include "cluster/life/limit.h"
#include "cluster/life/refusal.h"
#include "cluster/node/job_folder.h"
#include "cluster/protocol/reports.h"

namespace tessel::launch {

using life::Launcher;

struct Machines {
  Launcher launcher = Launcher::none;
  int count = 1, spares = 0;       // The spares are not part of the count.
  std::vector<std::string> hosts;  // For ssh, the spares too. Each may end in =DOMAIN.
  std::string ssh_command = "ssh";

  // Passed on to each node.
  std::vector<std::string> scratch;
  std::string interface, ports;
  bool simulated = false, allow_memory_scratch = false;
};

/// The process that a resident job serves. It is this one's parent, and the job ends with it.
struct CallerAddress {
  int pid = 0;  // 0 for any other job.
  std::vector<int> descriptors;
  /// Each worker calls this, with its copies of those.
  std::function<std::unique_ptr<job::Caller>(std::vector<FileDescriptor>)> connect;
};

struct Request {
  job::Job job;  // Its paths are absolute. Zero processes or tiles leave the choice to `settle`.
  std::string program;
  std::vector<SourceFile> sources;          // It, and then what it imports, but for the library.
  std::vector<std::string> command;         // The words after `tessel`.
  std::string variable_table;               // If it saves.
  std::set<std::string> tunables;           // Those that the program declares.
  life::Limits limits;                      // Those of them that end loops.
  std::set<std::string> tunables_in_trips;  // As in life::Command.
  /// What the command sets them to. `settle` gives `job.parameters` those that the job began with.
  std::map<std::string, std::string> tuned;
  bool has_tuned = false;        // It has asked for those, and never does so again.
  bool joins_batch_job = false;  // It has no machines of its own.
  std::string batch_note;        // See batch_job.h.
  bool fuses = true, flushes_subnormals = false, traps_nan = false;
  std::uint64_t program_hash = 0;        // Of its text and its imports'.
  std::int64_t expected_iterations = 0;  // At most, or 0 if that cannot be told beforehand.
  /// The arrays for which it was compiled to read a file that has every element.
  std::set<std::uint32_t> read_whole;
  /// And those whose storage their sizes chose, as in lower::SizeChoices.
  std::set<std::uint32_t> start_sparse, have_vast_side;
  std::set<std::string> output_places;  // The directories that it is known to write in.
  /// Those that a failed run read, and that have been mended since. No checkpoint may rest on them.
  job::Inputs outdated_inputs;
  /// If its project folder has been moved, `fixed_terms_hash` as it was before. Checkpoints hold
  /// that.
  std::optional<std::uint64_t> first_terms;
  /// Throws a UserError if a new job would mistake or spoil a file.
  std::function<void()> require_sound_files = [] {};
  Machines machines;
  int default_processes = 0;  // If it is not one for each machine.

  std::filesystem::path job_directory, events;  // Either may be empty.
  node::JobFolder job_folder;                   // That directory, once `run` has opened it.
  bool is_unnamed = false;  // `run` has made up the directory, so the job ends with the command.
  std::optional<bool> checkpoints;
  std::chrono::seconds pause_limit{600};
  bool allow_resize = false;
  protocol::Consent consent;
  std::int64_t run = 0;  // For which the command holds the keeper's lock.
  std::string archive;
  std::chrono::seconds archive_period{600}, save_period{60};

  CallerAddress caller;
  bool quiet = false;
  std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();

  /// In the job's folder `program.sources`.
  std::string name_of_source(std::size_t i) const {
    const std::string name = std::filesystem::path(sources[i].name).filename();
    return std::to_string(i) + "-" + name.substr(0, 100);
  }
  bool saves() const { return machines.count + machines.spares > 1 && checkpoints != false; }
  bool keeps_points() const {
    return machines.launcher == Launcher::none && job_folder && caller.pid == 0 &&
           checkpoints != false && !job.survey;
  }
  /// What it has yet to ask for.
  std::map<std::string, std::string> wishes() const {
    return has_tuned ? std::map<std::string, std::string>() : tuned;
  }
  bool can_resume() const { return saves() || keeps_points(); }
};

using protocol::Outcome;

using life::Refusal;

}  // namespace tessel::launch

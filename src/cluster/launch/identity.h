// A job's terms: what makes it the same job, so that a checkpoint is never resumed, nor a running
// job shown, by a command for a different one. They are job.json, and are of three kinds.
//
//   fixed      the program, its parameters, tiles, directories and build. They never change, but
//              paths may follow a project folder that has been moved.
//   settings   processes, threads, archive, pieces and ports. A run keeps those that it began with.
//   habits     machines, spares, scratch, periods and the pause limit. A run keeps those too, but
//   no
//              result rests on them, so a command with others is only told so.
#pragma once

#include "base/files/relocation.h"
#include "cluster/launch/events.h"

namespace tessel::plan {
struct Plan;
}

namespace tessel::launch {

/// The contents of job.json.
Json describe(const Request& request);

/// Of the fixed terms. Every checkpoint holds it.
std::uint64_t fixed_terms_hash(const Request& request);
std::uint64_t fixed_terms_hash(const Json& description);
/// Of the settings too. A keeper follows no coordinator that has another.
std::uint64_t terms_hash(const Request& request);

/// Of those that stay the same through a move and a change to a tunable. A restart point holds it.
std::uint64_t portable_terms_hash(const Request& request);
/// Under which the submitter keeps the job's build (base/kept_build.h). Its nodes have their own.
std::string name_of_build_hold(const Request& request);

/// Wherever it was compiled, and so whatever the paths of its libraries.
bool is_plan_of(const Json& description, plan::Plan plan);

files::Places places_in(const Json& description);
/// Those of an earlier job, as far as the request has followed it in a move.
files::Places places_after_move(Request request, Json earlier);
/// The description of a job whose directory is now there. Each of its paths changes likewise, if
/// the old one is gone.
Json as_moved_to(const std::filesystem::path& job_directory, Json description);
/// The same for one path of the job with that description.
std::string as_moved_to(const std::filesystem::path& job_directory, const Json& description,
                        const std::string& old_path);
/// Where the path is if it has moved with the job's directory.
std::string moved_along(const std::filesystem::path& job_directory, const Json& description,
                        const std::string& old_path);

/// What a command does with the job that it finds.
enum class Approach { attach, resume };

/// A job is compiled for the formats and sizes that it had when it began, whichever files have come
/// or gone since. This puts what those chose in the request, if its directory holds such a job.
void recall_formats(Request& request);

/// How many `settle` gives a job that is no earlier one.
int tiles_if_new(const Request& request);

/// Fills in the processes and tiles that the user left open. Throws a UserError if the numbers
/// cannot work.
///
/// `earlier` describes the job that is to go on, if there is one. A Refusal names each difference
/// from it that could change the answer, or that would not be applied. The workers check the
/// inputs' hashes as they read them.
void settle(Request& request, const std::optional<Json>& earlier = std::nullopt,
            Approach approach = Approach::resume);

/// Whether the command could attach to a run with these terms.
bool has_same_terms(Request request, const Json& running);

/// What a running job's coordinator has is the truth, and `terms` is its hash. If those are the
/// command's, this mends `running`, which may be what a killed command hoped to resume the job
/// with.
void correct_settings(Json& running, Request request, std::uint64_t terms);

/// A sentence on the habits that the command asks for in vain, or nothing.
std::string word_of_ignored_options(const Request& request, const Json& running);
/// The contents of job.json once the command has attached.
Json describe_attached(const Request& request, const Json& running);

}  // namespace tessel::launch

#include "cluster/launch/identity.h"

#include <fmt/format.h>

#include <set>

#include "base/files/location.h"
#include "base/hash.h"
#include "base/stored_format.h"
#include "base/version.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/reuse.h"
#include "compiler/plan/plan.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;

std::string hexadecimal(std::uint64_t hash) { return fmt::format("{:016x}", hash); }

/// However the paths of its sources were spelt.
std::uint64_t hash_of_plan(plan::Plan plan) {
  for (SourceFile& source : plan.sources) source.name.clear();
  return hash_text(plan::encode(plan));
}

void set_libraries(plan::Plan& plan, const Json& libraries) {
  for (std::size_t i = 0; i < plan.externs.size(); ++i) plan.externs[i].library = libraries.at(i);
  for (plan::Plan& body : plan.bodies) set_libraries(body, libraries);
}

std::vector<std::string> changed_parameters(const Json& before, const Json& now) {
  std::set<std::string> names;
  for (const Json* side : {&before, &now}) {
    for (const auto& entry : side->items()) names.insert(entry.key());
  }
  std::vector<std::string> changes;
  for (const std::string& name : names) {
    const std::string was = before.value(name, "not set"), is = now.value(name, "not set");
    if (was != is) {
      changes.push_back(fmt::format("the parameter `{}` was {} and is now {}", name, was, is));
    }
  }
  return changes;
}

/// JSON has the same character for all bytes that are not UTF-8, so terms with any are hashed too.
Json other_bytes(const job::Job& job) {
  std::map<std::string, std::string> texts{{"--input", job.input_directory},
                                           {"--output", job.output_directory}};
  for (const auto& [name, value] : job.parameters) texts["the parameter `" + name + "`"] = value;
  for (const auto& [name, path] : job.bindings) texts["--bind " + name] = path;
  Json hashes = Json::object();
  for (const auto& [name, text] : texts)
    if (Json::parse(to_line(text)) != text) hashes[name] = hexadecimal(hash_text(text));
  return hashes;
}

struct Term {
  const char *key, *name;
};
constexpr Term kFixedTerms[] = {{"version", "the version of Tessel"},
                                {"input", "the directory of inputs (--input)"},
                                {"output", "the directory of outputs (--output)"},
                                {"bindings", "the list of bound files (--bind)"},
                                {"tiles", "the number of tiles (--tiles)"},
                                {"checkpoints", "whether it has checkpoints"}};
constexpr Term kSettings[] = {{"processes", "the number of processes (-n)"},
                              {"threads", "the number of threads (--threads)"},
                              {"archive", "the archive (--archive)"},
                              {"pieces", "whether outputs may stay in pieces (--pieces)"},
                              {"ports", "the range of ports (--ports)"}};
constexpr Term kHabits[] = {{"machines", "the number of machines"},
                            {"hosts", "--hosts"},
                            {"ssh", "--ssh"},
                            {"interface", "--interface"},
                            {"spares", "--spares"},
                            {"scratch", "--scratch"},
                            {"pause_limit", "--pause-limit"},
                            {"save_period", "--save-period"},
                            {"archive_period", "--archive-period"}};

std::vector<std::string> changes_in(std::span<const Term> terms, const Json& before,
                                    const Json& now) {
  std::vector<std::string> found;
  for (const auto& [key, name] : terms) {
    if (const Json was = before.value(key, Json()); was != now.at(key))
      found.push_back(fmt::format("{} was {} and is now {}", name, was.dump(), now[key].dump()));
  }
  return found;
}

std::uint64_t hash_of(std::span<const Term> terms, const Json& description, std::uint64_t hash) {
  for (const Term& term : terms) hash = hash_text(description.at(term.key).dump(), hash);
  return hash;
}

std::vector<std::string> changes(const Json& before, const Json& now) {
  const auto differs = [&](const char* key) { return before.value(key, Json()) != now.at(key); };
  std::vector<std::string> found = changed_parameters(before.at("parameters"), now["parameters"]);
  if (differs("program_hash")) {
    found.push_back(fmt::format("the program {} has changed, or a file that it imports has",
                                now["program"].get<std::string>()));
  }
  std::ranges::move(changes_in(kFixedTerms, before, now), std::back_inserter(found));
  if (found.empty()) {
    const Json bytes = before.value("other_bytes", Json::object());
    for (const auto& [name, hash] : now.at("other_bytes").items())
      if (bytes.value(name, "") != hash)
        found.push_back(name + " has changed, in bytes that are not UTF-8");
  }
  if (differs("version"))
    found.push_back(fmt::format("it needs a build of commit {}, in any folder",
                                before.value("commit", "unknown")));
  if (found.empty() && differs("plan_hash")) {
    found.push_back(
        "the program is compiled with other options, such as --no-fusion or --flush-subnormals");
  }
  return found;
}

std::vector<Json::json_pointer> paths_in(const Json& description) {
  const Json::json_pointer root;
  std::vector<Json::json_pointer> paths{root / "input", root / "output"};
  for (const char* list : {"bindings", "libraries"})
    for (const auto& entry : description.at(list).items())
      paths.push_back(root / list / entry.key());
  return paths;
}

/// Makes `earlier` agree with the request wherever that has followed the job's directory.
void follow_move(Request& request, Json& earlier) {
  if (earlier.value("version", "") != version()) return;
  const Json now = describe(request), before = earlier;
  if (now["job"] == before.value("job", "")) return;
  // The old names may have been given to other things.
  const bool has_left =
      request.job_folder && !has_hidden_files(request.job_folder, before.at("output"));
  for (const Json::json_pointer& path : paths_in(before)) {
    const std::string moved = has_left ? moved_along(request.job_directory, before, before[path])
                                       : as_moved_to(request.job_directory, before, before[path]);
    if (now.contains(path) && now[path] == moved) earlier[path] = moved;
  }
  if (earlier == before) return;
  request.first_terms = fixed_terms_hash(before);
  if (is_plan_of(before, plan::decode(request.job.executable.plan)) &&
      earlier["libraries"] == now["libraries"])
    earlier["plan_hash"] = now["plan_hash"];
}

void recall_tunables(Request& request, const Json& first_values) {
  for (const std::string& name : request.tunables) {
    request.job.parameters.erase(name);
    if (first_values.contains(name)) request.job.parameters[name] = first_values[name];
  }
}

void require_same_job(const Request& request, const Json& earlier, Approach approach) {
  const std::string directory = request.job_directory;
  const Json now = describe(request);
  const bool is_local = !earlier.value("checkpoints", false) && approach != Approach::attach;
  if (const auto found = changes(earlier, now); !found.empty()) {
    throw Refusal(fmt::format(
        "refusing to resume the job in {}, because it would not be the same job:\n  - {}\n"
        "Undo that to resume it, or choose another --job directory to start afresh.",
        directory, fmt::join(found, "\n  - ")));
  }
  if (const auto found = changes_in(kSettings, earlier, now);
      approach == Approach::attach && !found.empty()) {
    throw Refusal(
        fmt::format("the job is running, and cannot change while it does:\n  - {}\n"
                    "Undo that to attach to it, or first: tessel stop {}",
                    fmt::join(found, "\n  - "), directory));
  }
  const int before = earlier.at("processes");
  if (before != request.job.processes && !request.allow_resize && !is_local) {
    throw Refusal(fmt::format(
        "refusing to resume the job in {} on {} processes, because it ran on {}. Use -n {}, or add "
        "--allow-resize, which gives the same results.",
        directory, request.job.processes, before, before));
  }
}

}  // namespace

Json describe(const Request& request) {
  const job::Job& job = request.job;
  Json sources = Json::object();
  for (std::size_t i = 0; i < request.sources.size(); ++i)
    sources[request.name_of_source(i)] = request.sources[i].name;
  plan::Plan plan = plan::decode(job.executable.plan);
  std::vector<std::string> libraries;
  for (const plan::Extern& function : plan.externs) libraries.push_back(function.library);
  std::error_code if_removed;
  // Read back, so that text which is not UTF-8 compares equal to its stored form.
  return Json::parse(
      to_line({{"format", kDirectoryFormat},
               {"program", request.program},
               {"sources", sources},
               {"command", request.command},
               {"job", request.job_directory.string()},
               {"first_terms", request.first_terms ? hexadecimal(*request.first_terms) : ""},
               {"directory", std::filesystem::current_path(if_removed).string()},
               {"fusion", request.fuses},
               {"trap_nan", request.traps_nan},
               {"flush_subnormals", request.flushes_subnormals},
               {"program_hash", hexadecimal(request.program_hash)},
               {"plan_hash", hexadecimal(hash_of_plan(std::move(plan)))},
               {"libraries", libraries},
               {"read_whole", request.read_whole},
               {"start_sparse", request.start_sparse},
               {"have_vast_side", request.have_vast_side},
               {"version", version()},
               {"commit", commit()},
               {"parameters", job.parameters},
               {"processes", job.processes},
               {"tiles", job.tiles},
               {"threads", job.threads},
               {"machines", request.machines.count},
               {"hosts", request.machines.hosts},
               {"ssh", request.machines.ssh_command},
               {"interface", request.machines.interface},
               {"spares", request.machines.spares},
               {"scratch", request.machines.scratch},
               {"pause_limit", request.pause_limit.count()},
               {"save_period", request.save_period.count()},
               {"first_save_period", job.first_period_s},
               {"archive_period", request.archive_period.count()},
               {"checkpoints", request.saves()},
               {"input", job.input_directory},
               {"output", job.output_directory},
               {"archive", request.saves() ? request.archive : ""},
               {"pieces", job.pieces},
               {"ports", request.machines.ports},
               {"other_bytes", other_bytes(job)},
               {"bindings", job.bindings}}));
}

bool is_plan_of(const Json& description, plan::Plan plan) {
  if (plan.externs.size() != description.at("libraries").size()) return false;
  set_libraries(plan, description.at("libraries"));
  return description.at("plan_hash") == hexadecimal(hash_of_plan(std::move(plan)));
}

std::uint64_t fixed_terms_hash(const Request& request) {
  return fixed_terms_hash(describe(request));
}

std::uint64_t fixed_terms_hash(const Json& description) {
  if (const std::string first = description.value("first_terms", ""); !first.empty())
    return std::strtoull(first.c_str(), nullptr, 16);
  constexpr Term kProgram[] = {{"program_hash"}, {"plan_hash"}, {"parameters"}};
  return hash_of(kFixedTerms, description, hash_of(kProgram, description, 0));
}

std::uint64_t terms_hash(const Request& request) {
  return hash_of(kSettings, describe(request), fixed_terms_hash(request));
}

files::Places places_in(const Json& description) {
  return {description.at("input"), description.at("output"), description.at("bindings")};
}

std::string moved_along(const fs::path& job_directory, const Json& description,
                        const std::string& old_path) {
  fs::path from = description.value("job", ""), to = job_directory;
  if (from == to) return old_path;
  while (from.has_filename() && from.filename() == to.filename()) {
    from = from.parent_path();
    to = to.parent_path();
  }
  const std::string start = from / "";
  if (!(old_path + "/").starts_with(start)) return old_path;
  return old_path.size() > start.size() ? to / old_path.substr(start.size()) : to;
}

std::string as_moved_to(const fs::path& job_directory, const Json& description,
                        const std::string& old_path) {
  const std::string moved = moved_along(job_directory, description, old_path);
  if (moved == old_path) return old_path;
  const std::string old_file = files::locate(old_path).path;
  std::error_code ignored;
  const bool has_moved =
      !status_if_present(old_file) || fs::equivalent(old_file, files::locate(moved).path, ignored);
  return has_moved ? moved : old_path;
}

Json as_moved_to(const fs::path& job_directory, Json description) {
  for (const Json::json_pointer& pointer : paths_in(description))
    description[pointer] = as_moved_to(job_directory, description, description[pointer]);
  return description;
}

files::Places places_after_move(Request request, Json earlier) {
  follow_move(request, earlier);
  return places_in(earlier);
}

std::uint64_t portable_terms_hash(const Request& request) {
  Json description = describe(request);
  for (const std::string& name : request.tunables) description["parameters"].erase(name);
  constexpr Term kTerms[] = {{"program_hash"}, {"parameters"},       {"version"},
                             {"tiles"},        {"pieces"},           {"fusion"},
                             {"trap_nan"},     {"flush_subnormals"}, {"read_whole"},
                             {"start_sparse"}, {"have_vast_side"}};
  return hash_of(kTerms, description, 0);
}

std::string name_of_build_hold(const Request& request) {
  // Neither a later job at the same path nor a copy may release it.
  const OwnFolder& folder = *request.job_folder;
  if (folder.read("job.id").value_or("").empty())
    folder.replace("job.id", unique_suffix(), Durability::cached);
  const std::optional<struct stat> status = status_if_present(folder.path());
  return fmt::format("{}.{}", folder.read("job.id").value_or(""), status ? status->st_ino : 0);
}

bool has_same_terms(Request request, const Json& running) {
  try {
    settle(request, running, Approach::attach);
    return true;
  } catch (const Refusal&) {
    return false;
  }
}

void correct_settings(Json& running, Request request, std::uint64_t terms) {
  request.allow_resize = true;
  settle(request, running);
  if (terms_hash(request) != terms) return;
  const Json now = describe(request);
  for (const Term& setting : kSettings) running[setting.key] = now[setting.key];
}

std::string word_of_ignored_options(const Request& request, const Json& running) {
  const Json now = describe(request);
  std::vector<std::string> kept;
  for (const auto& [key, name] : kHabits) {
    constexpr std::size_t kLongest = 200;  // There may be thousands of hosts.
    const std::string was = running.value(key, now[key]).dump();
    if (was != now[key].dump())
      kept.push_back(fmt::format("{} stays {}", name, was.size() > kLongest ? "as it was" : was));
  }
  if (kept.empty()) return "";
  return fmt::format("the job is running, so {}. To change that, stop it and run it again",
                     fmt::join(kept, ", and "));
}

Json describe_attached(const Request& request, const Json& running) {
  Json description = describe(request);
  for (const Term& habit : kHabits)
    description[habit.key] = running.value(habit.key, description[habit.key]);
  return description;
}

void recall_formats(Request& request) {
  if (request.job_directory.empty() || !Ledger::is_in(request.job_directory)) return;
  const Ledger ledger = Ledger::find(request.job_directory);
  const auto earlier = ledger.description();
  if (earlier && is_taken_for_life(ledger, *earlier) &&
      earlier->at("program_hash") == hexadecimal(request.program_hash)) {
    request.read_whole = earlier->value("read_whole", request.read_whole);
    request.start_sparse = earlier->value("start_sparse", request.start_sparse);
    request.have_vast_side = earlier->value("have_vast_side", request.have_vast_side);
  }
}

int tiles_if_new(const Request& request) {
  const job::Job& job = request.job;
  if (job.tiles > 0) return job.tiles;
  return job.processes > 0 ? job.processes
                           : std::max(request.machines.count, request.default_processes);
}

void settle(Request& request, const std::optional<Json>& earlier, Approach approach) {
  job::Job& job = request.job;
  const int machines = request.machines.count;
  if (job.processes == 0 && earlier) job.processes = earlier->at("processes");
  if (job.processes == 0) job.processes = std::max(machines, request.default_processes);
  if (job.tiles == 0) job.tiles = earlier ? earlier->at("tiles").get<int>() : job.processes;
  if (earlier && approach == Approach::attach) {
    if (request.archive.empty()) request.archive = earlier->value("archive", "");
    if (request.machines.ports.empty()) request.machines.ports = earlier->value("ports", "");
  }
  if (earlier) {
    Json before = *earlier;
    recall_tunables(request, before.at("parameters"));
    job.first_period_s = before.value("first_save_period", job.first_period_s);
    if (!before.value("first_terms", "").empty()) request.first_terms = fixed_terms_hash(before);
    if (approach != Approach::attach) follow_move(request, before);
    require_same_job(request, before, approach);
  }

  if (job.tiles < job.processes) {
    throw UserError(fmt::format(
        "{} processes cannot share {} tiles, since each needs one; {}", job.processes, job.tiles,
        earlier ? "a job keeps its tiles, so start with more --tiles if it may have to grow"
                : "raise --tiles or lower -n"));
  }
  if (job.processes < machines) {
    throw UserError(fmt::format("{} machines need at least -n {}, so that each has a process",
                                machines, machines));
  }
}

}  // namespace tessel::launch

#include "base/files/footprint.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/file_server.h"
#include "base/files/lender.h"
#include "base/files/paths.h"
#include "base/files/wildcards.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

fs::path whole_path(const std::string& path) { return fs::absolute(path.empty() ? "." : path); }

void add_with_parents(std::set<std::string>& paths, fs::path path) {
  while (paths.insert(path).second) path = path.parent_path();
}

[[noreturn]] void refuse_write(const std::string& path, const std::string& pattern) {
  throw UserError(fmt::format(
      "cannot write {} where glob(\"{}\") looks, since the next run would take it for an input. "
      "Give an --output that the pattern does not reach, or narrow the pattern. To gather the "
      "program's own files, loop over the names that it gave them. To number them, count with "
      "`exists`, whose paths start from --input",
      path, pattern));
}

}  // namespace

Footprint::Footprint(const std::string& input_directory, const std::string& output_directory,
                     Lender* submitter)
    : input_directory_(whole_path(input_directory)),
      output_directory_(whole_path(output_directory)),
      submitter_(submitter) {
  for (const fs::path& start : {input_directory_, output_directory_})
    if (submitter != nullptr && !submitter->shares(start)) unshared_.push_back(start / "");
  add_users_folder(input_directory_);
}

std::string Footprint::real_folder(const fs::path& path) const {
  const std::string inside = path / ".";
  const auto holds_it = [&](const std::string& start) { return inside.starts_with(start); };
  if (std::ranges::none_of(unshared_, holds_it)) return fs::path(entry_of(inside)).parent_path();
  if (const auto known = real_folders_.find(path); known != real_folders_.end())
    return known->second;
  // The submitter tells only which paths lead to one place. Each counts as the first of those.
  const std::string name = real_name(path);
  const std::string& first =
      first_paths_.try_emplace(submitter_->identity_of(inside), name).first->second;
  return real_folders_[path] = first;
}

std::string Footprint::real_name(const fs::path& path) const {
  if (!path.has_relative_path()) return path;
  const fs::path folder = real_folder(path.parent_path());
  if (path.filename() == "..") return folder.parent_path();
  return path.filename().empty() || path.filename() == "." ? folder : folder / path.filename();
}

std::set<std::string> Footprint::names_of_file(const fs::path& path) const {
  if (!link_if_present(path)) return {real_name(path)};
  return {real_name(path), real_name(entry_of(path))};
}

void Footprint::add_users_folder(const std::string& path) {
  add_with_parents(users_own_, real_folder(whole_path(path)));
}

Footprint::Place Footprint::place_of(const fs::path& start, const std::string& pattern) const {
  fs::path folder = pattern.starts_with('/') ? "/" : start, rest;
  for (const fs::path& step : fs::path(pattern).relative_path()) {
    if (step == ".") continue;
    if (const auto name = rest.empty() ? only_match(step) : std::nullopt)
      folder /= *name;
    else
      rest /= step;
  }
  return {fs::path(exact_pattern(real_folder(folder))) / rest, pattern};
}

bool Footprint::finds(const Place& place, const std::string& name) const {
  const auto matches = [&](const std::string& path) {
    return matches_wildcards(place.whole, path, FNM_PATHNAME | FNM_PERIOD);
  };
  if (matches(name)) return true;
  for (std::size_t end = name.rfind('/'); end > 0; end = name.rfind('/', end - 1)) {
    const std::string folder = name.substr(0, end);
    if (users_own_.contains(folder)) break;
    if (matches(folder) || matches(folder + '/')) return true;
  }
  return false;
}

const Footprint::Write* Footprint::find_write(const Place& place,
                                              const std::set<std::int64_t>& but_for) const {
  const std::string start = fixed_start(place.whole);
  for (auto write = writes_.lower_bound(start);
       write != writes_.end() && write->first.starts_with(start); ++write)
    if (!but_for.contains(write->second.number) && finds(place, write->first))
      return &write->second;
  return nullptr;
}

void Footprint::expect_unsought(const std::string& path) const {
  if (places_.empty()) return;
  for (const std::string& name : names_of_file(whole_path(path))) {
    for (std::size_t length = 1; length <= name.size(); ++length) {
      const auto near = places_.find(std::string_view(name).substr(0, length));
      if (near == places_.end()) continue;
      for (const Place& place : near->second)
        if (finds(place, name)) refuse_write(path, place.as_written);
    }
  }
}

void Footprint::add_write(const std::string& path, std::int64_t number) {
  for (const std::string& name : names_of_file(whole_path(path))) {
    writes_.try_emplace(name, Write{number, path});
    fs::path folder = fs::path(name).parent_path();
    while (folders_.try_emplace(folder, number).second) folder = folder.parent_path();
  }
}

std::int64_t Footprint::first_write(const std::string& name) const {
  if (writes_.empty() || name.empty()) return 0;
  std::set<std::int64_t> numbers;
  for (const fs::path& path : {output_directory_ / name, input_directory_ / name}) {
    if (const auto folder = folders_.find(real_folder(path)); folder != folders_.end())
      numbers.insert(folder->second);
    if (name.ends_with('/')) continue;
    for (const std::string& file : names_of_file(path))
      if (const auto write = writes_.find(file); write != writes_.end())
        numbers.insert(write->second.number);
  }
  return numbers.empty() ? 0 : *numbers.begin();
}

void Footprint::add_look(const std::string& pattern, const Names& found) {
  if (const auto last = looks_.find(pattern); last == looks_.end() || last->second != found) {
    std::set<Place> places{place_of(input_directory_, pattern)};
    std::set<std::string> matches;
    // A wildcard may have matched a link, which leads elsewhere.
    const std::string last_step = fs::path(pattern).filename();
    for (const std::string& match : found) {
      const fs::path path = input_directory_ / match;
      const fs::path own_name = real_name(path);
      if (!last_step.empty())
        places.insert({fs::path(exact_pattern(own_name.parent_path())) / last_step, pattern});
      for (const std::string& name : names_of_file(path)) {
        if (name != own_name) places.insert({exact_pattern(name), pattern});
        matches.insert(name);
      }
    }
    // Whether the disk already shows an earlier write's folder depends on when that is published.
    // So these matches vouch for a folder only from now on.
    for (const Place& place : places)
      if (const Write* write = find_write(place)) refuse_write(write->path, pattern);
    for (const Place& place : places) places_[fixed_start(place.whole)].insert(place);
    for (const std::string& match : matches) add_with_parents(users_own_, match);
    looks_[pattern] = found;
  }
  if (writes_.empty()) return;
  // Reading a match that has been written gives the program's own file, and no input.
  std::set<std::int64_t> listed;
  for (const std::string& match : found) {
    const auto write = writes_.find(real_name(output_directory_ / match));
    if (write == writes_.end()) return;
    listed.insert(write->second.number);
  }
  if (const Write* write = find_write(place_of(output_directory_, pattern), listed))
    throw UserError(fmt::format(
        "glob(\"{}\") lists only inputs, and finds none{}. To gather the program's own files, such "
        "as {}, loop over the names that it gave them",
        pattern,
        found.empty()
            ? ""
            : " that the program has not written anew (to list those, call it before the writes)",
        write->path));
}

}  // namespace tessel::files

#include "data/dense/input_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/fingerprint.h"
#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"

namespace tessel::dense {
namespace {

using Kind = job::Input::Kind;

/// What the workers see of a file. A stamp is 0 unless all see the same.
struct Stamps {
  files::Stamp common;
  std::uint64_t sum = 0;  // Of the `changed` stamps, so 0 if no worker finds the file.
};

Stamps stamps_of_all(collectives::Team& team, files::Stamp own) {
  return collectives::combine_all(team, Stamps{own, own.changed}, [](Stamps a, Stamps b) {
    const auto common = [](std::uint64_t x, std::uint64_t y) { return x == y ? x : 0; };
    return Stamps{
        {common(a.common.written, b.common.written), common(a.common.changed, b.common.changed),
         a.common.is_settled && b.common.is_settled},
        a.sum + b.sum};
  });
}

/// The hash that most machines have, and of those the first.
std::uint64_t commonest(const std::vector<std::uint64_t>& hashes) {
  std::map<std::uint64_t, int> counts;
  for (const std::uint64_t hash : hashes) counts[hash] += hash != 0;
  return std::ranges::max(hashes, {}, [&](std::uint64_t hash) { return counts[hash]; });
}

}  // namespace

void InputFiles::start(job::Inputs saved, Libraries libraries) {
  libraries_ = std::move(libraries);
  inputs_ = std::move(saved);
  if (!host_.saves()) return;
  using Known = std::pair<job::Inputs, Libraries>;
  const std::string bytes = from_rank_0(team_, [&] {
    return encoding::encode(Known{host_.known_inputs(), libraries_});
  });
  auto [known, first_libraries] = encoding::decode<Known>(bytes).value();
  inputs_.merge(known);
  for (const auto& [name, input] : job::Inputs(inputs_)) check(input);
  for (const auto& [name, path] : first_libraries) check({Kind::library, path});
}

files::Location InputFiles::open(const files::Location& location) {
  if (!host_.saves() && team_.endpoint().placement().machines() == 1) return location;
  job::Input input{Kind::file, location.path};
  files::Location original = location;
  original.path = path_here(input);
  if (is_linked(original))
    input = {Kind::linked_dataset, input.path, location.dataset, location.name};
  check(input);
  return original;
}

std::string InputFiles::path_here(const job::Input& input) const {
  if (input.kind == Kind::library) {
    const auto found = libraries_.find(input.name());
    return found == libraries_.end() ? "" : found->second;
  }
  const std::string original = host_.saves() ? originals_.follow(input.path).file : "";
  return original.empty() ? input.path : original;
}

bool InputFiles::is_linked(const files::Location& location) {
  return files::format_of(location) == files::Format::hdf5 &&
         from_rank_0(team_, [&] {
           const auto [entry, is_new] =
               linked_.try_emplace(to_string(location) + ":" + location.name);
           if (is_new) entry->second = !files::linked_files(location).empty();
           return entry->second ? "linked" : "";
         }) != "";
}

void InputFiles::check(const job::Input& input) {
  const std::string name = input.name(), path = path_here(input);
  const files::Stamp own = files::stamp_of(path);
  const Stamps stamps = stamps_of_all(team_, own);
  // Whoever needs a file that is gone will say so.
  if (stamps.sum == 0 || std::exchange(checked_[name], stamps.sum) == stamps.sum) return;
  const bool are_copies = stamps.common.written == 0;
  const bool stamp_tells = stamps.common.is_settled && input.kind != Kind::linked_dataset;
  const std::uint64_t stamp = stamp_tells ? stamps.common.changed : 0;
  const auto before = inputs_.find(name);
  const bool is_known = before != inputs_.end();
  if (is_known ? stamp != 0 && stamp == before->second.stamp : !host_.saves() && !are_copies)
    return;

  std::uint64_t hash =
      are_copies ? hash_each_copy(input, path, own.changed != 0) : hash_as_one(input, path);
  if (is_known && hash != before->second.hash) {
    if (!are_copies && stamps.common.changed == 0)
      hash_each_copy(input, path, true);  // Tells where.
    refuse(input, "");
  }
  if (!host_.saves()) return;
  job::Input& noted = inputs_[name] = input;
  noted.hash = hash;
  noted.stamp = stamp;
  if (!is_known && team_.rank() == 0) host_.read_input(noted);
}

std::uint64_t InputFiles::hash_as_one(const job::Input& input, const std::string& path) {
  std::uint64_t share = 0;
  together(team_, [&] { share = files::hash_share(input, path, {team_.rank(), team_.size()}); });
  return collectives::combine_all(team_, share, std::plus());
}

/// Throws unless all the copies are alike. A machine without one counts only at the first reading.
std::uint64_t InputFiles::hash_each_copy(const job::Input& input, const std::string& path,
                                         bool is_here) {
  const transport::Placement& placement = team_.endpoint().placement();
  const files::Share share{team_.endpoint().seat(), team_.endpoint().seats()};
  std::vector<std::uint64_t> hashes(placement.machines());
  together(team_, [&] {
    if (is_here) hashes[team_.endpoint().machine()] = files::hash_share(input, path, share);
  });
  collectives::combine_each(team_, std::span(hashes), std::plus());

  const auto before = inputs_.find(input.name());
  const bool is_known = before != inputs_.end();
  const std::uint64_t expected = is_known ? before->second.hash : commonest(hashes);
  const auto differs = [&](std::uint64_t hash) { return hash != expected && (hash || !is_known); };
  const auto count = std::ranges::count_if(hashes, differs);
  if (count == 0 || (is_known && count == std::ssize(hashes))) return commonest(hashes);

  const int first = std::ranges::find_if(hashes, differs) - hashes.begin();
  const std::string own_name = host_.machine();
  const Bytes name = collectives::broadcast(team_, placement.first_rank_on(first),
                                            std::as_bytes(std::span(own_name)));
  const std::string where = fmt::format(
      " on {}{}", std::string_view(reinterpret_cast<const char*>(name.data()), name.size()),
      count > 1 ? fmt::format(" and {} more", count - 1) : "");
  if (is_known) refuse(input, where);
  throw UserError(
      fmt::format("{} {}{}. Every machine needs the same file at that path: copy it again, or use "
                  "a shared directory",
                  input.description(),
                  hashes[first] ? "differs from the other machines' copies" : "is missing", where));
}

void InputFiles::refuse(const job::Input& input, const std::string& where) {
  const std::string message = job::refusal_of(input, where);
  if (team_.rank() == 0) host_.refuse(message);
  throw UserError(message);
}

}  // namespace tessel::dense

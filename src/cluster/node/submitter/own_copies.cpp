#include "cluster/node/submitter/own_copies.h"

#include <unistd.h>

#include <algorithm>

#include "base/encoding.h"
#include "cluster/node/submitter/in_shares.h"

namespace tessel::node {
namespace {

bool is_linked(const job::Input& input) { return input.kind == job::Input::Kind::linked_dataset; }

std::vector<std::string> files_of(const job::Input& input) {
  std::vector<std::string> paths;
  if (is_linked(input)) paths = files::linked_files({input.path, input.chosen});
  paths.push_back(input.path);
  return paths;
}

/// A file that the user may not read here is no copy.
files::Stamp stamp_here(const std::string& path) {
  if (access(path.c_str(), R_OK) < 0 && errno == EACCES) return {};
  return files::stamp_of(path);
}

std::vector<files::Stamp> stamps_of(const std::vector<std::string>& paths) {
  std::vector<files::Stamp> stamps;
  std::ranges::transform(paths, std::back_inserter(stamps), stamp_here);
  return stamps;
}

/// As when the machines have `m.npy`, and the submitter now has `m.h5`.
bool has_in_other_format(const job::Input& input) {
  return !input.called.empty() &&
         std::ranges::any_of(files::files_named(input.called, directory_of(input.path)),
                             [&](const std::string& path) {
                               return path != input.path && stamp_here(path).value != 0;
                             });
}

}  // namespace

Heading question_about_copy(Heading::Verb verb, const job::Input& input,
                            files::Acquaintance acquaintance) {
  const std::vector<std::string> paths = files_of(input);
  return {.verb = verb,
          .location = {input.path},
          .input = input,
          .acquaintance = acquaintance,
          .names = paths,
          .stamps = stamps_of(paths)};
}

std::uint64_t hash_here(const job::Input& input, const std::string& path,
                        files::Acquaintance acquaintance) {
  files::watch_mappings(path);
  const auto hash = [&](files::Share share) {
    return files::hash_share(input, path, acquaintance, share);
  };
  return in_shares(files::stamp_of(path).bytes, hash, std::bind_front(files::join_shares, input));
}

bool has_other_copy(const Heading& question) {
  const job::Input& input = question.input;
  if (has_in_other_format(input)) return true;
  if (stamp_here(input.path).value == 0) return false;
  return !std::ranges::equal(stamps_of(files_of(input)), question.stamps, files::is_one_file);
}

std::optional<bool> OwnCopies::is_alike(const Heading& question) {
  const job::Input& input = question.input;
  if (stamp_here(input.path).value == 0) return !has_in_other_format(input);
  const std::vector<std::string> paths = files_of(input);
  const std::string key = encoding::encode(std::pair(input, stamps_of(paths)));
  if (const std::scoped_lock lock(mutex_); alike_.contains(key)) return true;
  try {
    if (hash_here(input, input.path, question.acquaintance) != input.hash) return false;
  } catch (const UserError&) {
    if (is_linked(input)) return std::nullopt;
    return false;
  }
  const std::scoped_lock lock(mutex_);
  alike_.insert(key);
  return true;
}

}  // namespace tessel::node

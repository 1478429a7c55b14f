#include "cluster/node/submitter/listings.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>

#include "base/encoding.h"
#include "base/files/listing.h"
#include "base/hash.h"
#include "cluster/node/input_list.h"
#include "cluster/node/submitter/lending.h"

namespace tessel::node {
namespace {

/// The submitter does not name the files that it would not lend.
struct Matches {
  files::Names named;
  std::vector<std::uint64_t> hashes_of_others;
  TESSEL_FIELDS(named, hashes_of_others)
};

}  // namespace

Answer answer_with_matches(const job::Job& job, const std::string& pattern) {
  Matches matches;
  for (const std::string& name : files::find_matches(job.input_directory, pattern)) {
    const auto path = std::filesystem::path(job.input_directory) / name;
    // A folder is named if a file in it could be lent.
    std::error_code ignored;
    if (is_lent(job, std::filesystem::is_directory(path, ignored) ? path / "any.npy" : path))
      matches.named.push_back(name);
    else
      matches.hashes_of_others.push_back(hash_text(name));
  }
  return {.text = encoding::encode(matches)};
}

Answer answer_with_listings(const JobFolder& folder) {
  job::Inputs known = InputList(folder, SharedList::Writer::keeper).read();
  std::erase_if(known,
                [](const auto& one) { return one.second.kind != job::Input::Kind::listing; });
  return {.text = encoding::encode(known)};
}

void add_listing(const JobFolder& folder, const job::Input& listing) {
  if (listing.kind != job::Input::Kind::listing) throw WorldError("the heading is malformed");
  // If the disk is full, the keeper adds it later.
  InputList(folder, SharedList::Writer::worker).add(listing);
}

job::Inputs Borrower::known_listings() {
  shares_job_directory_ = about_folders_.line.shares_job_directory();
  if (shares_job_directory_) return {};
  const Answer answer = about_folders_.line.keep_trying(
      {.verb = Heading::Verb::known_listings, .location = {job_.input_directory}});
  auto known = encoding::decode<job::Inputs>(answer.text);
  if (!known) throw WorldError("the submitter's answer is malformed");
  return std::move(*known);
}

void Borrower::note_listing(const job::Input& listing) {
  if (shares_job_directory_) return;
  const Heading news{
      .verb = Heading::Verb::note_listing, .location = {listing.path}, .input = listing};
  if (!about_folders_.ask(news)) about_folders_.line.keep_trying(news);
}

files::Names Borrower::find_matches(const std::string& pattern, const files::Names& here) {
  const bool is_inside = !pattern.starts_with('/') && pattern.find("..") == std::string::npos;
  if (is_inside && shares(job_.input_directory)) return {};
  const Heading heading{.verb = Heading::Verb::find_matches,
                        .location = {std::filesystem::path(job_.input_directory) / pattern},
                        .names = {pattern}};
  auto matches = encoding::decode<Matches>(about_folders_.line.keep_trying(heading).text);
  if (!matches) throw WorldError("the submitter's answer is malformed");
  std::set<std::uint64_t> lacking(matches->hashes_of_others.begin(),
                                  matches->hashes_of_others.end());
  for (const std::string& name : here) lacking.erase(hash_text(name));
  if (!lacking.empty())
    throw UserError(fmt::format(
        "the machines lack {} of the submitter's matches for {}. It lends only files with a known "
        "ending in or below --input. Narrow the pattern, or copy the files to every machine",
        lacking.size(), pattern));
  return std::move(matches->named);
}

}  // namespace tessel::node

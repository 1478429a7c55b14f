#include "cluster/launch/receipts.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <sstream>

#include "base/files/audience.h"
#include "base/files/fences.h"
#include "base/files/originals.h"
#include "cluster/checkpoint/medium.h"
#include "cluster/launch/reception.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;

std::string receipt_in(const std::string& directory, const std::string& job) {
  return files::hidden_prefix(job, directory) + "receipt";
}

/// With the output directory if it is above one, since the user may move a whole folder.
std::set<std::string> places_of(const Request& request) {
  const auto real = [](const std::string& place) {
    return *files::directories_of({fs::path(place) / ".tessel"}).begin();
  };
  const std::string top = real(request.job.output_directory);
  std::set<std::string> places;
  for (const std::string& place : request.output_places)
    if (places.insert(real(place)).first->starts_with(top + "/")) places.insert(top);
  return places;
}

std::vector<Iterations> read_receipt(const std::string& path) {
  std::istringstream list(files::read_unless_copied(path).value_or(""));
  std::vector<Iterations> runs;
  for (Iterations run; list >> run.begin >> run.end;) runs.push_back(run);
  return runs;
}

}  // namespace

Receipts::Receipts(const Request& request) : folder_(request.job_folder) {
  if (!request.saves()) return;
  try {
    job_ = node::JobDirectory(folder_).job_name();
    for (const std::string& place : places_of(request))
      if (checkpoint::medium_of(place) != checkpoint::Medium::file_server)
        receipts_.try_emplace(place);
  } catch (const std::runtime_error&) {
    // The keeper says what is wrong with the job's directory.
  }
}

/// The nearest directory that is still there decides. A receipt says nothing of what is inside
/// another, which may have been put back alone, or be the place of a disk that is not mounted.
bool Receipts::covers(const std::string& path, std::int64_t iteration) const try {
  fs::path place = directory_of(files::entry_of(path));
  while (!status_if_present(place, LastLink::kept) && place.has_relative_path())
    place = place.parent_path();
  return std::ranges::any_of(read_receipt(receipt_in(place, job_)),
                             [&](Iterations run) { return run.has(iteration); });
} catch (const WorldError&) {
  return false;
}

bool Receipts::lag_behind(std::int64_t saved) const {
  return std::ranges::any_of(receipts_ | std::views::keys, [&](const std::string& place) {
    std::error_code ignored;
    const bool is_gone = fs::status(place, ignored).type() == fs::file_type::not_found;
    return !is_gone && !covers(receipt_in(place, job_), saved - 1);
  });
}

void Receipts::write(Iterations seen) {
  if (seen.end <= std::max(seen.begin, written_end_)) return;
  written_end_ = seen.end;
  for (auto& [place, receipt] : receipts_) {
    try {
      if (!receipt.file) {
        const std::string path = receipt_in(place, job_);
        files::expect_no_bait(path);
        node::OutputPlaces(folder_).add(place);
        receipt.earlier = read_receipt(path);
        unlink(path.c_str());
        receipt.file = files::open_output(path, O_WRONLY | O_CREAT | O_EXCL, 0600);
      }
      if (!receipt.file) continue;
      std::string list = files::identity_of(receipt.file);
      for (const auto [begin, end] : receipt.earlier) list += fmt::format("{} {}\n", begin, end);
      list += fmt::format("{:19} {:19}\n", seen.begin, seen.end);  // It never gets shorter.
      receipt.file.write_at(0, std::as_bytes(std::span(list)));
    } catch (const std::runtime_error&) {
      // The outputs there are then checked.
    }
  }
}

void Receipts::end(bool may_go_on) try {
  written_end_ = std::numeric_limits<std::int64_t>::max();
  if (receipts_.empty() || (may_go_on && latest_writer(folder_, job_) != job::Tenure{})) return;
  const auto places = receipts_ | std::views::keys;
  remove(folder_, job_, {places.begin(), places.end()});
} catch (const std::runtime_error&) {
  // The job's end must still be recorded.
}

void Receipts::remove(const node::JobFolder& folder, const std::string& job,
                      std::set<std::string> places) {
  places.merge(node::OutputPlaces(folder).all({}));
  for (const std::string& place : places)
    if (unlink(receipt_in(place, job).c_str()) == 0) files::sync_removals(place);
}

}  // namespace tessel::launch

#include "cluster/node/job_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <sstream>
#include <thread>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"

namespace tessel::node {
namespace {

constexpr char kAddresses[] = "addresses";

/// For what is only a hint. The directory may be a copy that nobody else reads, or on a disk that
/// is full or failing.
void if_possible(auto deed) {
  try {
    deed();
  } catch (const WorldError&) {
  } catch (const Untrusted&) {
  }
}

net::Credentials credentials_of(const OwnFolder& folder) {
  if (const auto keys = folder.find_folder("keys")) return net::credentials_in(*keys);
  throw UserError(
      fmt::format("cannot read {}: is that one of your jobs' directories?", folder.path("keys")));
}

}  // namespace

JobDirectory::JobDirectory(JobFolder folder)
    : folder_(std::move(folder)),
      credentials_(credentials_of(*folder_)),
      job_name_(fmt::format("{:016x}", hash_text(credentials_.authority))),
      end_mark_(folder_->read("ended").value_or("")) {}

bool JobDirectory::is_lost() const {
  bool is_lost = false;
  if_possible([&] {
    const auto file = open_own_file(folder_->path("keys/") + net::kCertificateFile, O_RDONLY);
    is_lost = !file || file->read_to_end() != credentials_.authority;
  });
  return is_lost;
}

void JobDirectory::publish(const std::string& name, const std::string& address) const {
  if_possible([&] { folder_->make_folder(kAddresses).replace(name, address, Durability::cached); });
}

void JobDirectory::withdraw(const std::string& name, const std::string& address) const {
  if_possible([&] {
    const auto all = folder_->find_folder(kAddresses);
    if (all && all->read(name) == address) all->remove(name);
  });
}

std::vector<std::string> JobDirectory::addresses(std::size_t limit) const {
  std::vector<std::string> addresses;
  if_possible([&] {
    const auto all = folder_->find_folder(kAddresses);
    if (!all) return;
    std::vector<std::string> names;
    // Every node looks, so none may read the whole of a large directory.
    constexpr std::size_t kSeenForEachChosen = 32;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(all->path(), error), end;
         !error && entry != end && names.size() / kSeenForEachChosen <= limit;
         entry.increment(error))
      names.push_back(entry->path().filename());
    std::erase(names, kClientName);
    std::ranges::shuffle(names, std::mt19937(std::random_device()()));
    names.resize(std::min(names.size(), limit));
    names.insert(names.begin(), kClientName);
    for (const std::string& name : names)
      if_possible([&] { addresses.push_back(all->read(name).value_or("")); });
  });
  std::erase(addresses, "");
  return addresses;
}

protocol::Witness JobDirectory::witnessed() const {
  protocol::Witness saved;
  std::istringstream(folder_->read("witness").value_or("")) >> saved.iteration >> saved.epoch;
  return saved;
}

void JobDirectory::witness(const protocol::Witness& saved, Durability durability) {
  try {
    if (!witness_) witness_ = folder_->open("witness", O_WRONLY | O_CREAT);
    std::string text = fmt::format("{:19} {:10}\n", saved.iteration, saved.epoch);
    witness_.write_at(0, std::as_bytes(std::span(text)));
    if (durability == Durability::cached) return;
    witness_.sync();
    folder_->sync();
  } catch (const WorldError&) {
    // Too low a witness only checks less.
  }
}

protocol::Vote JobDirectory::vote() const {
  return encoding::decode<protocol::Vote>(folder_->read("vote").value_or(""))
      .value_or(protocol::Vote{});
}

void JobDirectory::keep_vote(const protocol::Vote& vote) const {
  if_possible([&] { folder_->replace("vote", encoding::encode(vote)); });
}

bool JobDirectory::has_ended(const std::string& earlier) const {
  std::string mark;
  if_possible([&] { mark = folder_->read("ended").value_or(""); });
  return (!mark.empty() && mark != earlier) || is_lost();
}

void JobDirectory::beat() const {
  if_possible([&] { folder_->open("pulse", O_WRONLY | O_CREAT).write(unique_suffix()); });
}

void JobDirectory::stop_beating() const {
  if_possible([&] { folder_->remove("pulse"); });
}

bool JobDirectory::has_pulse() const {
  using namespace std::chrono_literals;
  const auto look = [&] {
    std::optional<std::string> beat = "";
    if_possible([&] { beat = folder_->read("pulse"); });
    return beat;
  };
  // One beat may be the last of an epoch that has just ended.
  std::optional<std::string> last = look();
  for (int beats = 0, quiet = 0; last && quiet < 25; ++quiet) {
    std::this_thread::sleep_for(100ms);
    const std::optional<std::string> now = look();
    if (std::exchange(last, now) == now || !now) continue;
    if (++beats == 2) return true;
    quiet = 0;
  }
  return false;
}

void JobDirectory::mark_end() const {
  if (is_lost()) return;  // It would end the job that has the directory now.
  if_possible([&] { folder_->replace("ended", unique_suffix(), Durability::cached); });
}

}  // namespace tessel::node

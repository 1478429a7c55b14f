#include "cluster/node/job_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>
#include <thread>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"
#include "base/hmac.h"
#include "cluster/node/fact_folder.h"

namespace tessel::node {
namespace {

constexpr char kAddresses[] = "addresses";
constexpr char kUshers[] = "ushers";  // Among the addresses: how many places there are.
constexpr std::string_view kUsher = "usher.";

/// For what is only a hint. The directory may be a copy that nobody else reads, or on a disk that
/// is full or failing.
void if_possible(auto deed) {
  try {
    deed();
  } catch (const WorldError&) {
  } catch (const Untrusted&) {
  }
}

OwnFolder keys_of(const OwnFolder& folder) {
  if (auto keys = folder.find_folder("keys")) return std::move(*keys);
  throw UserError(
      fmt::format("cannot read {}: is that one of your jobs' directories?", folder.path("keys")));
}

std::map<std::string, std::string> keys_if_borrowed(const OwnFolder& keys) {
  std::map<std::string, std::string> files;
  if (keys.has("borrowed"))
    for (const std::string& name : keys.names()) files[name] = keys.read(name).value_or("");
  return files;
}

void put_back(const std::string& path, const std::map<std::string, std::string>& files) {
  const OwnFolder keys = OwnFolder::make(path).make_folder("keys");
  for (const auto& [name, text] : files)
    if (!keys.has(name)) keys.replace(name, text, Durability::cached);
}

/// The text of the last of these facts that was not among the `earlier`.
template <class Text>
std::optional<Text> new_text(const life::Book& book, std::vector<life::Fact> life::JobState::*facts,
                             const life::JobState& earlier) {
  std::optional<Text> text;
  if_possible([&] {
    const life::JobState now = book.state();
    for (const life::Fact& fact : now.*facts | std::views::reverse) {
      if (!text && !std::ranges::count(earlier.*facts, fact.name, &life::Fact::name))
        text = encoding::decode<Text>(book.text_of(fact).value_or(""));
    }
  });
  return text;
}

int restarts_in(const OwnFolder& keys) {
  return std::atoi(keys.read("restarts").value_or("").c_str());
}

std::string name_of(const std::string& text) { return fmt::format("{:016x}", hash_text(text)); }

}  // namespace

JobDirectory::JobDirectory(JobFolder folder, int least_restarts)
    : JobDirectory(folder, keys_of(*folder), least_restarts) {}

JobDirectory::JobDirectory(JobFolder folder, const OwnFolder& keys, int least_restarts)
    : folder_(std::move(folder)),
      credentials_(net::credentials_in(keys)),
      borrowed_keys_(keys_if_borrowed(keys)),
      restarts_(std::max(restarts_in(keys), least_restarts)),
      keys_name_(name_of(credentials_.certificate)),
      job_name_(name_after(restarts_)),
      book_(book_in(folder_, std::stoull(job_name_, nullptr, 16))),
      found_(book_.state()) {}

std::string JobDirectory::name_after(int restarts) const {
  return restarts > 0 ? name_of(keys_name_ + std::to_string(restarts)) : keys_name_;
}

std::string JobDirectory::job_secret() const {
  return hmac_text(credentials_.key, "files of " + job_name_);
}

bool JobDirectory::is_lost() const {
  bool is_lost = false;
  if_possible([&] {
    if (!borrowed_keys_.empty()) return put_back(folder_->path(), borrowed_keys_);
    // The mount may have come back since the first look.
    const auto is_missing = [&] {
      const auto file = open_own_file(folder_->path("keys/") + net::kCertificateFile, O_RDONLY);
      return !file || file->read_to_end() != credentials_.certificate;
    };
    is_lost = is_missing() && !is_unmounted(*folder_) && is_missing();
  });
  return is_lost || restarts_now() > restarts_;
}

int JobDirectory::restarts_now() const {
  int count = restarts_;
  if_possible([&] {
    const auto keys = folder_->find_folder("keys");
    count = keys ? restarts_in(*keys) : 0;
  });
  return count;
}

void JobDirectory::set_restarts(int count) const {
  folder_->make_folder("keys").replace("restarts", std::to_string(count));
}

void JobDirectory::publish(const std::string& name, const std::string& address,
                           Durability durability) const {
  if_possible([&] { folder_->make_folder(kAddresses).replace(name, address, durability); });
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
    std::erase(names, kCoordinatorName);
    std::erase(names, kUshers);
    std::ranges::shuffle(names, std::mt19937(std::random_device()()));
    // A power cut leaves some empty, and those do not count.
    const auto add = [&](const std::string& name) {
      std::string address;
      if_possible([&] { address = all->read(name).value_or(""); });
      if (!address.empty()) addresses.push_back(std::move(address));
    };
    add(kClientName);
    const std::size_t clients = addresses.size();
    for (const std::string& name : names)
      if (addresses.size() - clients < limit) add(name);
  });
  return addresses;
}

std::vector<std::string> JobDirectory::leading_addresses() const {
  std::vector<std::string> addresses;
  std::optional<OwnFolder> all;
  if_possible([&] { all = folder_->find_folder(kAddresses); });
  for (const char* name : {kClientName, kCoordinatorName}) {
    if_possible([&] {
      if (const auto address = all ? all->read(name) : std::nullopt; address && !address->empty())
        addresses.push_back(*address);
    });
  }
  return addresses;
}

bool JobDirectory::has_more_addresses_than(std::size_t count) const {
  std::error_code error;
  std::size_t seen = 0;
  for (std::filesystem::directory_iterator entry(folder_->path(kAddresses), error), end;
       !error && entry != end && seen <= count; entry.increment(error))
    ++seen;
  return seen > count;
}

void JobDirectory::expect_nodes(int count) const {
  if_possible([&] {
    const OwnFolder all = folder_->make_folder(kAddresses);
    if (count <= kLargeJob && !all.has(kUshers)) return;
    for (const std::string& name : all.names())
      if (name.starts_with(kUsher) || name == kUshers) all.remove(name);
    // The coordinator and each usher then have about equally many callers.
    if (count > kLargeJob)
      all.replace(kUshers, std::to_string(int(std::sqrt(count))), Durability::cached);
  });
}

std::string JobDirectory::place_of_usher(const std::string& address) const {
  int places = 0;
  if_possible([&] {
    if (const auto file = open_own_file(folder_->path(kAddresses) + "/" + kUshers, O_RDONLY))
      places = std::atoi(file->read_to_end().c_str());
  });
  return places > 0 ? fmt::format("{}{}", kUsher, hash_text(address) % places) : "";
}

std::string JobDirectory::usher_in(const std::string& place, const std::string& own_address) const {
  constexpr int kMostLooks = 10;  // Another may have made the file, and not yet written it.
  const std::string path = folder_->path(kAddresses) + "/" + place;
  std::string address;
  for (int looks = 0; address.empty() && looks < kMostLooks; ++looks) {
    std::this_thread::sleep_for(looks * std::chrono::milliseconds(5));
    if_possible([&] {
      if (const auto file = open_own_file(path, O_RDONLY)) {
        address = file->read_to_end();
      } else if (const auto all = folder_->find_folder(kAddresses)) {
        all->open(place, O_WRONLY | O_CREAT | O_EXCL).write(own_address);
        address = own_address;
      }
    });
  }
  return address;
}

bool JobDirectory::has_ended(std::int64_t closings) const {
  bool is_closed = false;
  if_possible([&] { is_closed = book_.state().closings > closings; });
  return is_closed || is_lost();
}

void JobDirectory::leave(const protocol::Unheard& news) const {
  if (is_lost()) return;
  if_possible([&] {
    if (folder_->has("job.json")) book_.note_save(news);
  });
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
  if_possible([&] { book_.close(); });
}

void JobDirectory::leave(const protocol::LastWord& word) const {
  if (is_lost()) return;
  if_possible([&] {
    book_.add(book_.state().run, life::Unanswered{book_.job(), std::random_device()()},
              Durability::synced, encoding::encode(word));
  });
}

void JobDirectory::leave_dismissal(protocol::Outcome outcome) const {
  if (is_lost()) return;
  outcome.summary = {};
  if_possible([&] { book_.dismiss(outcome, std::random_device()(), encoding::encode(outcome)); });
}

std::optional<protocol::LastWord> JobDirectory::new_last_word() const {
  return new_text<protocol::LastWord>(book_, &life::JobState::last_words, found_);
}

std::optional<protocol::Outcome> JobDirectory::new_dismissal() const {
  return new_text<protocol::Outcome>(book_, &life::JobState::dismissals, found_);
}

}  // namespace tessel::node

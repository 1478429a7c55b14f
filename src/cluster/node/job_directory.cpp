#include "cluster/node/job_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <random>
#include <thread>
#include <tuple>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"
#include "base/hmac.h"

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

/// What a coordinator leaves in the directory, which a later job may be given.
template <class Contents>
struct Note {
  std::string job_name, nonce;
  Contents contents;
  TESSEL_FIELDS(job_name, nonce, contents)
};

template <class Contents>
std::string encode_note(const std::string& job_name, Contents contents) {
  return encoding::encode(Note<Contents>{job_name, unique_suffix(), std::move(contents)});
}

template <class Contents>
std::optional<Contents> decode_note(const std::string& job_name, std::string_view bytes) {
  auto note = encoding::decode<Note<Contents>>(bytes);
  if (!note || note->job_name != job_name) return std::nullopt;
  return std::move(note->contents);
}

struct CheckedNews {
  protocol::Unheard news;
  std::uint64_t checksum = 0;
  TESSEL_FIELDS(news, checksum)
};

std::uint64_t checksum_of(const protocol::Unheard& news) {
  return hash_text(encoding::encode(news));
}

std::optional<protocol::Witness> parse_save(const std::string& name, const std::string& job) {
  protocol::Witness saved;
  if (!name.starts_with(job) ||
      std::sscanf(&name[job.size()], "-%u-%" SCNd64, &saved.generation, &saved.iteration) != 2)
    return std::nullopt;
  return saved;
}

int restarts_in(const OwnFolder& folder) {
  const auto keys = folder.find_folder("keys");
  return keys ? std::atoi(keys->read("restarts").value_or("").c_str()) : 0;
}

std::string name_of(const std::string& text) { return fmt::format("{:016x}", hash_text(text)); }

}  // namespace

JobDirectory::JobDirectory(JobFolder folder, int least_restarts)
    : folder_(std::move(folder)),
      credentials_(credentials_of(*folder_)),
      restarts_(std::max(restarts_in(*folder_), least_restarts)),
      keys_name_(name_of(credentials_.authority)),
      job_name_(restarts_ ? name_of(keys_name_ + std::to_string(restarts_)) : keys_name_),
      end_mark_(folder_->read("ended").value_or("")),
      dismissal_(folder_->read("dismissal").value_or("")),
      last_word_hash_(hash_text(folder_->read("last_word").value_or(""))) {}

std::string JobDirectory::job_secret() const {
  return hmac_text(credentials_.key, "files of " + job_name_);
}

bool JobDirectory::is_lost() const {
  bool is_lost = false;
  if_possible([&] {
    const auto file = open_own_file(folder_->path("keys/") + net::kCertificateFile, O_RDONLY);
    is_lost = !file || file->read_to_end() != credentials_.authority;
  });
  return is_lost || restarts_now() > restarts_;
}

int JobDirectory::restarts_now() const {
  int count = restarts_;
  if_possible([&] { count = restarts_in(*folder_); });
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
  for (const char* name : {kClientName, kCoordinatorName}) {
    if_possible([&] {
      const auto all = folder_->find_folder(kAddresses);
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

bool JobDirectory::has_ended(const std::string& earlier) const {
  std::string mark;
  if_possible([&] { mark = folder_->read("ended").value_or(""); });
  return (!mark.empty() && mark != earlier) || is_lost();
}

void JobDirectory::invite_notes() const {
  if_possible([&] { folder_->open("unheard", O_WRONLY | O_CREAT); });
}

void JobDirectory::leave(const protocol::Unheard& news) const {
  if (is_lost()) return;
  if_possible([&] {
    if (folder_->has("unheard")) note_save(news.saved);
  });
  if_possible([&] {
    protocol::Unheard all = unheard();
    all.include(news);
    const std::string note = encode_note(job_name_, CheckedNews{all, checksum_of(all)});
    const FileDescriptor file = folder_->open("unheard", O_WRONLY);
    const bool is_new = file.size() == 0;
    file.write(note);
    file.resize(note.size());
    file.sync();
    if (is_new) folder_->sync();
  });
}

protocol::Unheard JobDirectory::unheard() const {
  const auto note = decode_note<CheckedNews>(job_name_, folder_->read("unheard").value_or(""));
  protocol::Unheard news;
  if (note && note->checksum == checksum_of(note->news)) news = note->news;
  if (const auto saves = folder_->find_folder(kNotedSaves)) {
    for (const std::string& name : saves->names())
      if (const auto saved = parse_save(name, job_name_)) news.include({*saved});
  }
  return news;
}

void JobDirectory::note_save(const protocol::Witness& saved) const {
  const OwnFolder saves = folder_->make_folder(kNotedSaves);
  const std::string own = fmt::format("{}-{}-{}", job_name_, saved.generation, saved.iteration);
  saves.open(own, O_WRONLY | O_CREAT).sync();
  saves.sync();
  folder_->sync();
  for (const std::string& name : saves.names()) {
    const protocol::Witness other = parse_save(name, job_name_).value_or(saved);
    if (std::tie(other.generation, other.iteration) < std::tie(saved.generation, saved.iteration))
      saves.remove(name);
  }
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

void JobDirectory::leave(const protocol::LastWord& word) const {
  if (is_lost()) return;
  if_possible([&] { folder_->replace("last_word", encode_note(job_name_, word)); });
}

void JobDirectory::leave_dismissal(protocol::Outcome outcome) const {
  if (is_lost()) return;
  outcome.summary = {};
  // What no client has recorded, the next one learns from here.
  const Durability durability = outcome.heard ? Durability::cached : Durability::synced;
  if_possible([&] { folder_->replace("dismissal", encode_note(job_name_, outcome), durability); });
}

std::optional<protocol::LastWord> JobDirectory::new_last_word() const {
  std::string bytes;
  if_possible([&] { bytes = folder_->read("last_word").value_or(""); });
  if (hash_text(bytes) == last_word_hash_) return std::nullopt;
  return decode_note<protocol::LastWord>(job_name_, bytes);
}

std::optional<protocol::Outcome> JobDirectory::new_dismissal() const {
  std::string bytes;
  if_possible([&] { bytes = folder_->read("dismissal").value_or(""); });
  if (bytes == dismissal_) return std::nullopt;
  return decode_note<protocol::Outcome>(job_name_, bytes);
}

std::optional<protocol::Outcome> JobDirectory::earlier_dismissal() const {
  return decode_note<protocol::Outcome>(job_name_, dismissal_);
}

}  // namespace tessel::node

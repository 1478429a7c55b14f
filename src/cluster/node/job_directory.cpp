#include "cluster/node/job_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"

namespace tessel::node {
namespace {

void try_to_write(const std::filesystem::path& path, const std::string& contents,
                  Durability durability = Durability::cached) {
  try {
    write_file_atomically(path, contents, durability);
  } catch (const WorldError&) {
    // The directory may be a copy that nobody else reads, or on a disk that is full.
  }
}

std::string name_of(const net::Credentials& credentials) {
  return fmt::format("{:016x}", hash_text(read_file(credentials.authority)));
}

}  // namespace

net::Security security_of(const std::filesystem::path& keys, const std::string& job_name) {
  const net::Credentials credentials = net::credentials_in(keys);
  net::Security security(credentials);
  // All old keys are removed before a new one is made, so no new one can have been read.
  if (name_of(credentials) != job_name) throw KeysReplaced();
  return security;
}

JobDirectory::JobDirectory(std::filesystem::path path)
    : path_(std::filesystem::absolute(path)),
      job_name_(name_of(net::credentials_in(keys()))),
      end_mark_(read_or_nothing(path_ / "ended")) {}

void JobDirectory::publish(const std::string& name, const std::string& address) const {
  std::error_code ignored;
  std::filesystem::create_directory(path_ / "addresses", ignored);
  try_to_write(path_ / "addresses" / name, address);
}

void JobDirectory::withdraw(const std::string& name, const std::string& address) const {
  std::filesystem::path file = path_ / "addresses" / name;
  if (read_or_nothing(file) == address) ::unlink(file.c_str());
}

std::vector<std::string> JobDirectory::addresses(std::size_t limit) const {
  // Every node looks, so none may read the whole of a large directory.
  constexpr std::size_t kSeenForEachChosen = 32;
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_ / "addresses", error), end;
       !error && entry != end && files.size() / kSeenForEachChosen <= limit;
       entry.increment(error)) {
    if (entry->path().filename() != kClientName) files.push_back(entry->path());
  }
  std::ranges::shuffle(files, std::mt19937(std::random_device()()));
  files.resize(std::min(files.size(), limit));
  files.insert(files.begin(), path_ / "addresses" / kClientName);

  std::vector<std::string> addresses;
  for (const auto& file : files) addresses.push_back(read_or_nothing(file));
  std::erase(addresses, "");
  return addresses;
}

protocol::Witness JobDirectory::witnessed() const {
  protocol::Witness saved;
  std::istringstream(read_or_nothing(path_ / "witness")) >> saved.iteration >> saved.epoch;
  return saved;
}

void JobDirectory::witness(const protocol::Witness& saved, Durability durability) {
  try {
    if (!witness_) witness_ = FileDescriptor::open(path_ / "witness", O_WRONLY | O_CREAT);
    std::string text = fmt::format("{:19} {:10}\n", saved.iteration, saved.epoch);
    witness_.write_at(0, std::as_bytes(std::span(text)));
    if (durability == Durability::cached) return;
    witness_.sync();
    sync_directory(path_);
  } catch (const WorldError&) {
    // Too low a witness only checks less.
  }
}

protocol::Vote JobDirectory::vote() const {
  return encoding::decode<protocol::Vote>(read_or_nothing(path_ / "vote"))
      .value_or(protocol::Vote{});
}

void JobDirectory::keep_vote(const protocol::Vote& vote) const {
  try_to_write(path_ / "vote", encoding::encode(vote), Durability::synced);
}

bool JobDirectory::has_ended(const std::filesystem::path& path, const std::string& earlier) {
  const std::string mark = read_or_nothing(path / "ended");
  return !mark.empty() && mark != earlier;
}

void JobDirectory::mark_end() const { try_to_write(path_ / "ended", unique_suffix()); }

}  // namespace tessel::node

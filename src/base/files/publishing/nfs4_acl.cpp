#include "base/files/publishing/nfs4_acl.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace tessel::files {
namespace {

constexpr std::string_view kOwner = "OWNER@", kGroup = "GROUP@", kEveryone = "EVERYONE@";
constexpr std::uint32_t kNamesGroup = 0x40;

std::size_t padded(std::size_t bytes) { return (bytes + 3) / 4 * 4; }

std::string_view take(std::string_view& bytes, std::size_t count) {
  if (padded(count) > bytes.size())
    throw WorldError("a file server's access control list ends early");
  const std::string_view taken = bytes.substr(0, count);
  bytes.remove_prefix(padded(count));
  return taken;
}

std::uint32_t take_word(std::string_view& bytes) {
  std::uint32_t word = 0;
  std::memcpy(&word, take(bytes, sizeof word).data(), sizeof word);
  return ntohl(word);
}

std::string word(std::size_t value) {
  const std::uint32_t stored = htonl(value);
  return {reinterpret_cast<const char*>(&stored), sizeof stored};
}

}  // namespace

Nfs4Acl::Nfs4Acl(std::string_view bytes) {
  for (std::uint32_t left = bytes.empty() ? 0 : take_word(bytes); left > 0; --left) {
    Entry entry{take_word(bytes), take_word(bytes), take_word(bytes)};
    entry.who = take(bytes, take_word(bytes));
    entries_.push_back(entry);
  }
}

bool Nfs4Acl::names_anybody() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return entry.who != kOwner && entry.who != kGroup && entry.who != kEveryone;
  });
}

std::string Nfs4Acl::for_replacement(const struct stat& old, const struct stat& replacement) const {
  const bool adds_names = names_anybody();
  std::vector<Entry> kept;
  for (const auto& [type, flags, rights, who] : entries_) {
    if (who == kOwner && replacement.st_uid != old.st_uid && adds_names)
      kept.push_back({type, flags, rights, std::to_string(old.st_uid)});
    if (who != kGroup || replacement.st_gid == old.st_gid)
      kept.push_back({type, flags, rights, who});
    else if (adds_names)
      kept.push_back({type, flags | kNamesGroup, rights, std::to_string(old.st_gid)});
  }
  std::string bytes = word(kept.size());
  for (const auto& [type, flags, rights, who] : kept) {
    bytes += word(type) + word(flags) + word(rights) + word(who.size()) + who;
    bytes.resize(padded(bytes.size()));
  }
  return bytes;
}

}  // namespace tessel::files

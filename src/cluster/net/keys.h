// A job's keys. Whoever can read them is part of the job, and nobody else is.
#pragma once

#include <filesystem>

namespace tessel::net {

/// The PEM files with which one end of a connection proves itself and checks the other.
struct Credentials {
  std::filesystem::path authority, certificate, key;
};

/// Makes a key and a self-signed certificate, in a directory that only this user can read. Every
/// member of the job shows that certificate, and trusts no other. Keys that are already there are
/// kept. They are not yet synced.
void make_keys(const std::filesystem::path& directory);

/// The credentials that `make_keys` left. Throws a UserError if they are missing or others can
/// read them.
Credentials credentials_in(const std::filesystem::path& directory);

}  // namespace tessel::net

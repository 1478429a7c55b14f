// A job's keys. Whoever can read them is part of the job, and nobody else is.
#pragma once

#include <filesystem>

namespace tessel::net {

/// The PEM files with which one end of a connection proves itself and checks the other.
struct Credentials {
  std::filesystem::path authority, certificate, key;
};

/// Makes a new certificate authority and a certificate signed by it, in a directory that only this
/// user can read. The authority's own key is thrown away, so nothing else can ever be signed.
/// Keys that are already there are kept. They are not yet synced.
void make_keys(const std::filesystem::path& directory);

/// The credentials that `make_keys` left. Throws a UserError if they are missing or others can
/// read them.
Credentials credentials_in(const std::filesystem::path& directory);

}  // namespace tessel::net

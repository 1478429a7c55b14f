// A job's keys. Whoever can read them is part of the job, and nobody else is.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tessel::net {

/// The PEM files with which one end of a connection proves itself and checks the other.
struct Credentials {
  std::filesystem::path authority, certificate, key;
};

/// Makes a new certificate authority and a certificate signed by it, in a directory that only this
/// user can read. Keys that are already there are kept. They are not yet synced.
void make_keys(const std::filesystem::path& directory);

/// The credentials that `make_keys` left. Throws a UserError if they are missing or others can
/// read them.
Credentials credentials_in(const std::filesystem::path& directory);

/// Signs a new certificate that names these IP addresses, as etcd demands of its members, with the
/// authority in `keys`. The files go in `directory`.
Credentials issue_credentials(const std::filesystem::path& keys,
                              const std::vector<std::string>& hosts,
                              const std::filesystem::path& directory);

}  // namespace tessel::net

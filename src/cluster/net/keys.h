// A job's keys. Whoever can read them is part of the job, and nobody else is.
#pragma once

#include <string>

#include "base/own_folder.h"

namespace tessel::net {

/// The PEM texts with which one end of a connection proves itself and checks the other.
struct Credentials {
  std::string authority, certificate, key;
};

inline constexpr char kCertificateFile[] = "job.pem", kKeyFile[] = "job.key";

/// Makes a key and a self-signed certificate, in a folder that only this user can read. Every
/// member of the job shows that certificate, and trusts no other. Keys that are already there are
/// kept. They are not yet synced.
void make_keys(const OwnFolder& folder);

/// The credentials that `make_keys` left. Throws a UserError if they are missing or others can
/// reach them.
Credentials credentials_in(const OwnFolder& folder);

}  // namespace tessel::net

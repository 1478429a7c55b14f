// A job's keys. Whoever can read them is part of the job, and nobody else is.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/own_folder.h"

namespace tessel::net {

/// Both are PEM texts. The key is the job's secret, and the certificate its public name.
struct Credentials {
  std::string certificate, key;
};

inline constexpr char kCertificateFile[] = "job.pem", kKeyFile[] = "job.key";

/// Makes a key and a self-signed certificate, in a folder that only this user can read. Keys that
/// are already there are kept. They are not yet synced.
void make_keys(const OwnFolder& folder);

/// The credentials that `make_keys` left. Throws a UserError if they are missing or others can
/// reach them.
Credentials credentials_in(const OwnFolder& folder);

using SharedKey = std::array<std::uint8_t, 32>;

/// What both ends of a control connection must know. Throws a WorldError if a text is not whole: a
/// power cut may empty a file, and anybody could guess what is derived from that.
SharedKey shared_key_of(const Credentials& credentials);

}  // namespace tessel::net

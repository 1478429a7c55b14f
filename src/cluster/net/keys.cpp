#include "cluster/net/keys.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <memory>
#include <string>

#include "base/errors.h"
#include "base/file.h"

namespace tessel::net {
namespace {

namespace fs = std::filesystem;
template <class Object, auto release>
using Owned = std::unique_ptr<Object, decltype([](Object* object) { release(object); })>;

constexpr const char* kKeyFiles[] = {"job.pem", "job.key"};

void require(bool succeeded, const std::string& what) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  throw WorldError("cannot " + what + ": " + (reason ? reason : "OpenSSL failed"));
}

void sign_itself(X509* certificate, EVP_PKEY* key) {
  const std::string name = "Tessel job " + unique_suffix();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  // The keys live as long as the job's directory, and a wrong clock must not stop a job.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(certificate));
  X509_set_pubkey(certificate, key);
  require(X509_sign(certificate, key, EVP_sha256()) > 0, "sign a certificate");
}

void write_pem(const fs::path& path, auto write) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  require(memory && write(memory.get()), "encode " + path.string());
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  write_file_atomically(path, std::string_view(text, size), Durability::cached, 0600);
}

void make_private_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error) fs::permissions(directory, fs::perms::owner_all, error);
  if (error) throw WorldError("cannot make " + directory.string() + ": " + error.message());
}

}  // namespace

void make_keys(const fs::path& directory) {
  const auto is_there = [&](const char* name) {  // A power cut may have left it empty.
    return fs::exists(directory / name) && !fs::is_empty(directory / name);
  };
  if (std::ranges::all_of(kKeyFiles, is_there)) return;
  make_private_directory(directory);
  const Owned<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
  const Owned<X509, X509_free> certificate(X509_new());
  require(key && certificate, "make a key");
  sign_itself(certificate.get(), key.get());
  write_pem(directory / "job.pem",
            [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  write_pem(directory / "job.key", [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Credentials credentials_in(const fs::path& directory) {
  const auto open_to_others = [](const fs::path& path) {
    constexpr auto kOthers = fs::perms::group_all | fs::perms::others_all;
    return (fs::status(path).permissions() & kOthers) != fs::perms::none;
  };
  for (const char* name : kKeyFiles) {
    const fs::path file = directory / name;
    std::error_code error;
    if (!fs::exists(file, error)) {
      throw UserError(
          fmt::format("cannot read {}: is that one of your jobs' directories?", file.string()));
    }
    if (file.extension() == ".key" && open_to_others(directory) && open_to_others(file)) {
      throw UserError(fmt::format("other users can read the job's keys; run `chmod -R go= {}`",
                                  directory.string()));
    }
  }
  return {directory / "job.pem", directory / "job.pem", directory / "job.key"};
}

}  // namespace tessel::net

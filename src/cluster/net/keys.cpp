#include "cluster/net/keys.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <memory>
#include <string>

#include "base/errors.h"
#include "base/file.h"
#include "base/hmac.h"

namespace tessel::net {
namespace {

template <class Object, auto release>
using Owned = std::unique_ptr<Object, decltype([](Object* object) { release(object); })>;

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

void write_pem(const OwnFolder& folder, const char* name, auto write) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  require(memory && write(memory.get()), "encode " + folder.path(name));
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  folder.replace(name, std::string_view(text, size), Durability::cached);
}

/// The bytes that a PEM text of this kind holds.
std::string unwrap(const std::string& text, const char* kind) {
  const Owned<BIO, BIO_free> memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  unsigned char* bytes = nullptr;
  long size = 0;
  require(
      memory && PEM_bytes_read_bio(&bytes, &size, nullptr, kind, memory.get(), nullptr, nullptr),
      "load the job's keys");
  std::string contents(bytes, bytes + size);
  OPENSSL_free(bytes);
  return contents;
}

bool allows(const FileDescriptor& file, mode_t what) {
  struct stat status;
  if (::fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  return status.st_mode & what;
}

}  // namespace

void make_keys(const OwnFolder& folder) {
  const auto is_there = [&](const char* name) {  // A power cut may have left it empty.
    return !folder.read(name).value_or("").empty();
  };
  if (is_there(kCertificateFile) && is_there(kKeyFile)) return;
  if (::fchmod(folder.descriptor().get(), S_IRWXU) < 0)
    throw_errno("cannot make " + folder.path() + " private");
  const Owned<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
  const Owned<X509, X509_free> certificate(X509_new());
  require(key && certificate, "make a key");
  sign_itself(certificate.get(), key.get());
  write_pem(folder, kCertificateFile,
            [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  write_pem(folder, kKeyFile, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Credentials credentials_in(const OwnFolder& folder) {
  constexpr mode_t kOthers = S_IRWXG | S_IRWXO;
  const auto read = [&](const char* name, mode_t forbidden) {
    const std::optional<FileDescriptor> file = folder.open_if_present(name, O_RDONLY);
    if (!file) {
      throw UserError(
          fmt::format("cannot read {}: is that one of your jobs' directories?", folder.path(name)));
    }
    if (allows(folder.descriptor(), kOthers) && allows(*file, forbidden)) {
      throw UserError(
          fmt::format("other users can read the job's keys; run `chmod -R go= {}`", folder.path()));
    }
    return file->read_to_end();
  };
  const std::string certificate = read(kCertificateFile, S_IWGRP | S_IWOTH);
  return {certificate, read(kKeyFile, kOthers)};
}

SharedKey shared_key_of(const Credentials& credentials) {
  const std::string purpose =
      "control connections of " + unwrap(credentials.certificate, PEM_STRING_X509);
  return hmac(unwrap(credentials.key, PEM_STRING_PKCS8INF), std::as_bytes(std::span(purpose)));
}

}  // namespace tessel::net

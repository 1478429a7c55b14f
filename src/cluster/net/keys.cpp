#include "cluster/net/keys.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/file.h"
#include "cluster/net/openssl.h"

namespace tessel::net {
namespace {

namespace fs = std::filesystem;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Bio = Owned<BIO, BIO_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr const char* kKeyFiles[] = {"authority.pem", "job.pem", "job.key"};

struct Identity {
  Key key;
  Certificate certificate;
};

void add_extensions(X509* certificate, X509* issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [name, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, name, value.c_str()));
    require(extension && X509_add_ext(certificate, extension.get(), -1), "certify " + value);
  }
}

/// Signed by `issuer`, or by itself if there is none.
Identity make_identity(const std::string& name, const Extensions& extensions,
                       const Identity* issuer) {
  Identity made{Key(EVP_EC_gen("P-256")), Certificate(X509_new())};
  require(made.key && made.certificate, "make a key");
  if (!issuer) issuer = &made;
  X509* certificate = made.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                          std::stoull(unique_suffix(), nullptr, 16) | 1);
  // The keys live as long as the job's directory, and a wrong clock must not stop a job.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509_set_pubkey(certificate, made.key.get());
  add_extensions(certificate, issuer->certificate.get(), extensions);
  require(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0, "sign a certificate");
  return made;
}

/// Every node both calls and answers, so the certificate serves both ends.
Identity make_member(const Identity& authority) {
  return make_identity("Tessel member",
                       {{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"}},
                       &authority);
}

void write_pem(const fs::path& path, auto write) {
  const Bio memory(BIO_new(BIO_s_mem()));
  require(memory && write(memory.get()), "encode " + path.string());
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  write_file_atomically(path, std::string_view(text, size), Durability::cached, 0600);
}

void save_key(const Identity& identity, const fs::path& path) {
  write_pem(path, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

void save_certificate(const Identity& identity, const fs::path& path) {
  write_pem(path, [&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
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
  const Identity authority = make_identity(
      "Tessel job " + unique_suffix(),
      {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}},
      nullptr);
  const Identity member = make_member(authority);
  save_certificate(authority, directory / "authority.pem");
  save_key(member, directory / "job.key");
  save_certificate(member, directory / "job.pem");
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
  return {directory / "authority.pem", directory / "job.pem", directory / "job.key"};
}

}  // namespace tessel::net

#include "net/credentials.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstring>

#include "base/check.hpp"
#include "base/owners.hpp"
#include "net/pem.hpp"

namespace bellows::net {
namespace {

namespace fs = std::filesystem;
using File = Owned<BIO, BIO_free>;

struct Identity {
  Key key;
  Certificate certificate;
};

Credentials files_in(const fs::path& folder) {
  return {folder / "authority.pem", folder / "certificate.pem", folder / "key.pem"};
}

fs::path folder_of(const fs::path& job) {
  return job / "credentials";
}

fs::path authority_key_of(const fs::path& job) {
  return folder_of(job) / "authority-key.pem";
}

void require(bool succeeded) {
  if (!succeeded) throw Error("cannot make the job's credentials: {}", take_openssl_error());
}

void extend(X509* certificate, X509* issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
  require(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

// The subject has no common name, since etcd's gateway can refuse a client that has one.
Identity unsigned_identity(const std::string& organisation) {
  Identity made{Key(EVP_EC_gen("P-256")), Certificate(X509_new())};
  X509* certificate = made.certificate.get();
  std::uint64_t serial = 0;
  require(made.key && certificate != nullptr &&
          RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
          X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) == 1 &&
          X509_set_pubkey(certificate, made.key.get()) == 1);
  // Valid whatever a node's clock says. Credentials end with the job's folder, not with a date.
  require(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1);
  require(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(organisation.c_str()),
                                     -1, -1, 0) == 1);
  return made;
}

void sign(X509* certificate, const Identity& issuer) {
  require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
          X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

Identity make_authority() {
  Identity made = unsigned_identity("Bellows job");
  X509* certificate = made.certificate.get();
  extend(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  extend(certificate, certificate, NID_key_usage, "critical,keyCertSign");
  sign(certificate, made);
  return made;
}

// `names` are alternative names in OpenSSL's notation, and may be empty.
Identity make_member(const Identity& authority, const std::string& names) {
  Identity made = unsigned_identity("Bellows");
  X509* certificate = made.certificate.get();
  X509* issuer = authority.certificate.get();
  extend(certificate, issuer, NID_key_usage, "critical,digitalSignature");
  extend(certificate, issuer, NID_ext_key_usage, "serverAuth,clientAuth");
  if (!names.empty()) extend(certificate, issuer, NID_subject_alt_name, names);
  sign(certificate, authority);
  return made;
}

void make_private_folder(const fs::path& folder) {
  std::error_code ignored;  // mkdir will say.
  fs::create_directories(folder.parent_path(), ignored);
  if ((mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) || keep_to_owner(folder)) {
    throw Error("cannot create {}: {}", folder.string(), std::strerror(errno));
  }
}

template <class Write>
void write_private_file(const fs::path& path, Write write) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  const File file(descriptor < 0 ? nullptr : BIO_new_fd(descriptor, BIO_CLOSE));
  if (!file || write(file.get()) != 1 || fsync(descriptor) != 0) {
    throw Error("cannot write {}: {}", path.string(), std::strerror(errno));
  }
}

void write_key(const fs::path& path, const Key& key) {
  write_private_file(path, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

void write_certificate(const fs::path& path, const Certificate& certificate) {
  write_private_file(path, [&](BIO* file) { return PEM_write_bio_X509(file, certificate.get()); });
}

Credentials write_member(const Identity& authority, const std::string& names,
                         const fs::path& folder) {
  const Identity member = make_member(authority, names);
  Credentials files = files_in(folder);
  make_private_folder(folder);
  write_certificate(files.authority, authority.certificate);
  write_certificate(files.certificate, member.certificate);
  write_key(files.key, member.key);
  return files;
}

/// OpenSSL, curl and etcd would read such a file whole, however large.
std::string read_pem(const fs::path& path) {
  constexpr off_t kMaxBytes = 64 << 10;
  const OpenFile file = open_secret(path.parent_path().parent_path(), path);
  struct stat status{};
  const auto failure = [&] {
    return Error("cannot read {}: {}; only a job's owner can join or control it", path.string(),
                 std::strerror(errno));
  };
  if (!file || fstat(fileno(file.get()), &status) != 0) throw failure();
  if (status.st_size > kMaxBytes)
    throw Error("{} is damaged: it has {} bytes", path.string(), status.st_size);
  std::string text(S_ISREG(status.st_mode) ? status.st_size : kMaxBytes, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), file.get()));
  if (std::ferror(file.get()) != 0) throw failure();
  return text;
}

Identity read_authority(const fs::path& job) {
  const Credentials files = load_credentials(job);
  Identity authority{parse_key(read_pem(authority_key_of(job))),
                     parse_certificate(files.text_of(files.authority))};
  require(authority.key && authority.certificate);
  return authority;
}

void require_sound(bool is_sound, const fs::path& path) {
  if (is_sound) return;
  take_openssl_error();
  throw Error("{} is damaged or missing, or is another job's", path.string());
}

/// `issuer` is null for an authority.
Identity read_sound_identity(const fs::path& certificate, const fs::path& key, X509* issuer) {
  Identity read{nullptr, parse_certificate(read_pem(certificate))};
  X509* const own = read.certificate.get();
  require_sound(
      own != nullptr && X509_verify(own, X509_get0_pubkey(issuer != nullptr ? issuer : own)) == 1,
      certificate);
  if (access(key.c_str(), R_OK) == 0) read.key = parse_key(read_pem(key));
  require_sound(read.key && X509_check_private_key(own, read.key.get()) == 1, key);
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> pair(EVP_PKEY_CTX_new(read.key.get(), nullptr));
  require_sound(pair && EVP_PKEY_pairwise_check(pair.get()) == 1, key);
  return read;
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

}  // namespace

Credentials create_credentials(const fs::path& job) {
  const Identity authority = make_authority();
  Credentials files = write_member(authority, "", folder_of(job));
  write_key(authority_key_of(job), authority.key);
  return files;
}

Credentials load_credentials(const fs::path& job) {
  Credentials files = files_in(folder_of(job));
  for (const fs::path& path : {files.authority, files.certificate, files.key})
    files.held[path] = read_pem(path);
  return files;
}

std::string Credentials::text_of(const fs::path& file) const {
  const auto found = held.find(file);
  return found != held.end() ? found->second : read_pem(file);
}

void check_credentials(const fs::path& job) {
  const Credentials files = load_credentials(job);
  const Identity authority = read_sound_identity(files.authority, authority_key_of(job), nullptr);
  read_sound_identity(files.certificate, files.key, authority.certificate.get());
}

Secret derive_secret(const Credentials& credentials, std::string_view purpose) {
  const Key key = parse_key(credentials.text_of(credentials.key));
  unsigned char* encoded = nullptr;
  const int size = key ? i2d_PrivateKey(key.get(), &encoded) : 0;
  Secret secret{};
  const bool derived =
      size > 0 && EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, encoded, size,
                            reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
                            secret.data(), secret.size(), nullptr) != nullptr;
  if (size > 0) OPENSSL_clear_free(encoded, size);
  if (!derived) {
    throw Error("the credentials in {} are damaged: {}", credentials.key.parent_path().string(),
                take_openssl_error());
  }
  return secret;
}

Credentials issue_credentials(const fs::path& job, const std::string& host,
                              const fs::path& folder) {
  return write_member(read_authority(job), (is_ip_address(host) ? "IP:" : "DNS:") + host, folder);
}

}  // namespace bellows::net

#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

namespace bellows::net {

/// The PEM files with which a process proves that it belongs to a job, and checks its peers.
struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
  /// What load_credentials() has read. JOB may be slow, or hang, whenever a connection is made.
  std::map<std::filesystem::path, std::string> held = {};

  /// Of one of the three. Throws Error if it is not held, and cannot be read.
  std::string text_of(const std::filesystem::path& file) const;
};

/// Makes the job's own certificate authority, and one certificate for all its nodes and clients,
/// in JOB/credentials, which only the caller can read. Throws Error.
Credentials create_credentials(const std::filesystem::path& job);

/// Reads them, once and for all. Throws Error if the files are missing, or the caller may not read
/// them.
Credentials load_credentials(const std::filesystem::path& job);

/// The same, and throws Error, naming the file, unless they are whole and belong together.
void check_credentials(const std::filesystem::path& job);

using Secret = std::array<unsigned char, 32>;

/// All of a job's nodes and commands hold the same private key, so they can derive the same secrets
/// from it, one for each purpose. Throws Error.
Secret derive_secret(const Credentials& credentials, std::string_view purpose);

/// Signs a certificate that names `host`, for a server whose clients insist on that, and writes it
/// to `folder`. Throws Error.
Credentials issue_credentials(const std::filesystem::path& job, const std::string& host,
                              const std::filesystem::path& folder);

}  // namespace bellows::net

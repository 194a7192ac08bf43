#pragma once

#include <filesystem>
#include <string>

namespace bellows::net {

/// The PEM files with which a process proves that it belongs to a job, and checks its peers.
struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

/// Makes the job's own certificate authority, and one certificate for all its nodes and clients,
/// in JOB/credentials, which only the caller can read. Throws Error.
Credentials create_credentials(const std::filesystem::path& job);

/// Throws Error if the files are missing, or the caller may not read them.
Credentials load_credentials(const std::filesystem::path& job);

/// Signs a certificate that names `host`, for a server whose clients insist on that, and writes it
/// to `folder`. Throws Error.
Credentials issue_credentials(const std::filesystem::path& job, const std::string& host,
                              const std::filesystem::path& folder);

}  // namespace bellows::net

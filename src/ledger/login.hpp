#pragma once

#include <filesystem>
#include <string>

#include "wire/job.pb.h"

namespace bellows::ledger {

/// How a job logs in to a site's etcd. The password is kept in a private file in JOB, so that it
/// shows in no process's arguments or environment.
struct Login {
  std::string user;  ///< Empty if the job does not log in.
  std::string password;
  std::filesystem::path file;  ///< Read again if etcd refuses the password.
};

/// The password is empty if its file cannot be read now.
Login load_login(const std::filesystem::path& job, const wire::Settings& settings);

/// Gives the file's one line. Throws Error if it cannot be read, or holds anything else.
std::string read_password(const std::filesystem::path& file);
/// The same for the file in a job's folder, which must not lead to a file of the caller's.
std::string read_kept_password(const std::filesystem::path& file);

/// For a JOB that is still private. Throws Error.
void keep_password(const std::filesystem::path& job, const std::string& password);

}  // namespace bellows::ledger

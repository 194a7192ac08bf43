#include "cli/client/ownership.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>

#include "base/check.hpp"
#include "store/job_summary.hpp"

namespace bellows::cli {
namespace {

constexpr mode_t kOthersWrite = S_IWGRP | S_IWOTH;

void check(const std::filesystem::path& path, const struct stat& file) {
  if (file.st_uid != geteuid() && file.st_uid != 0) {
    throw Error(
        "{} belongs to another user, who could choose what you run; only a job's owner can "
        "start its nodes",
        path.string());
  }
  if ((file.st_mode & kOthersWrite) != 0) {
    throw Error(
        "others can write to {0}, and so choose what you run; check it, and `chmod -R go-w {0}`",
        path.string());
  }
}

}  // namespace

void forbid_others_to_write() {
  umask(umask(kOthersWrite) | kOthersWrite);
}

void close_parts_to_others(const store::Folder& job) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  if ((fs::status(job.way(), ignored).permissions() & fs::perms::others_all) != fs::perms::none)
    return;
  for (const fs::directory_entry& part : fs::directory_iterator(job.way(), ignored)) {
    if (part.path().filename() != store::kSummaryFile && !part.is_symlink(ignored))
      fs::permissions(part, fs::perms::others_all, fs::perm_options::remove, ignored);
  }
}

void check_only_we_can_write(const std::filesystem::path& path) {
  struct stat file{};
  if (stat(path.c_str(), &file) == 0) check(path, file);
}

void check_only_we_can_write(const store::Folder& folder, const std::filesystem::path& name) {
  struct stat file{};
  if (stat((folder.way() / name).c_str(), &file) == 0) check(folder.path() / name, file);
}

Bytes read_own_file(const store::Folder& folder, const std::string& name) {
  const std::filesystem::path path = folder.path() / name;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen((folder.way() / name).c_str(), "re"),
                                                   std::fclose);
  const auto failure = [&] {
    return Error("cannot read {}: {}", path.string(), std::strerror(errno));
  };
  struct stat status{};
  if (!file || fstat(fileno(file.get()), &status) != 0) throw failure();
  check(path, status);
  Bytes bytes(status.st_size, '\0');
  if (std::fread(bytes.data(), 1, bytes.size(), file.get()) != bytes.size()) throw failure();
  return bytes;
}

}  // namespace bellows::cli

#include "ledger/login.hpp"

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "base/owners.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::ledger {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPasswordFile = "etcd-password";
constexpr std::size_t kMostBytes = 4096;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_utf8(const std::string& text) try {
  return !nlohmann::json(text).dump().empty();
} catch (const nlohmann::json::exception&) {
  return false;
}

std::string password_in(const OpenFile& stream, const fs::path& file) {
  std::string text(kMostBytes, '\0');
  if (stream) text.resize(std::fread(text.data(), 1, kMostBytes, stream.get()));
  if (!stream || std::ferror(stream.get()) != 0)
    throw Error("cannot read the password in {}: {}", file.string(), std::strerror(errno));
  const bool is_whole = text.size() < kMostBytes;
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  text.erase(text.find_last_not_of("\r\n") + 1);
  if (!is_whole || text.empty() || text.find('\n') != text.npos || !is_utf8(text))
    throw Error("{} must hold only the password, as one line in UTF-8", file.string());
  return text;
}

}  // namespace

Login load_login(const fs::path& job, const wire::Settings& settings) {
  if (settings.etcd_user().empty()) return {};
  const fs::path file = job / kPasswordFile;
  try {
    return {settings.etcd_user(), read_kept_password(file), file};
  } catch (const Error&) {
    return {settings.etcd_user(), "", file};
  }
}

std::string read_password(const fs::path& file) {
  return password_in(OpenFile(std::fopen(file.c_str(), "re"), std::fclose), file);
}

std::string read_kept_password(const fs::path& file) {
  return password_in(open_secret(file.parent_path(), file), file);
}

void keep_password(const fs::path& job, const std::string& password) {
  store::replace_file(*store::posix_disk(job), kPasswordFile, "new", password + '\n');
  fs::permissions(job / kPasswordFile, fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace bellows::ledger

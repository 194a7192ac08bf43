#include "ledger/login.hpp"

#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/check.hpp"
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

}  // namespace

Login load_login(const fs::path& job, const wire::Settings& settings) {
  if (settings.etcd_user().empty()) return {};
  const fs::path file = job / kPasswordFile;
  try {
    return {settings.etcd_user(), read_password(file), file};
  } catch (const Error&) {
    return {settings.etcd_user(), "", file};
  }
}

std::string read_password(const fs::path& file) {
  std::ifstream stream(file);
  std::string text(kMostBytes, '\0');
  stream.read(text.data(), kMostBytes);
  if (stream.fail() && !stream.eof())
    throw Error("cannot read the password in {}: {}", file.string(), std::strerror(errno));
  text.resize(stream.gcount());
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  text.erase(text.find_last_not_of("\r\n") + 1);
  if (!stream.eof() || text.empty() || text.find('\n') != text.npos || !is_utf8(text))
    throw Error("{} must hold only the password, as one line in UTF-8", file.string());
  return text;
}

void keep_password(const fs::path& job, const std::string& password) {
  store::replace_file(*store::posix_disk(job), kPasswordFile, "new", password + '\n');
  fs::permissions(job / kPasswordFile, fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace bellows::ledger

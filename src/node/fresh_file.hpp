#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/check.hpp"

namespace bellows::node {

/// A file that we made ourselves, in a folder that others may write in. Whatever had its name, be
/// it a link or a pipe, is removed and never opened.
class FreshFile {
 public:
  explicit FreshFile(const std::filesystem::path& path) {
    unlink(path.c_str());
    file_.reset(std::fopen(path.c_str(), "wxe"));
  }

  /// Leaves nothing in a buffer. False if that fails, or the file could not be made.
  bool write(std::string_view text) {
    return file_ && std::fwrite(text.data(), 1, text.size(), file_.get()) == text.size() &&
           std::fflush(file_.get()) == 0;
  }

  /// Whatever the umask. False if that fails.
  bool let_all_read() { return file_ && fchmod(fileno(file_.get()), 0644) == 0; }

  /// Has the next write go over the last bytes.
  void step_back(long bytes) { std::fseek(file_.get(), -bytes, SEEK_CUR); }

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_{nullptr, std::fclose};
};

/// For a file that only watches a node, and could not be made as that started. A wrong folder is
/// the user's to mend, and throws Error. But in a right one, anyone may have taken the name.
inline void do_without(const std::filesystem::path& file, std::string_view what) {
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path() / ".";
  if (access(folder.c_str(), W_OK) != 0) throw Error("cannot write {} {}", what, file.string());
  const std::string line =
      fmt::format("bellows: warning: cannot write {} {}\n", what, file.string());
  std::fputs(line.c_str(), stderr);
}

}  // namespace bellows::node

#pragma once

#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string_view>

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

  /// Has the next write go over the last bytes.
  void step_back(long bytes) { std::fseek(file_.get(), -bytes, SEEK_CUR); }

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_{nullptr, std::fclose};
};

}  // namespace bellows::node

#pragma once

#include <fmt/format.h>

#include <map>

#include "grid/drafts.hpp"

// Drafts that a test writes, and closes, by changing `files`.
namespace bellows::grid::loop_tests {

struct File {
  Bytes bytes;
  bool is_open = true;
  bool is_shared = false;
};
inline std::map<std::string, File> files;

class DraftInMemory final : public DraftFile {
 public:
  ~DraftInMemory() override { files.erase(path_); }

  static std::unique_ptr<DraftFile> make(std::string_view) {
    return std::make_unique<DraftInMemory>();
  }

  const std::string& path() const override { return path_; }
  Look look(bool /*at_last*/) override {
    if (!files.contains(path_)) return {};
    return {files[path_].is_open ? State::kOpen : State::kClosed, files[path_].bytes.size(),
            files[path_].is_shared};
  }
  Bytes read() override { return files.at(path_).bytes; }
  void stage(Step step, wire::Event& record) override { record.set_source(std::to_string(step)); }
  std::optional<std::string> remove() override { return std::nullopt; }
  std::optional<std::string> stray() override { return std::nullopt; }

 private:
  std::string path_ = fmt::format("{}", fmt::ptr(this));
};

inline void write(const std::string& path, Bytes bytes) {
  files[path] = {std::move(bytes), false};
}

}  // namespace bellows::grid::loop_tests

#pragma once

#include <fmt/core.h>

#include <string>
#include <utility>
#include <vector>

namespace bellows::store {

inline constexpr const char* kSupersededFolder = "superseded-files";
inline constexpr const char* kUncutFolder = "superseded-files/uncut";
inline constexpr const char* kChangedAfterRunFolder = "superseded-files/after-run";

/// Where bytes go that the history lacks, from that offset of a file on.
inline std::string foreign_place(const std::string& name, std::uint64_t offset) {
  return fmt::format("{}/foreign/{}.{}", kSupersededFolder, name, offset);
}

/// What the user should hear of. One mishap may touch a million files, so most are only counted.
class Notes {
 public:
  void add(std::string note) {
    if (++count_ <= kMost) notes_.push_back(std::move(note));
  }

  void add_foreign(const std::string& path, const std::string& aside) {
    add(fmt::format("{} had bytes that the history lacks, which have been moved to {}", path,
                    aside));
  }

  std::vector<std::string> take() {
    if (const std::size_t count = std::exchange(count_, 0); count > kMost)
      notes_.push_back(fmt::format("likewise for {} more of the program's files", count - kMost));
    return std::exchange(notes_, {});
  }

 private:
  static constexpr std::size_t kMost = 20;

  std::vector<std::string> notes_;
  std::size_t count_ = 0;
};

}  // namespace bellows::store

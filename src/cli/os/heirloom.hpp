#pragma once

#include <filesystem>
#include <memory>

namespace bellows::cli {

/// Something that this process holds open, and that a program which it starts finds at a fixed
/// descriptor. No renaming changes what that leads to. The calls that make one throw Error.
class Heirloom {
 public:
  static Heirloom folder(const std::filesystem::path& path);

  /// For the program to read itself by.
  static Heirloom program(const std::filesystem::path& path);

  /// A copy in memory, of a program. It is in no folder, so nothing is ever found beside it.
  static Heirloom homeless_copy(const std::filesystem::path& program);

  /// In this process. It is closed on exec, and is no heirloom's number().
  int descriptor() const { return *descriptor_; }

  /// In the program, and in its children.
  int number() const { return number_; }
  std::filesystem::path way() const;

 private:
  /// Takes over `opened`.
  Heirloom(int opened, int number, const std::filesystem::path& path);

  std::shared_ptr<const int> descriptor_;
  int number_;
};

}  // namespace bellows::cli

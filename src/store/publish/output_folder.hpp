#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "store/disk/disk.hpp"

namespace bellows::store {

/// The folder in which a program's files appear. A file is never seen half replaced, and no link
/// within the folder is followed. Every call may block, and throws Error when the disk fails.
class OutputFolder {
 public:
  struct Options {
    std::string folder;     ///< On the disk. It may be empty.
    std::string temporary;  ///< A file of this writer's own, in which others are put together.
    bool is_durable = true;
    /// Called between the writing of that file and its renaming, which it prevents by throwing.
    std::function<void()> before_renaming = [] {};
  };

  OutputFolder(std::shared_ptr<Disk> disk, Options options)
      : disk_(std::move(disk)), options_(std::move(options)) {}

  /// Another folder, for the same writer.
  OutputFolder sibling(std::string folder) const;

  std::string path_of(const std::string& name) const;
  std::optional<std::uint64_t> size(const std::string& name) const;

  /// At an offset of zero the log begins anew. Otherwise it must be that long already.
  void append(const std::string& name, std::uint64_t offset, std::string_view bytes);
  void replace(const std::string& name, std::string_view bytes);
  /// With a file that is synced. That keeps its own name too, if the disk has hard links.
  void replace_by(const std::string& name, const std::string& staged);

  /// Has `path` keep the file as it is now, if it exists.
  bool keep(const std::string& name, const std::string& path);

  /// Moves what lies beyond `length` to the path `aside`. With no length the file itself goes. A
  /// second call leaves what the first has put there. Says whether there was anything.
  bool set_aside(const std::string& name, std::optional<std::uint64_t> length,
                 const std::string& aside);

  /// Makes all changes so far durable.
  void sync();

  /// Replaces any file on the disk as those in the folder are, and durably.
  void replace_other(const std::string& path, std::string_view bytes);

 private:
  std::string checked_path(const std::string& name) const;
  void put(const std::string& path, std::string_view bytes);
  void move(const std::string& from, const std::string& to);
  void copy(const std::string& from, std::uint64_t offset, const std::string& to);
  void note_change(std::string path);

  std::shared_ptr<Disk> disk_;
  Options options_;
  std::set<std::string> unsynced_folders_;
};

}  // namespace bellows::store

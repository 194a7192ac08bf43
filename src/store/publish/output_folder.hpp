#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "store/disk/disk.hpp"
#include "store/publish/version.hpp"

namespace bellows::store {

/// The folder in which a program's files appear. A file is never seen half replaced, and no link
/// within the folder is followed. A change is made to a file as the caller has seen it, or not at
/// all. Every call may block, and throws Error when the disk fails.
///
/// Each change but to the end of a log is a rename from or into this writer's *temporary*. So
/// whoever removes that has stopped the writer, at whatever instant it was paused.
class OutputFolder {
 public:
  struct Options {
    std::string folder;     ///< On the disk. It may be empty.
    std::string temporary;  ///< If the folder is on another disk, kNearby and its name stand in.
    bool is_durable = true;
    /// Called just before each change, which it prevents by throwing.
    std::function<void()> before_changing = [] {};
    std::function<void()> on_headway = [] {};
  };

  static constexpr std::string_view kNearby = ".bellows-";

  OutputFolder(std::shared_ptr<Disk> disk, Options options)
      : disk_(std::move(disk)), options_(std::move(options)) {}

  /// Another folder, for the same writer.
  OutputFolder sibling(std::string folder) const;

  std::string path_of(const std::string& name) const;
  Sight look_at(const std::string& name) const;

  /// The file must reach up to `offset`. Its other names keep what they have.
  void append(const Sight& log, std::uint64_t offset, std::string_view bytes);
  /// Makes a new file of the first bytes, so that nobody who has the old one open can change it.
  /// They are read from `source`, if that is given.
  void cut(const Sight& log, std::uint64_t length, const std::string& source = "");
  /// The same in place, for a log with one name, so that whoever adds to it keeps the live file.
  void truncate(const Sight& log, std::uint64_t length);
  void replace(const Sight& file, std::string_view bytes);
  /// With a file that is synced, and keeps its own name too.
  void replace_by(const Sight& file, const std::string& staged,
                  std::optional<std::int64_t> date = {});
  void remove(const Sight& file);

  /// See keep_aside().
  std::string keep_aside(const Sight& file, std::uint64_t offset, const std::string& place);

  /// For a log whose name is about to go, and that someone may still be adding to. It gets a name
  /// in `folder`, by a link or else by being moved. Gives a path that has its bytes.
  std::string spare(const Sight& log, const std::string& folder);

  /// Has the next sync() cover a file that an earlier try has put in place.
  void adopt(const Sight& file) { note_change(file.path()); }
  /// Makes all changes so far durable.
  void sync();

 private:
  using WithPath = std::function<void(const std::string&)>;

  std::unique_ptr<Disk::Patcher> open(const Sight& log);
  void with_temporary(const Sight& file, const WithPath& use);
  void take_into(const std::string& temporary, const Sight& file);
  void put(const Sight& file, const WithPath& make);
  void write(const std::string& path, const std::function<void(Disk::Writer&)>& fill);
  void note_change(std::string path);

  std::shared_ptr<Disk> disk_;
  Options options_;
  bool is_on_other_disk_ = false;
  std::set<std::string> unsynced_folders_;
};

}  // namespace bellows::store

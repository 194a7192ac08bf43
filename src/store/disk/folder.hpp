#pragma once

#include <filesystem>
#include <memory>

namespace bellows::store {

/// A folder, and a way to it that nobody else can lead astray. Whoever may write in a folder above
/// can swap it for one of theirs at any instant, so no look at its path says where the next call
/// will go. A folder that is pinned is reached by a descriptor instead, which copies of this share.
class Folder {
 public:
  /// By its name alone.
  explicit Folder(const std::filesystem::path& path);

  /// Throws Error.
  static Folder pinned(const std::filesystem::path& path);

  /// Pinned only if another user could swap it. A name survives a new mount, and needs no /proc.
  static Folder guarded(const std::filesystem::path& path);

  /// For messages, and for other machines.
  const std::filesystem::path& path() const { return path_; }

  /// For calls, also those of this process's children.
  const std::filesystem::path& way() const { return way_; }

  bool is_pinned() const { return pin_ != nullptr; }

  /// Throws Error if it is pinned, and a user other than root can write in it.
  void check_is_ours() const;

  /// Of two that are pinned: the way leads to the other from now on.
  void pin_to(const Folder& other) const;

  /// Pins the same folder again if the mount that it was pinned on is dead.
  void follow_new_mount() const;

 private:
  struct Pin;

  std::filesystem::path path_;
  std::filesystem::path way_;
  std::shared_ptr<const Pin> pin_;
};

/// Whether a user other than root could rename what the path leads to, or a folder above that.
bool can_be_swapped(const std::filesystem::path& path);

}  // namespace bellows::store

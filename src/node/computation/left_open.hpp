#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "node/computation/descriptor_hint.hpp"

namespace bellows::node {

/// The files that the program has open for reading. A loop that reads its next record gets the
/// first one again when another node takes over. So a file may be read only while it is placed, by
/// a seek or by its opening: see Placing. That goes by the opening, whatever descriptor, stream or
/// thread is used.
///
/// The C library's own reads reach no stand-in. So only a stream's position tells that it has been
/// read, and only its flag that a read has failed. Thread-safe.
class LeftOpen {
  struct File;

 public:
  using Report = std::function<void(const std::string& name)>;
  explicit LeftOpen(Report failed) : failed_(std::move(failed)) {}

  /// `stream` may be null. The position is not followed if a library `keeps_places` for it.
  void add(int descriptor, const std::string& name, ino_t inode, FILE* stream, bool keeps_places);
  void duplicated(int descriptor, int copy);
  void wrapped(FILE* stream);
  void closing(FILE* stream);
  /// Reports on a stream that is about to lose its flag, or whose last call `has_failed`.
  void check(FILE* stream, bool has_failed = false);
  void remove(int descriptor);

  /// The program is about to choose a position.
  void placing(int descriptor);
  /// It is about to read from wherever the file stands.
  void reading_on(int descriptor);
  /// It asks where the file stands. To move on from there is to read on, also by a seek.
  void telling(int descriptor);
  /// Of a Fortran unit, whose descriptor does not follow its position.
  void unit_moves(int descriptor, bool is_to_start);

  /// A thread may finish a read for which its parent has sought, as in a prefetch.
  using Placed = std::vector<std::shared_ptr<File>>;
  Placed placed();
  static void inherit(Placed files);

  void end_main();
  void begin_iteration();
  /// The names of those that have been read unplaced, unless that was from the start and they are
  /// back there.
  std::vector<std::string> take_read_on();

 private:
  struct Handle {
    int descriptor;
    FILE* stream;
    std::shared_ptr<File> file;
    std::optional<off_t> resting = {};  ///< Where the stream stood when it was last looked at.
    std::optional<off_t> read_on_from = {};
    std::optional<off_t> told = {};  ///< While it was not placed.

    /// Nothing while another thread holds the stream, since that may hang.
    std::optional<off_t> position() const;
    bool has_failed() const { return stream != nullptr && ferror_unlocked(stream) != 0; }
    bool is_open() const;
    bool is_unplaced() const;
  };

  template <class Edit>
  void edit(int descriptor, const Edit& edit);
  void insert(Handle handle);
  void look(Handle& handle);
  bool is_open(const File& file) const;

  const Report failed_;
  DescriptorHint hint_;
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<int, Handle> handles_;  ///< Those with no stream may have been closed.
};

}  // namespace bellows::node

#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdio>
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
/// thread is used. Thread-safe.
class LeftOpen {
  struct File;

 public:
  /// `stream` may be null. Reads through one reach no stand-in, so its position has to tell.
  void add(int descriptor, const std::string& name, ino_t inode, FILE* stream);
  void duplicated(int descriptor, int copy);
  void wrapped(FILE* stream);
  /// Its stream is about to be closed.
  void closing(int descriptor);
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
    bool is_open() const;
    bool is_unplaced() const;
  };

  template <class Edit>
  void edit(int descriptor, const Edit& edit);
  void insert(Handle handle);
  void look(Handle& handle);
  bool is_open(const File& file) const;

  DescriptorHint hint_;
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<int, Handle> handles_;  ///< Those with no stream may have been closed.
};

}  // namespace bellows::node

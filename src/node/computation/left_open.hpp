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

/// The files that the program has open for reading. A position is state that no save holds: a loop
/// that reads its next record gets the first one again when another node takes over. So a file may
/// be read only while it is *placed*, which is from a seek or its opening until the end of that
/// call of a kernel, or that iteration of the loop. Thread-safe.
class LeftOpen {
 public:
  /// `stream` may be null. Reads through one reach no stand-in, so its position has to tell.
  void add(int descriptor, const std::string& name, ino_t inode, FILE* stream);
  void wrapped(FILE* stream);
  void remove(int descriptor);

  /// The program is about to choose a position.
  void placing(int descriptor);
  /// It is about to read from wherever the file stands.
  void reading_on(int descriptor);
  /// It asks where the file stands. To move on from there is to read on, also by a seek.
  void telling(int descriptor);
  /// Of a Fortran unit, whose descriptor does not follow its position.
  void unit_moves(int descriptor, bool is_to_start);

  void end_main();
  void begin_iteration();
  /// The names of those that have been read unplaced, unless that was from the start and they are
  /// back there. It ends what this thread's kernel has placed.
  std::vector<std::string> take_read_on();

 private:
  struct File {
    int descriptor;
    std::string name;
    ino_t inode;
    FILE* stream;
    int placings = 0;
    off_t resting = 0;  ///< Where the stream stood when it was last placed or looked at.
    std::optional<bool> unit_is_at_start = {};
    std::optional<off_t> read_on_from = {};
    std::optional<off_t> told = {};  ///< While it was not placed.

    /// Nothing while another thread holds the stream, since that may hang.
    std::optional<off_t> position() const;
    void look();
  };
  using Placed = std::vector<std::shared_ptr<File>>;

  template <class Edit>
  void edit(int descriptor, const Edit& edit);
  static Placed& placed_by_kernel();
  static void release(Placed& placed);

  DescriptorHint hint_;
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<int, std::shared_ptr<File>> files_;  ///< Those with no stream may have been closed.
  Placed placed_by_loop_;
};

}  // namespace bellows::node

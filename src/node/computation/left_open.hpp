#pragma once

#include <sys/stat.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "node/computation/descriptor_hint.hpp"

namespace bellows::node {

/// The files that main() has opened, and that the program has not moved in since run(). Such a
/// file's position is state that no save holds. A loop that reads its next record gets the first
/// one again when another node takes over. Thread-safe.
class LeftOpen {
 public:
  void add(int descriptor, const std::string& name, ino_t inode);
  /// The program has chosen a position, or the descriptor is another file's now.
  void remove(int descriptor);

  /// This thread reads from wherever the file stands.
  void reading_on(int descriptor);
  /// The names of those since the last time, unless they have been removed, as by a rewind.
  std::vector<std::string> take_read_on();

 private:
  struct File {
    std::string name;
    ino_t inode;
  };

  DescriptorHint hint_;
  std::mutex mutex_;
  std::map<int, File> files_;  ///< They may have been closed since.
};

}  // namespace bellows::node

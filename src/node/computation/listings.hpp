#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// What the folders that main() lists held when the job was created, and in which order. Like a
/// small input, that is kept in JOB, and is what the program gets from then on. Folders go by their
/// real names. Thread-safe.
class Listings {
 public:
  /// Moves them from `computation` to its folder in JOB. Throws Error.
  static void write(store::Disk& job, wire::Computation& computation);

  /// `folder` is the computation's, as a whole path. It is empty while the job is being created.
  explicit Listings(const std::string& folder);

  /// As readdir() of the open `folder`, whose position says how far the program has come. Nothing
  /// if it is not on record. While the job is being created, main() puts it there.
  std::optional<const void*> next(const std::string& name, int folder, bool is_in_main);
  /// For a listing that cannot be served from the record. If it differs, the record is lacking.
  void compare(const std::string& name);
  /// Whether it should be on record, and is not.
  bool lacks(const std::string& name);
  /// Throws Error.
  void describe(wire::Computation& found);

 private:
  const std::string folder_;  ///< Its real name.
  std::mutex mutex_;
  /// As the kernel gives them. None is dropped, since the program may hold on to an entry.
  std::deque<std::string> all_;
  std::map<std::string, const std::string*> entries_;
};

}  // namespace bellows::node

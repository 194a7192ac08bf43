#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/types.hpp"
#include "wire/job.pb.h"

// To run a loop's body again takes the result of every reduction and gather in its iteration. The
// trail has only the last few, so that a superstep's cost does not grow with their number. The
// earlier ones are sealed in a chain of *chapters*, which the trail names by a hash. Chapters go
// with a save or a checkpoint, and to a new coordinator, but not with each superstep.
namespace bellows::grid {

class Chapter;
/// A chain, by its last chapter. Null if there is none.
using Chapters = std::shared_ptr<const Chapter>;

/// Immutable, so any thread may read it.
class Chapter {
 public:
  Chapter(Chapters previous, std::string_view results);
  Chapter(const Chapter&) = delete;
  Chapter& operator=(const Chapter&) = delete;
  ~Chapter();

  /// Of this one and all before it. Never zero.
  std::uint64_t id() const { return id_; }
  std::uint64_t chain_bytes() const { return chain_bytes_; }

  const Chapters& previous() const { return previous_; }
  const Bytes& results() const { return results_; }  ///< A wire::Trail that has only those.

 private:
  Chapters previous_;
  Bytes results_;
  std::uint64_t id_;
  std::uint64_t chain_bytes_;
};

inline std::uint64_t id_of(const Chapters& chain) {
  return chain ? chain->id() : 0;
}

/// Leaves out the chapter `known` and those before it, if the chain has that one.
wire::Chapters enclose(const Chapters& chain, std::uint64_t known = 0);

/// The reverse. Null unless that gives the very chain which `enclosed` names.
Chapters chapters_in(const wire::Chapters& enclosed, const Chapters& known = nullptr);

}  // namespace bellows::grid

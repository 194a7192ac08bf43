#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/types.hpp"

namespace bellows::protocol {

/// The steps of saving and moving tiles that may fail on a sick node.
enum class Chore : std::uint8_t { kPack, kReceive, kUnpack, kSave };

/// Tells a mishap from a lasting fault. One flipped bit or one failed allocation is mended by
/// trying again. When the same chore fails again and again for some time, the node is at fault.
class Streaks {
 public:
  /// `error` is empty if it went well.
  void note(Chore chore, const std::string& error, Seconds now, bool is_out_of_room = false);

  bool keeps_failing(Chore chore) const;
  /// What is wrong with a chore that keeps failing; empty if none does.
  std::string lasting_fault() const;

 private:
  struct Streak {
    Seconds began = 0;
    Seconds failed_at = 0;
    Seconds stands_until = 0;  ///< No success makes up for its failures before then.
    double failures = 0;
    bool has_succeeded = false;
    bool comes_and_goes = false;
    std::string lasting_fault;
  };
  std::map<Chore, Streak> streaks_;
};

}  // namespace bellows::protocol

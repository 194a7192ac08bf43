#pragma once

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/saver.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Sees a job that has finished, or is to be suspended, through its last checkpoint.
class Ending {
 public:
  Ending(Office& office, Checkpointer& checkpointer, const Saver& saver)
      : office_(office), checkpointer_(checkpointer), saver_(saver) {}

  void review();

 private:
  void finished(const std::string& error);
  void try_again(const std::string& error);
  void suspended(const std::string& error);

  Office& office_;
  Checkpointer& checkpointer_;
  const Saver& saver_;
  bool waiting_ = false;
  int failures_ = 0;  ///< Of a suspension.
  Seconds failing_since_ = kNever;
  Seconds next_try_ = 0;
};

}  // namespace bellows::protocol

#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "bellows/detail/definition.hpp"
#include "node/computation/cues.hpp"
#include "node/computation/input_watch.hpp"
#include "node/computation/sandbox.hpp"

namespace bellows::node {

/// Finds out whether it matters that a file which a kernel asks for has come or gone. It may be a
/// mere cue, to pause or to print more, and then the job must go on.
///
/// So the process splits at the question. A confined copy hears what the job first heard, and both
/// run the kernel to its end. A rehearsal would not do, since a kernel may keep the
/// answer. But a fork for every run would cost too much. So once a copy has shown that the kernel
/// only computes on that answer, each later run is rehearsed with it in this process.
///
/// One of these lives on its thread's stack for one run of a kernel.
class Twin {
 public:
  Twin(InputWatch& watch, Cues& cues);
  Twin(const Twin&) = delete;
  Twin& operator=(const Twin&) = delete;
  ~Twin();

  /// Null outside a kernel.
  static Twin* of_thread();

  bool has_split() const { return copy_.has_value(); }

  /// Before the kernel runs. It does nothing while no file has come or gone.
  void rehearse(const grid::Definition& definition, const grid::PhaseSpec& phase,
                grid::KernelContext& tile);

  /// The kernel has asked whether a file exists. Gives what it is to be told.
  bool answer(const std::string& name, bool exists);

  /// The kernel is about to make, overwrite, rename or remove a file.
  void note_change() { ++(is_rehearsing_ ? changes_in_rehearsal_ : real_changes_); }

  /// The kernel has returned. Throws Error if the copy or the rehearsal got other results. If that
  /// failed, or ran out of time, nothing is proved.
  void compare(const grid::Definition& definition, const grid::PhaseSpec& phase,
               grid::KernelContext& tile);

 private:
  bool answer_in_rehearsal(const std::string& name, bool exists);
  void compare_with_copy(std::uint64_t ours);
  void compare_with_rehearsal(std::uint64_t ours);

  InputWatch& watch_;
  Cues& cues_;

  Cues::Answers rehearsed_;
  bool is_rehearsing_ = false;
  std::string last_lie_;
  std::uint64_t rehearsed_hash_ = 0;
  Seconds lies_end_at_ = 0;
  std::uint64_t changes_in_rehearsal_ = 0;
  std::uint64_t real_changes_ = 0;
  Seconds rehearsal_s_ = 0;
  Seconds rehearsed_at_ = 0;

  std::optional<Sandbox> copy_;
  std::string name_;
  bool existed_ = false;
  int lies_ = 0;
  Seconds split_at_ = 0;
};

}  // namespace bellows::node

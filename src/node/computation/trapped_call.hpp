#pragma once

#include <fcntl.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "node/computation/fence.hpp"
#include "node/computation/fence_filter.hpp"
#include "node/computation/fence_rules.hpp"

namespace bellows::node::fence {

/// A system call that a filter has trapped, as the handler sees it.
class Trapped {
 public:
  Trapped(const siginfo_t& trap, const void* context) : number(trap.si_syscall) {
    const greg_t* const all = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs;
    arguments = {all[REG_RDI], all[REG_RSI], all[REG_RDX], all[REG_R10], all[REG_R8], all[REG_R9]};
    made_with_ = arguments;
    made_with_[5] = kPass;
  }

  template <class Pointer>
  Pointer at(int nth) const {
    return reinterpret_cast<Pointer>(arguments[nth]);
  }

  /// Gives what Linux does: an error as its negative.
  long make() const {
    const auto& [first, second, third, fourth, fifth, sixth] = made_with_;
    const long outcome = syscall(number, first, second, third, fourth, fifth, sixth);
    return outcome < 0 ? -errno : outcome;
  }

  /// For a DescriptorCall, whose sixth argument may be in use.
  void keep_sixth() { made_with_[5] = pass_with_flags(static_cast<unsigned>(arguments[5])); }

  /// The call will be made on `path`, which must outlive that. It is judged by the name that it
  /// has.
  void lead(const ChangingCall::Name& name, const char* path) {
    made_with_[name.path] = reinterpret_cast<long>(path);
  }

  int folder(const ChangingCall::Name& name) const {
    return name.folder == ChangingCall::kNone ? AT_FDCWD : static_cast<int>(arguments[name.folder]);
  }

  const char* path(const ChangingCall::Name& name) const {
    const char* const given =
        name.path == ChangingCall::kNone ? nullptr : at<const char*>(name.path);
    return given == nullptr ? "" : given;
  }

  Change change(const ChangingCall& call, const ChangingCall::Name& name) const {
    const int of_creat = call.deed == Deed::kOpen ? O_WRONLY | O_CREAT | O_TRUNC : 0;
    return {call.deed, call.follows_link, folder(name), path(name),
            call.flags == ChangingCall::kNone ? of_creat : static_cast<int>(arguments[call.flags])};
  }

  /// Null unless it can change a file.
  const ChangingCall* changing() const {
    const ChangingCall* const call = find_changing_call(number);
    return call == nullptr || (change(*call, call->name).flags & kWritingFlags) != 0 ||
                   call->deed != Deed::kOpen
               ? call
               : nullptr;
  }

  const int number;
  std::array<long, 6> arguments{};

 private:
  std::array<long, 6> made_with_{};
};

}  // namespace bellows::node::fence

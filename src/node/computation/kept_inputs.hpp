#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "node/computation/descriptor_hint.hpp"
#include "node/computation/real_names.hpp"
#include "node/computation/version.hpp"

namespace bellows::node {

/// The job's copies of input files, which the program is given in place of the originals. No
/// process may write to those, so one that opens an input for writing too gets a private copy in
/// memory. Thread-safe.
class KeptInputs {
 public:
  /// `folder` has each copy under the original's whole path. If it is empty, there are none.
  explicit KeptInputs(const std::string& folder);

  bool has(const std::string& name) const { return copies_.contains(name); }
  /// Whether main() writes to it, and leaves it as it was. Those writes stay in the private copy.
  bool is_rewritten(const std::string& name) const;

  /// The copy to use for `path`, which is relative to the descriptor `folder`. Or else `path`.
  const char* substitute(int folder, const char* path) const;
  /// Null unless the job has a copy, or main() has come to one by following this name.
  const std::pair<const std::string, RealName>* real_name(int folder, const char* path) const;

  /// From now on substitute() gives a private copy. False, with errno set, if none can be made.
  bool make_private(const std::string& name);
  /// The private copy has been opened for writing, by code whose writes all come to writing(), or
  /// by other code.
  void opened_private(int descriptor, const std::string& name, bool shows_writes);

  /// Anyone is about to write. That belongs in the original, which takes a private copy's place.
  /// Gives its name if so.
  std::optional<std::string> writing(int descriptor);

  /// An input whose private copy has been changed by writes that did not come to writing().
  std::optional<std::string> find_changed();
  /// Once nothing calls that any more, such writes have to reach the originals.
  void leave_private_copies();

 private:
  struct Copy {
    std::string in_job;
    std::string in_memory;  ///< Constant once `is_private` is set.
    std::atomic<bool> is_private = false;
    Version version;  ///< Of that, when it was last found to be true.
  };
  struct Opening {
    std::string name;
    bool shows_writes = false;
  };
  using Openings = std::map<int, Opening>;  ///< By descriptor, which may have been closed since.

  void switch_to_original(int descriptor, const std::string& name, int flags) const;
  Openings::iterator forget(Openings::iterator opening);

  const std::map<std::string, RealName> real_names_;
  std::map<std::string, Copy> copies_;  ///< By the original's name. Its keys are constant.
  DescriptorHint hint_;
  std::atomic<bool> may_change_unseen_ = false;
  std::mutex mutex_;
  Openings openings_;
};

}  // namespace bellows::node

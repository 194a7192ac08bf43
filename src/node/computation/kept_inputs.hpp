#pragma once

#include <map>
#include <string>

#include "node/computation/real_names.hpp"

namespace bellows::node {

/// The job's copies of input files, which the program is given in place of the originals.
/// Thread-safe.
class KeptInputs {
 public:
  /// `folder` has each copy under the original's whole path. If it is empty, there are none.
  explicit KeptInputs(const std::string& folder);

  bool has(const std::string& name) const { return copies_.contains(name); }
  /// The copy to use for `path`, which is relative to the descriptor `folder`. Or else `path`.
  const char* substitute(int folder, const char* path) const;
  /// Null unless the job has a copy, or main() has come to one by following this name.
  const std::pair<const std::string, RealName>* real_name(int folder, const char* path) const;

  /// The input's name if that is a copy's, or else `name`.
  std::string original_of(const std::string& name) const;

 private:
  const std::map<std::string, RealName> real_names_;
  std::map<std::string, std::string> copies_;  ///< By the original's name. Constant.
};

}  // namespace bellows::node

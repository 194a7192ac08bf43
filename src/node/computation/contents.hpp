#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "node/computation/version.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// What JOB knows of the files and libraries of which it has no copy. Any number of processes may
/// use it at once. Calls throw Error if a disk fails.
class Contents {
 public:
  Contents(std::shared_ptr<store::Disk> job, const wire::Computation& computation);

  /// Puts `ingredient` on record if it is the first of its name. Gives whether it agrees with all
  /// that is there.
  bool admit(const wire::Ingredient& ingredient) const;

  /// The file, with a hash of all its bytes; or nothing if it no longer looks like `version`. A
  /// large one is read by the first process that meets it with this stamp, which tells the others.
  std::optional<wire::Ingredient> describe(const std::string& name, const Version& version) const;

  /// Whether a large input, which the program has found as `opened`, is what it was when the job
  /// was created. That is when this is first asked.
  bool is_as_at_first(const std::string& name, const Version& opened) const;

  /// Whether the two have a large input on record with other bytes, or another size or time.
  bool differs_from(const Contents& earlier, const std::string& name) const;

 private:
  std::string record_of(const wire::Ingredient& ingredient) const;
  std::string folder_of(const std::string& name, const Version& version) const;
  std::optional<std::uint64_t> recall(const std::string& name, const Version& version) const;
  void remember(const std::string& name, const Version& version, std::uint64_t hash) const;

  std::shared_ptr<store::Disk> job_;
  std::string folder_;
};

wire::Ingredient input_named(const std::string& name);

}  // namespace bellows::node

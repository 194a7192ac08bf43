#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/computation/first_answers.hpp"
#include "node/computation/inputs.hpp"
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

  /// For a file of which the program has only asked whether it exists. That may be a mere cue, so
  /// this gives false only if one has gone that the job has read.
  bool admit_presence(const std::string& name, bool exists) const;

  /// For one that it was not allowed to read. Gives false if the job has read it.
  bool admit_denial(const std::string& name) const;

  /// Whether the job has found it absent or forbidden, and has computed without it.
  bool has_done_without(const std::string& name) const;

  /// Whether the job has had the other answer.
  bool contradicts(const std::string& name, bool exists) const;
  /// That answer, if it can be given again: the job has had no other, and has not read the file.
  std::optional<Answer> find_other_answer(const std::string& name, bool exists) const;
  /// Of a plain file that has been asked for, and found.
  void note_size(const std::string& name, std::uint64_t size) const;

  /// The file, with a hash of all its bytes; or nothing if it no longer looks like `version`. A
  /// large one is read by the first process that meets it with this stamp, which tells the others.
  std::optional<wire::Ingredient> describe(const std::string& name, const Version& version) const;

  /// Whether a large input, which the program has found as `opened`, is what it was when the job
  /// was created. That is when this is first asked.
  bool is_as_at_first(const std::string& name, const Version& opened) const;

  /// Whether the two have a large input on record with other bytes, or another size or time.
  bool differs_from(const Contents& earlier, const std::string& name) const;

  /// Once, as the job is created: whether each file that main() has asked for was there.
  void note_answers(const std::map<std::string, bool>& answers) const;
  /// The files for which main() had the other answer then.
  std::vector<std::string> other_answers(const std::map<std::string, bool>& answers) const;

 private:
  bool admit(const wire::Ingredient& ingredient, const std::string& ours) const;
  std::string record_of(const wire::Ingredient& ingredient) const;
  std::string sizes_of(const std::string& name) const;
  std::string folder_of(const std::string& name, const Version& version) const;
  std::optional<std::uint64_t> recall(const std::string& name, const Version& version) const;
  void remember(const std::string& name, const Version& version, std::uint64_t hash) const;

  std::shared_ptr<store::Disk> job_;
  std::string folder_;
};

wire::Ingredient input_named(const std::string& name);

/// As the record has a file that was not there.
wire::Ingredient absent_input(const std::string& name);

}  // namespace bellows::node

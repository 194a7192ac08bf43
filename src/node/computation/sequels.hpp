#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "node/computation/outputs.hpp"

namespace bellows::node {

/// The loop may close a log of main()'s, and go on in another file, or in a new one of that name.
/// Other processes still have the first one open, so JOB notes each sequel. For Logs. Thread-safe.
class Sequels {
 public:
  struct File {
    int descriptor = -1;
    std::string name;
    ino_t inode = 0;
    std::optional<Step> opened_at = {};  ///< By this process's loop: that iteration's first step.
  };

  explicit Sequels(Outputs& outputs) : outputs_(outputs) {}

  /// For writing, by main() or the loop.
  void opened(int descriptor, const std::string& name);
  /// The real file has taken the place of a draft.
  void switched(int descriptor);
  void end_main();
  void begin_run();
  /// Gives the descriptors that must lead elsewhere for this iteration, each with the right name.
  std::vector<File> begin_iteration(Step first_step);

 private:
  void note_sequels();

  Outputs& outputs_;
  std::mutex mutex_;
  std::map<std::string, File> logs_;  ///< As they are now, by the name of their mark.
  std::map<int, File> opened_;        ///< In this iteration, or by main(). They may be closed.
  std::optional<Step> first_step_;
  bool is_new_run_ = false;
};

}  // namespace bellows::node

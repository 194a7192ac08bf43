#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "store/publish/staging.hpp"

// The drafts of a real process: see grid/drafts.hpp. Each has a folder of its own in TMPDIR.
namespace bellows::node {

/// From now on the program can ask for drafts. None is staged, so nothing may publish their
/// records.
void lend_drafts();

/// While this lives, large drafts are staged, and the folders of drafts are used again: to remove
/// one takes a millisecond on a disk that discards its blocks.
class DraftStage {
 public:
  /// How a disk that fails is waited for.
  struct Waiting {
    Seconds for_room_s = 0;
    std::function<void(const std::string&)> warn;
  };

  DraftStage(std::shared_ptr<store::Disk> disk, store::Staging staging,
             std::optional<Waiting> waiting = {});
  DraftStage(const DraftStage&) = delete;
  DraftStage& operator=(const DraftStage&) = delete;
  ~DraftStage();

  /// Throws Error.
  void stage(store::Disk& folder, const std::string& name, Step step, wire::Event& record) const;

  /// For an empty folder. Says whether there was room for it.
  bool keep_spare(const std::string& folder);
  std::optional<std::string> take_spare();

 private:
  std::shared_ptr<store::Disk> disk_;
  store::Staging staging_;
  std::optional<Waiting> waiting_;
  std::mutex mutex_;
  std::vector<std::string> spares_;
};

}  // namespace bellows::node

#pragma once

#include <functional>
#include <memory>
#include <string>

#include "store/disk/disk.hpp"
#include "store/publish/staging.hpp"

// The drafts of a real process: see grid/drafts.hpp. Each has a folder of its own in TMPDIR.
namespace bellows::node {

/// From now on the program can ask for drafts. None is staged, so nothing may publish their
/// records.
void lend_drafts();

/// Where large drafts go while this lives.
class DraftStage {
 public:
  /// With `warn`, a disk that fails is waited for.
  DraftStage(std::shared_ptr<store::Disk> disk, store::Staging staging,
             std::function<void(const std::string&)> warn = nullptr);
  DraftStage(const DraftStage&) = delete;
  DraftStage& operator=(const DraftStage&) = delete;
  ~DraftStage();

  /// Throws Error.
  void stage(store::Disk& folder, const std::string& name, Step step, wire::Event& record) const;

 private:
  std::shared_ptr<store::Disk> disk_;
  store::Staging staging_;
  std::function<void(const std::string&)> warn_;
};

}  // namespace bellows::node

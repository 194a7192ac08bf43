#pragma once

#include <memory>
#include <string>
#include <unordered_set>

#include "node/drafts.hpp"
#include "store/disk/disk.hpp"
#include "store/publish/file_kinds.hpp"
#include "store/publish/output_folder.hpp"
#include "wire/record.pb.h"

namespace bellows::node {

/// The files of a program that runs alone, in ./files or $BELLOWS_FILES. Nothing is made there
/// until the first, and a log that an earlier run has left begins anew.
class SoloFiles {
 public:
  SoloFiles();
  SoloFiles(const SoloFiles&) = delete;
  SoloFiles& operator=(const SoloFiles&) = delete;
  ~SoloFiles();

  /// Throws Error.
  void publish(const wire::Event& record);

 private:
  std::string staged_;
  std::shared_ptr<store::Disk> disk_;
  DraftStage stage_;
  store::OutputFolder folder_;
  store::FileKinds kinds_;
  bool is_a_jobs_;
  std::unordered_set<std::uint64_t> names_;  ///< The hashes of those that this run has written.
};

}  // namespace bellows::node

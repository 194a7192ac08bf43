#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "store/history/waiting_drafts.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

/// What the history has of the program's output since its last checkpoint, for a replay to be held
/// against when no node remembers the first run.
struct OutputDigests {
  Step after = 0;                           ///< Output up to this superstep is not compared.
  std::map<Step, std::uint64_t> by_step;    ///< One that had no output is left out.
  bool is_unknown = false;                  ///< Then no replay counts as the same.
  WaitingDrafts drafts{};                   ///< At `after`.
  std::vector<wire::Event> draft_events{};  ///< What has changed them since, without any data.

  std::uint64_t of(Step step) const { return by_step.contains(step) ? by_step.at(step) : 0; }
  WaitingDrafts drafts_at(Step step) const;
};

/// A superstep's digest begins as zero. This adds a line or a file's record to it.
std::uint64_t digest_with(std::uint64_t digest, const wire::Event& output);

/// It reads the whole history, and throws Error when the disk fails.
OutputDigests read_output_digests(Disk& job);

}  // namespace bellows::store

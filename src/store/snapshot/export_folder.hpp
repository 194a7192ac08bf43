#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "store/checkpoint/part_set.hpp"
#include "store/snapshot/assembler.hpp"
#include "wire/export.pb.h"

namespace bellows::store {

/// An export in the making, which any number of processes on any machines can fill in. The folder
/// has a plan, the draft of the file, and an empty file for each share of the tiles. A writer
/// renames that from N.free to N.taken, and to N.done once the share is durable. When all are, each
/// goes on to N.checking and N.checked, as it is compared with the checkpoint.
///
/// A share has one writer at a time. If one is never done, whoever began the export removes the
/// folder, which stops the others, and begins again in a new one. Calls may block, throw Error if
/// the disk fails, and are thread-safe.
class ExportFolder {
 public:
  /// `disk` is the folder, which need not exist. `manifest` is a checkpoint's, with the fields that
  /// are wanted as its snapshot.
  static ExportFolder create(std::shared_ptr<Disk> disk, const wire::Manifest& manifest,
                             const Skeleton& skeleton, std::uint64_t share_bytes);
  static ExportFolder open(std::shared_ptr<Disk> disk);

  static constexpr const char* kDraft = "draft";
  const wire::ExportPlan& plan() const { return plan_; }

  /// Takes a share that is free, and writes it. Gives nothing if there was none. `random` spreads
  /// the writers over the shares.
  std::optional<std::uint32_t> write_any(CheckpointReader& checkpoint, std::uint64_t random) const;

  /// The same, for a share that is yet to be checked. There is none until all are written.
  bool check_any(CheckpointReader& checkpoint, std::uint64_t random) const;
  /// Throws Error if the draft differs from the checkpoint in that share.
  ArrayCrcs check(CheckpointReader& checkpoint, std::uint32_t share) const;
  /// What that gave, for a share that is checked. Nothing if its note cannot be read.
  std::optional<ArrayCrcs> crcs_of(std::uint32_t share) const;

  std::set<std::uint32_t> done() const;
  std::set<std::uint32_t> checked() const;
  bool is_being_written() const;

 private:
  ExportFolder(std::shared_ptr<Disk> disk, wire::ExportPlan plan)
      : disk_(std::move(disk)), plan_(std::move(plan)) {}

  ArrayCrcs assemble(CheckpointReader& checkpoint, Assembler::Share share) const;
  std::set<std::uint32_t> marked(std::initializer_list<std::string_view> marks) const;
  bool try_mark(std::uint32_t share, std::string_view from, std::string_view to) const;

  std::shared_ptr<Disk> disk_;
  wire::ExportPlan plan_;
};

/// What a share takes from a checkpoint's tiles. `checkpoint` must outlive the result.
Cells cells_of(CheckpointReader& checkpoint, const wire::Snapshot& snapshot);

}  // namespace bellows::store

#include "store/snapshot/export_folder.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "grid/tile/parcels.hpp"
#include "grid/transit.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr const char* kPlan = "plan";
constexpr std::string_view kFree = ".free";
constexpr std::string_view kTaken = ".taken";
constexpr std::string_view kDone = ".done";
constexpr std::string_view kChecking = ".checking";
constexpr std::string_view kChecked = ".checked";
constexpr std::string_view kCrcs = ".crcs";

/// Each writer lists the folder once for each share that it takes.
constexpr std::uint64_t kMostShares = 4096;

std::string mark_of(std::uint32_t share, std::string_view mark) {
  return fmt::format("{}{}", share, mark);
}

/// A share that is less than a row of tiles is written in short pieces, so that is a last resort.
std::uint32_t count_shares(const grid::Selection& selection, const Skeleton& skeleton,
                           std::uint64_t share_bytes) {
  constexpr std::uint64_t kEnoughRows = 16;
  const std::uint64_t rows = selection.tile_count() / selection.tiling().counts()[0];
  const std::uint64_t most = rows >= kEnoughRows ? rows : selection.tile_count();
  const std::uint64_t bytes = selection.bytes() + skeleton.list_bytes;
  return std::clamp<std::uint64_t>(bytes / share_bytes, 1, std::min(most, kMostShares));
}

}  // namespace

// Items that are in transit are listed with the tile that has sent them.
Cells cells_of(CheckpointReader& checkpoint, const wire::Snapshot& snapshot) {
  const wire::Schema& schema = checkpoint.manifest().schema();
  return [&checkpoint, fields = snapshot.fields(), transit = grid::transit_of(schema),
          selection = grid::Selection(schema, snapshot)](int nth, TileId tile) {
    SharedBytes packed = checkpoint.read_field(tile, static_cast<int>(fields[nth]));
    if (transit != kNoId && selection.field(nth).per_tile()) {
      const SharedBytes parcels = checkpoint.read_field(tile, static_cast<int>(transit));
      const Bytes sent = grid::items_in_transit(std::as_bytes(std::span(*parcels)), fields[nth]);
      if (!sent.empty()) packed = share(*packed + sent);
    }
    return selection.cut(nth, tile, packed);
  };
}

ExportFolder ExportFolder::create(std::shared_ptr<Disk> disk, const wire::Manifest& manifest,
                                  const Skeleton& skeleton, std::uint64_t share_bytes) {
  wire::ExportPlan plan;
  plan.set_job_id(manifest.job_id());
  plan.set_checkpoint(manifest.name());
  *plan.mutable_snapshot() = manifest.snapshot();
  BELLOWS_CHECK(std::ssize(skeleton.offsets) >= plan.snapshot().fields_size());
  const auto tables = skeleton.offsets.begin() + plan.snapshot().fields_size();
  plan.mutable_offsets()->Assign(skeleton.offsets.begin(), tables);
  plan.mutable_table_offsets()->Assign(tables, skeleton.offsets.end());
  plan.set_shares(count_shares({manifest.schema(), manifest.snapshot()}, skeleton, share_bytes));
  write_skeleton(*disk, kDraft, skeleton);
  for (std::uint32_t share = 0; share < plan.shares(); ++share) {
    disk->create(mark_of(share, kFree));
    disk->create(mark_of(share, kCrcs));
  }
  write_verified(*disk, kPlan, "new", with_checksum(plan.SerializeAsString(), kPlan));
  return {std::move(disk), std::move(plan)};
}

ExportFolder ExportFolder::open(std::shared_ptr<Disk> disk) {
  auto bytes = read_file(*disk, kPlan);
  if (!bytes) throw Error("the export is over, or its folder cannot be seen from this machine");
  wire::ExportPlan plan;
  if (!plan.ParseFromString(without_checksum(std::move(*bytes), kPlan)) ||
      plan.offsets_size() != plan.snapshot().fields_size() || plan.shares() > kMostShares) {
    throw Damage("the export's plan is damaged");
  }
  return {std::move(disk), std::move(plan)};
}

std::optional<std::uint32_t> ExportFolder::write_any(CheckpointReader& checkpoint,
                                                     std::uint64_t random) const {
  const std::set<std::uint32_t> listed = marked({kFree});
  const std::vector<std::uint32_t> free(listed.begin(), listed.end());
  for (std::size_t tried = 0; tried < free.size(); ++tried) {
    const std::uint32_t share = free[(random + tried) % free.size()];
    if (!try_mark(share, kFree, kTaken)) continue;
    try {
      assemble(checkpoint, {share, plan_.shares()});
    } catch (const Error&) {
      try_mark(share, kTaken, kFree);
      throw;
    }
    try_mark(share, kTaken, kDone);
    return share;
  }
  return std::nullopt;
}

bool ExportFolder::check_any(CheckpointReader& checkpoint, std::uint64_t random) const {
  if (done().size() < plan_.shares()) return false;
  const std::set<std::uint32_t> listed = marked({kDone});
  const std::vector<std::uint32_t> unchecked(listed.begin(), listed.end());
  for (std::size_t tried = 0; tried < unchecked.size(); ++tried) {
    const std::uint32_t share = unchecked[(random + tried) % unchecked.size()];
    if (!try_mark(share, kDone, kChecking)) continue;
    std::string note = std::to_string(share);
    for (const auto& [offset, crc] : check(checkpoint, share))
      note += fmt::format("-{}-{}", offset, crc);
    const std::string path = mark_of(share, kCrcs);
    // Not by create(), which would bring back the folder of an export that is over.
    const auto file = disk_->patch(path);
    file->write_at(0, with_checksum(note, path));
    file->sync();
    try_mark(share, kChecking, kChecked);
    return true;
  }
  return false;
}

ArrayCrcs ExportFolder::check(CheckpointReader& checkpoint, std::uint32_t share) const {
  return assemble(checkpoint, {share, plan_.shares(), true});
}

std::optional<ArrayCrcs> ExportFolder::crcs_of(std::uint32_t share) const try {
  const std::string path = mark_of(share, kCrcs);
  const auto numbers = numbers_in(without_checksum(read_file(*disk_, path).value_or(""), path));
  ArrayCrcs crcs;
  for (std::size_t nth = 2; nth < numbers.size(); nth += 2)
    crcs[numbers[nth - 1]] = static_cast<std::uint32_t>(numbers[nth]);
  return crcs;
} catch (const Error&) {
  return std::nullopt;
}

ArrayCrcs ExportFolder::assemble(CheckpointReader& checkpoint, Assembler::Share share) const {
  const wire::Manifest& manifest = checkpoint.manifest();
  if (manifest.job_id() != plan_.job_id()) throw Error("the export is of another job");
  const grid::Selection selection(manifest.schema(), plan_.snapshot());
  std::vector<std::uint64_t> offsets(plan_.offsets().begin(), plan_.offsets().end());
  offsets.insert(offsets.end(), plan_.table_offsets().begin(), plan_.table_offsets().end());
  if (offsets.size() != count_offsets(selection)) throw Damage("the export's plan is damaged");
  const Cells cells = cells_of(checkpoint, plan_.snapshot());
  Assembler assembler(disk_, kDraft, selection, std::move(offsets), share);
  while (!assembler.is_done()) assembler.write(cells);
  return assembler.array_crcs();
}

std::set<std::uint32_t> ExportFolder::done() const {
  return marked({kDone, kChecking, kChecked});
}

std::set<std::uint32_t> ExportFolder::checked() const {
  return marked({kChecked});
}

bool ExportFolder::is_being_written() const {
  return !marked({kTaken}).empty();
}

std::set<std::uint32_t> ExportFolder::marked(std::initializer_list<std::string_view> marks) const {
  std::set<std::uint32_t> shares;
  for (const std::string& name : disk_->list("")) {
    if (std::ranges::none_of(marks, [&](auto mark) { return name.ends_with(mark); })) continue;
    const auto numbers = numbers_in(name.substr(0, name.rfind('.')));
    if (numbers.size() == 1 && numbers[0] < plan_.shares()) shares.insert(numbers[0]);
  }
  return shares;
}

/// It fails if another writer was quicker, or the folder is gone.
bool ExportFolder::try_mark(std::uint32_t share, std::string_view from, std::string_view to) const {
  try {
    disk_->rename(mark_of(share, from), mark_of(share, to));
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace bellows::store

#include "hdf5/export.hpp"

#include <unistd.h>

#include <atomic>
#include <future>
#include <vector>

#include "base/check.hpp"
#include "hdf5/skeleton.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/snapshot/xdmf.hpp"

namespace bellows::hdf5 {
namespace {

void write_file(store::CheckpointReader& checkpoint, const wire::Manifest& manifest,
                const std::shared_ptr<store::Disk>& disk, const std::string& path,
                unsigned threads) {
  const grid::Selection selection(manifest.schema(), manifest.snapshot());
  const store::Cells cells = [&](int nth, TileId tile) {
    const auto field = static_cast<int>(manifest.snapshot().fields(nth));
    return selection.cut(nth, tile, checkpoint.read_field(tile, field));
  };
  const store::Skeleton skeleton = lay_out(manifest, cells);
  const auto file = disk->patch(path);
  for (const auto& [offset, bytes] : skeleton.pieces) file->write_at(offset, bytes);
  std::atomic<bool> has_failed = false;
  const auto write_share = [&](unsigned share) {
    try {
      store::Assembler assembler(disk, path, selection, skeleton.offsets, {share, threads});
      while (!assembler.is_done() && !has_failed) assembler.write(cells);
    } catch (...) {
      has_failed = true;
      throw;
    }
  };
  std::vector<std::future<void>> shares;
  shares.reserve(threads);
  for (unsigned share = 0; share < threads; ++share)
    shares.push_back(std::async(std::launch::async, write_share, share));
  for (auto& share : shares) share.get();
}

}  // namespace

void export_checkpoint(store::CheckpointReader& checkpoint, const std::filesystem::path& path,
                       const std::vector<std::uint32_t>& fields, unsigned threads) {
  const std::string name = path.filename();
  const std::string index = path.filename().replace_extension(".xdmf");
  if (name.empty() || name == index)
    throw Error("cannot export to {}: name a .h5 file", path.native());
  wire::Manifest manifest = checkpoint.manifest();
  auto& chosen = *manifest.mutable_snapshot()->mutable_fields();
  chosen.Assign(fields.begin(), fields.end());
  for (int field = 0; fields.empty() && field < manifest.schema().fields_size(); ++field)
    chosen.Add(field);

  const auto disk = store::posix_disk(std::filesystem::absolute(path).parent_path());
  const std::string tag = std::to_string(::getpid());
  try {
    store::replace_file(*disk, name, tag, [&](store::Disk::Writer&) {
      write_file(checkpoint, manifest, disk, store::draft_path(name, tag), threads);
    });
    store::replace_file(*disk, index, tag, store::xdmf_of_one(manifest, name));
  } catch (const Error& error) {
    throw Error("cannot export to {}: {}", path.native(), error.what());
  }
}

}  // namespace bellows::hdf5

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "protocol/work/move/seed.hpp"
#include "store/disk/disk.hpp"

// A *audit sample* is all that went into one superstep of one tile, and a hash of what came out. As
// cargo it is a seed, and then any large faces. One of the job's first superstep may lack
// the seed, which the program's start makes again. None of this is for the protocol's thread.
namespace bellows::protocol {

Cargo pack_audit_sample(PinnedSeed seed, std::vector<grid::Face> faces,
                        wire::AuditSample audit_sample);

struct UnpackedAuditSample {
  wire::AuditSample audit_sample;
  /// It may run the program's start, so it is for a compute thread. The engine must outlive it.
  std::function<std::shared_ptr<grid::Tile>()> make_tile;
  std::vector<std::pair<grid::Side, SharedBytes>> faces;
};
UnpackedAuditSample unpack_audit_sample(const grid::Engine& engine, Cargo cargo);
/// Runs the program's kernel, and gives both results.
wire::Comparison compute_again(const UnpackedAuditSample& unpacked);

/// The file is the length of an offer, that offer with a checksum, and then the pieces.
void write_audit_sample(store::Disk& disk, const std::string& path, const Cargo& cargo);
Cargo read_audit_sample(store::Disk& disk, const std::string& path);

}  // namespace bellows::protocol

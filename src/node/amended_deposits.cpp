#include "node/amended_deposits.hpp"

#include <algorithm>
#include <exception>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "node/machine.hpp"
#include "protocol/core/deposits.hpp"
#include "protocol/work/audit/audit_sample.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::node {
namespace {

bool agrees(const grid::Engine& engine, store::Disk& job, const std::string& path) {
  const wire::Comparison comparison = protocol::compute_again(
      protocol::unpack_audit_sample(engine, protocol::read_audit_sample(job, path)));
  return comparison.hash() == comparison.owners_hash();
}

bool is_of_this_program_too(const grid::Engine& engine, store::Disk& job,
                            const std::string& path) try {
  return agrees(engine, job, path);
} catch (const std::exception&) {
  return false;
}

/// Of the same tile, and in the same owner's name. Nothing if no superstep is left.
std::optional<protocol::Cargo> take_next_superstep(const grid::Engine& engine,
                                                   store::CheckpointReader& checkpoint,
                                                   wire::AuditSample audit_sample) {
  const wire::Cursor& at = checkpoint.manifest().cursor();
  const grid::Decision next =
      engine.take_over(at.step(), at.globals(), at.trail(), grid::chapters_in(at.chapters()));
  if (!next.phase) return std::nullopt;
  const auto restore = [&](TileId tile) {
    return engine.unpack(tile, at.step(), checkpoint.read(tile), {});
  };
  const TileId id = audit_sample.tile();
  std::vector<grid::Face> faces;
  for (grid::Side side = 0; side < engine.side_count(); ++side) {
    if (const auto neighbour = engine.neighbour(id, side))
      faces.push_back(restore(*neighbour)->face(engine.side_count() - 1 - side));
  }
  audit_sample.clear_faces();
  audit_sample.clear_sides_in_pieces();
  auto& cursor = *audit_sample.mutable_cursor() = {};
  cursor.set_step(at.step());
  cursor.set_phase(*next.phase);
  cursor.set_globals(next.globals);
  cursor.set_is_debut(next.is_debut);
  const auto pack = [&] {
    const auto tile = restore(id);
    protocol::PinnedSeed seed = protocol::pin_seed(*tile, engine.field_count());
    protocol::omit_idle_frames(engine, cursor, seed);
    return protocol::pack_audit_sample(std::move(seed), faces, audit_sample);
  };
  const Seconds began_at = steady_seconds();
  audit_sample.set_hash(
      protocol::compute_again(protocol::unpack_audit_sample(engine, pack())).hash());
  audit_sample.set_took_s(steady_seconds() - began_at);
  return pack();
}

}  // namespace

bool agrees_with_deposits(const grid::Engine& engine, store::Disk& job, std::uint32_t amendments) {
  std::string trouble;
  for (const auto& audit_sample : protocol::list_deposits(job, amendments).audit_samples) {
    try {
      if (!agrees(engine, job, audit_sample.path)) return false;
    } catch (const std::exception& error) {
      trouble = error.what();
    }
  }
  if (!trouble.empty()) throw Error("{}", trouble);
  return true;
}

void hand_on_deposit(const grid::Engine& engine, const std::shared_ptr<store::Disk>& job,
                     const std::string& path, const wire::Candidacy& asked, bool is_alike) {
  const std::uint32_t amendments = asked.settings().amendments();
  const auto audit_samples = protocol::list_deposits(*job, amendments - 1).audit_samples;
  const auto earlier =
      std::ranges::find(audit_samples, path, &protocol::Deposits::AuditSample::path);
  if (earlier == audit_samples.end()) return;
  const std::string new_path = earlier->path_under(amendments);
  protocol::Cargo earlier_cargo = protocol::read_audit_sample(*job, path);
  wire::AuditSample audit_sample;
  if (!audit_sample.ParseFromString(earlier_cargo.audit_sample)) throw Error("{} is damaged", path);
  // This machine vouches for it, and may or may not be the owner's.
  const std::string owner =
      audit_sample.owner_name().substr(0, audit_sample.owner_name().find(" (or "));
  audit_sample.set_owner_name(fmt::format("{} (or `amend` on {})", owner, host_name()));
  if (is_alike && is_of_this_program_too(engine, *job, path)) {
    earlier_cargo.audit_sample = audit_sample.SerializeAsString();
    return protocol::write_audit_sample(*job, new_path, earlier_cargo);
  }
  const auto checkpoint = store::Checkpoints(job).open(asked.checkpoint());
  if (const auto cargo = take_next_superstep(engine, *checkpoint, std::move(audit_sample)))
    protocol::write_audit_sample(*job, new_path, *cargo);
}

}  // namespace bellows::node

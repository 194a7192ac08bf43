#include "protocol/work/audit/judge.hpp"

#include <algorithm>
#include <utility>

#include "protocol/work/audit/audit_sample.hpp"

namespace bellows::protocol {

void Judge::advance() {
  const auto& order = context_.order();
  const auto audit = order.era() == context_.record().era() ? order.audit().id() : 0;
  if (std::exchange(audit_, audit) == audit) return;
  receiver_.cancel_if([](const wire::Pull& pull) { return pull.audit() != 0; });
  if (context_.report().has_opinion()) context_.edit_report().clear_opinion();
  if (audit == 0) return;
  for (const auto& debt : order.audit().pending()) {
    if (debt.judge() == context_.self()) read(debt.path());
  }
  if (const NodeId owner = whom_to_judge(); owner != 0) fetch(owner);
}

/// Zero for nobody.
NodeId Judge::whom_to_judge() const {
  const auto& audit = context_.order().audit();
  if (std::ranges::count(audit.judges(), context_.self()) > 0) return audit.disputed().owner();
  const auto layout = context_.layout_in_force();
  if (!layout || !audit.pending().empty()) return 0;
  const auto ring = owners_in(*layout);
  const auto self = std::ranges::find(ring, context_.self());
  if (self == ring.end()) return 0;
  const NodeId owner = ring[(self - ring.begin() + audit.offset()) % ring.size()];
  return owner == context_.self() ? 0 : owner;
}

void Judge::fetch(NodeId owner) {
  const auto& order = context_.order();
  if (!has_room_ && !order.audit().has_disputed()) return report(std::nullopt);
  const bool is_awaited = order.audit().has_disputed() || order.cursor().finished();
  Errand errand;
  errand.pull.set_purpose(is_awaited ? wire::RECLAIM : wire::SAVE);
  errand.pull.set_audit(audit_);
  errand.sources = {owner};
  errand.prepare = [](wire::Pull&) {};
  errand.deliver = [this](Cargo cargo, const auto& done) {
    done();
    cargo.pieces.empty() ? report(std::nullopt) : compute(std::move(cargo));
  };
  receiver_.add(std::move(errand));
}

void Judge::read(const std::string& path) {
  if (!has_room_) return report(std::nullopt);
  const auto work = [disk = context_.config().job_disk, path] {
    return read_audit_sample(*disk, path);
  };
  const auto done = [this, audit = audit_](Result<Cargo> cargo) {
    if (audit != audit_) return;
    if (cargo.value) return compute(std::move(*cargo.value));
    context_.world().log("cannot judge in an audit: " + cargo.error);
    report(std::nullopt);
  };
  context_.shared_disk().use(tasks_, "read audit sample", work, done);
}

void Judge::recheck(const Cargo& own) {
  // A tile computes in the memory that it is made of.
  const auto copy = [cargo = own]() mutable {
    check(cargo);  // A damaged audit sample says nothing of how this node computes.
    for (auto& piece : cargo.pieces) piece.bytes = Buffer::copy_of(piece.bytes.text());
    return std::move(cargo);
  };
  tasks_.run(Pool::kCopy, "copy audit sample", {}, copy, [this](Result<Cargo> cargo) {
    if (cargo.value) compute(std::move(*cargo.value));
  });
}

/// On a compute thread, since a program that is given one thread may count on that.
void Judge::compute(Cargo cargo) {
  const auto computed = [this, audit = audit_](Result<wire::Comparison> result) {
    if (!result.value) context_.world().log("cannot judge in an audit: " + result.error);
    const bool is_proved = result.kind != wire::Fault::IMPURITY || context_.works_from() != kNoStep;
    if (result.kind != wire::Fault::FAILURE && is_proved)
      context_.report_fault(result.thrown(), context_.order().cursor().step());
    if (result.value) {
      result.value->set_has_worked(context_.works_from() != kNoStep);
      if (result.value->hash() != result.value->owners_hash())
        context_.report_difference(*result.value);
    }
    if (audit == audit_) report(std::move(result.value));
  };
  const auto unpacked = [this, computed, audit = audit_](Result<UnpackedAuditSample> result) {
    if (audit != audit_) return;
    if (!result.value) return computed({.error = result.error});
    const TileId tile = result.value->audit_sample.tile();
    const auto expected = context_.expect_call(result.value->audit_sample.took_s());
    auto work = [unpacked = std::move(*result.value), expected] { return compute_again(unpacked); };
    tasks_.run(Pool::kCompute, "compute", tile, std::move(work), computed);
  };
  auto work = [engine = context_.config().engine, cargo = std::move(cargo)]() mutable {
    return unpack_audit_sample(*engine, std::move(cargo));
  };
  tasks_.run(Pool::kCopy, "unpack audit sample", {}, std::move(work), unpacked);
}

void Judge::report(std::optional<wire::Comparison> comparison) {
  has_rechecked_ = audit_ == 0;
  if (has_rechecked_) return;
  auto& opinion = *context_.edit_report().mutable_opinion() = {};
  opinion.set_audit(audit_);
  if (comparison) *opinion.mutable_comparison() = std::move(*comparison);
}

}  // namespace bellows::protocol

#include "protocol/work/save/link_test.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "protocol/core/memory.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

void LinkTest::advance() {
  if (!context_.is_stepping() ||
      std::ranges::count(context_.order().link_tests(), context_.self()) == 0) {
    if (context_.report().has_sample_s()) context_.edit_report().clear_sample_s();
    return end();
  }
  if (layout_ != context_.record().layout().number()) end();
  if (awaited_ == 0 && context_.due(next_at_)) begin();
}

/// Two owners are asked, so that a fault of this node is not taken for one of theirs.
void LinkTest::begin() {
  layout_ = context_.record().layout().number();
  auto owners = owners_in(context_.record().layout());
  const auto first = context_.view().position(context_.self()).value_or(0) % owners.size();
  std::ranges::rotate(owners, owners.begin() + static_cast<std::ptrdiff_t>(first));
  asked_ = awaited_ = std::min<std::size_t>(2, owners.size());
  offered_at_ = kNever;
  for (std::size_t nth = 0; nth < asked_; ++nth) {
    Errand errand;
    errand.pull.set_purpose(wire::SAVE);
    errand.pull.set_is_sample(true);
    errand.sources = {owners[nth]};
    errand.prepare = [](wire::Pull& /*pull*/) {};
    errand.offered = [this] { offered_at_ = std::min(offered_at_, context_.now()); };
    errand.deliver = [this](const Cargo& /*cargo*/, const auto& done) {
      done();
      arrived();
    };
    receiver_.add(std::move(errand));
  }
}

void LinkTest::arrived() {
  if (--awaited_ > 0) return;
  const Seconds took = context_.now() - offered_at_;
  context_.edit_report().set_sample_s(took / static_cast<double>(asked_));
  next_at_ = context_.after(tuning::kProbeInterval + tuning::kRestAfterSamples * took);
}

void LinkTest::end() {
  if (std::exchange(awaited_, 0) > 0)
    receiver_.cancel_if([](const wire::Pull& pull) { return pull.is_sample(); });
}

void LinkTest::load(NodeId /*receiver*/, const wire::Pull& pull, Loaded loaded) {
  const auto make = [size = sample_bytes(context_.engine())] {
    const Buffer bytes = Buffer::zeroed(size);
    return Cargo{.pieces = {{.hash = hash_bytes(bytes.text()), .bytes = bytes}}};
  };
  tasks_.run(Pool::kCopy, "fetch", pull.tile(), make,
             [loaded](Result<Cargo> cargo) { loaded(std::move(cargo.value)); });
}

}  // namespace bellows::protocol

#pragma once

#include "protocol/bulk/receiver.hpp"
#include "protocol/bulk/sender.hpp"

namespace bellows::protocol {

/// While the order names this node for a link test, it fetches samples from owners as it would
/// their saved copies, and reports how long that took. Every node serves samples.
class LinkTest : public Supply {
 public:
  LinkTest(Context& context, Receiver& receiver)
      : context_(context), receiver_(receiver), tasks_(context.world()) {}

  void advance();

  Stock stock(NodeId /*receiver*/, const wire::Pull& /*pull*/) const override {
    return Stock::kHere;
  }
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

 private:
  void begin();
  void end();
  void arrived();

  Context& context_;
  Receiver& receiver_;
  Tasks tasks_;
  std::uint64_t layout_ = 0;  ///< Whose owners are being asked.
  std::size_t asked_ = 0;
  std::size_t awaited_ = 0;
  Seconds offered_at_ = kNever;
  Seconds next_at_ = 0;
};

}  // namespace bellows::protocol

#pragma once

#include "protocol/world.hpp"

namespace bellows::protocol {

/// Does nothing that it is asked to. Its clock moves only when the test moves it.
class StillWorld : public World {
 protected:
  Seconds now() const override { return clock_; }
  Seconds unix_time() const override { return clock_; }
  void send(const wire::Peer&, wire::Lane, const wire::Message&) override {}
  void disconnect(NodeId) override {}
  void serve(std::shared_ptr<KernelSource>, std::function<void()> /*collect*/) override {}
  void with_source_locked(const std::function<void()>&) override {}
  void run(Task) override {}
  std::optional<wire::Fault> watch_calls() override { return {}; }
  void read_ledger(LedgerCallback) override {}
  void swap_ledger(std::string, LedgerEntry, LedgerCallback) override {}
  void log(const std::string&) override {}
  void stop(Outcome) override {}

  Seconds clock_ = 0;
};

}  // namespace bellows::protocol

#pragma once

#include "script.hpp"

namespace bellows::sim {

/// For stories that hold a rollback against the last save that the history has reported.
class PromiseScript : public Script {
 protected:
  void begin(int nodes, int spare_machines = 0, int rack_size = 0) {
    prepare_ = [this] { cluster().add(saves_); };
    Script::begin(nodes, spare_machines, rack_size);
  }
  Step saved_step() const { return saves_.last; }
  void expect_to_go_on_from(Step promised) {
    ASSERT_GT(promised, 0U);
    run_until_event("rollback");
    EXPECT_GE(restored_step(), promised);
  }

 private:
  struct Saves : sim::Watcher {
    void on_event(const wire::Event& event) override {
      if (event.event() == "saved") last = event.step();
    }
    Step last = 0;
  } saves_;
};

}  // namespace bellows::sim

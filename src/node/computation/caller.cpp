#include "node/computation/caller.hpp"

#include "grid/call.hpp"

namespace bellows::node {
namespace {

thread_local std::atomic<bool> is_inside = false;
thread_local Work inherited_work = Work::kRuntime;

}  // namespace

Work own_work() {
  return grid::own_call() ? Work::kProgram : inherited_work;
}

void set_own_work(Work work) {
  inherited_work = work;
}

Inside::Inside() : was_(is_inside) {
  is_inside.store(true, std::memory_order_release);
}

Inside::~Inside() {
  is_inside.store(was_, std::memory_order_release);
}

const std::atomic<bool>& Inside::flag() {
  return is_inside;
}

}  // namespace bellows::node

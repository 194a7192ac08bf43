#include "sim/checks/wrong_node.hpp"

#include <algorithm>
#include <utility>

namespace bellows::sim {
namespace {

bool mentions(const std::string& text, const std::string& words) {
  return text.find(words) != std::string::npos;
}

Machine& draw_machine(Cluster& cluster) {
  return cluster.machines()[cluster.random().below(cluster.machines().size())];
}

}  // namespace

WrongNode::WrongNode(Cluster& cluster) : cluster_(cluster), machine_(draw_machine(cluster)) {
  Random& random = cluster.random();
  if (random.chance(0.7)) from_ = random.uniform(0, cluster.scenario().busy_s / 2);
  if (random.chance(0.6)) lasts_ = random.spread(1e-3, 10);
  // A passing fault that meets no move is seldom seen, and then there is nothing to check.
  awaits_a_move_ = random.chance(0.7);
  machine_.errs = [this] { return errs(); };
}

bool WrongNode::errs() {
  if (cluster_.now() < from_) return false;
  if (awaits_a_move_ && cluster_.record().resizes().empty()) return false;
  if (std::exchange(awaits_a_move_, false)) from_ = cluster_.now();
  if (cluster_.now() > from_ + lasts_) return false;
  cluster_.note("{} computes wrongly", machine_.name);
  return true;
}

void WrongNode::on_record(const wire::Record& /*before*/, const wire::Record& written) {
  has_worked_ = has_worked_ || std::ranges::any_of(written.members(), [&](const auto& member) {
                  return member.working() && member.info().name() == machine_.name;
                });
}

void WrongNode::on_event(const wire::Event& event) {
  const std::string& why = event.why();
  was_seen_ = was_seen_ || mentions(why, "differ");
  if (event.event() == "sick" && mentions(why, "differ") && event.node() != machine_.name)
    cluster_.fail("blame: {} was retired: {}", event.node(), why);
  // A job that is given one node at a time can never settle it.
  if (event.event() == "suspended" && mentions(why, "no third node"))
    has_stopped_ = ++times_unsettled_ == 2;
  if (event.event() == "suspended" && mentions(why, "no checkpoint is from before"))
    has_stopped_ = true;
  if (event.event() == "failed") check_blame(why);
  if (event.event() != "finished" ||
      event.digest() == cluster_.scenario().workload.run_serially().digest)
    return;
  is_wrong_unseen_ = !was_seen_;
  if (was_seen_)
    cluster_.fail("answer: a difference was seen, and the job finished with a wrong digest");
}

void WrongNode::check_blame(const std::string& why) {
  has_stopped_ = true;
  if (!has_worked_) cluster_.fail("blame: the job failed for a node that never worked: {}", why);
  if (mentions(why, "computes differently") && !why.starts_with("node " + machine_.name + " "))
    cluster_.fail("blame: {}", why);
}

}  // namespace bellows::sim

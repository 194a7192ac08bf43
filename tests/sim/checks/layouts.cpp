#include <algorithm>
#include <map>
#include <set>

#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

using Owners = std::vector<NodeId>;

class LayoutCheck : public Watcher {
 public:
  explicit LayoutCheck(Cluster& cluster) : cluster_(cluster) {}

  void on_record(const wire::Record& /*before*/, const wire::Record& written) override {
    const wire::Layout& layout = written.layout();
    Owners owners;
    for (const auto owner : layout.owners())
      owners.push_back(layout.nodes(static_cast<int>(owner)));
    committed_[layout.number()].insert(std::move(owners));
  }

  void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds) override {
    const wire::JobStatus& status = reply.status();
    if (!asked.has_status()) return;
    if (status.layout() < seen_number_) {
      cluster_.fail("layouts: {} was shown after {}", status.layout(), seen_number_);
    }
    if (status.owners().empty()) return;
    Owners owners;
    for (const auto owner : status.owners()) {
      owners.push_back(std::cmp_less(owner, status.nodes_size())
                           ? status.nodes(static_cast<int>(owner)).info().id()
                           : 0);
    }
    const bool whole = owners.size() == cluster_.scenario().kernel_s.size();
    if (!whole || !committed_[status.layout()].contains(owners)) {
      cluster_.fail("layouts: what was shown as {} was never committed", status.layout());
    }
    if (status.layout() == seen_number_ && owners != seen_owners_) {
      cluster_.fail("layouts: two were shown as {}", seen_number_);
    }
    seen_number_ = status.layout();
    seen_owners_ = std::move(owners);
    const auto lacks_a_copy = [](const auto& holders) { return holders.nodes_size() < 2; };
    const bool claims_two_copies =
        status.state() == wire::RUNNING && status.saved_step() > 0 && !status.exposed();
    if (claims_two_copies && std::ranges::any_of(status.holders(), lacks_a_copy)) {
      cluster_.fail("layouts: a copy of save {} is missing, and status hides it",
                    status.saved_step());
    }
  }

  void on_end(const std::vector<wire::Event>& history) override {
    std::set<std::uint64_t> begun;
    std::set<std::uint64_t> open;
    std::uint64_t stepping = 0;
    for (const wire::Event& event : history) {
      const std::string& kind = event.event();
      if (kind == "resize_begin" &&
          !(begun.insert(event.resize()).second && open.insert(event.resize()).second)) {
        cluster_.fail("layouts: resize {} began twice", event.resize());
      }
      if ((kind == "resize_commit" || kind == "resize_abort") && open.erase(event.resize()) == 0) {
        cluster_.fail("layouts: {} of {}, which was not under way", kind, event.resize());
      }
      if (kind != "step") continue;
      if (event.layout() < stepping || !committed_.contains(event.layout())) {
        cluster_.fail("layouts: step {} ran under {}, after {}", event.step(), event.layout(),
                      stepping);
      }
      stepping = event.layout();
    }
    if (!open.empty()) cluster_.fail("layouts: resize {} never ended", *open.begin());
  }

 private:
  Cluster& cluster_;
  /// A ledger that went back may take a number twice, as long as nobody saw the first.
  std::map<std::uint64_t, std::set<Owners>> committed_;
  std::uint64_t seen_number_ = 0;
  Owners seen_owners_;
};

}  // namespace

std::unique_ptr<Watcher> check_layouts(Cluster& cluster) {
  return std::make_unique<LayoutCheck>(cluster);
}

}  // namespace bellows::sim

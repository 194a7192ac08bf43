#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <unordered_map>
#include <vector>

#include "scale/meter.hpp"
#include "scale/story.hpp"
#include "scale/timesheet.hpp"
#include "sim/actors/client.hpp"

namespace bellows::sim {

/// Plays a story's acts, with a rest before and after each, and times them.
class Director : public Watcher {
 public:
  Director(Cluster& cluster, const Story& story);

  const nlohmann::json& figures() const { return figures_; }

  void on_record(const wire::Record& before, const wire::Record& written) override;
  void on_event(const wire::Event& event) override;
  void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds asked_at) override;
  void on_delivery(NodeId from, const Process& to, const wire::Message& message) override;
  void on_exit(const Process& process, const protocol::Outcome& outcome) override;

 private:
  struct Superstep {
    Seconds took = 0;
    std::uint32_t nodes = 0;
  };
  /// The act under way, or the one before this rest.
  struct Scene {
    Seconds boundary = 0;  ///< The last before the act.
    Seconds began_at = 0;
    Seconds cues_end_at = 0;
    Seconds crashed_at = 0;
    double held_node_s = 0;  ///< Since `boundary`, by those that have exited.
    Superstep before;        ///< The median at rest.
    std::vector<Superstep> steps;
    std::map<const Process*, Seconds> signalled_at;
    std::vector<Seconds> releases;  ///< Each from when that node was asked for.
    /// For each node that stays, the seconds of its link that tiles took, in each second.
    std::map<NodeId, std::vector<double>> received;
    /// Those that own nothing yet, with when each was started.
    std::vector<std::pair<Process*, Seconds>> newcomers;
    std::vector<Seconds> waits;  ///< Of the others, from then until they were in use.
    nlohmann::json figures = {{"resizes", 0}, {"aborts", 0}, {"warnings", 0}, {"rollbacks", 0}};
  };

  double draw_slowdown();
  void vary_speed(Machine& machine, double its_own);
  void begin(const Act& act, const Superstep& before);
  void grant(const Act& act);
  void signal(const Act& act);
  void slow_down(const Act& act);
  void crash(const Act& act);
  void power_off(const std::string& name);
  void step_ended(const wire::Event& event);
  void note_newcomers_in_use(std::uint64_t layout);
  bool is_at_rest(const wire::Event& step) const;
  Seconds held_s(const Process& process) const;
  void end_scene();
  void judge_links(Seconds release_s);
  void end_rest();
  void judge_stalls(const Superstep& after);

  Cluster& cluster_;
  const Story& story_;
  Meter meter_;
  Client client_;
  Timesheet timesheet_{cluster_, story_.verbose};
  nlohmann::json figures_;

  std::size_t next_act_ = 0;
  std::size_t next_machine_ = 0;
  std::optional<Scene> scene_;
  bool resting_ = true;
  std::vector<Superstep> rest_;
  std::optional<Seconds> last_end_;
  std::unordered_map<NodeId, std::uint64_t> first_layouts_;  ///< In which each node had tiles.
};

}  // namespace bellows::sim

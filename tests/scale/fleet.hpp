#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "scale/story.hpp"
#include "scale/timesheet.hpp"
#include "sim/actors/client.hpp"

namespace bellows::sim {

/// Plays a story's stream of reclaims, and measures how much the job gets done meanwhile.
class Fleet : public Watcher {
 public:
  Fleet(Cluster& cluster, const Story& story);

  /// How many machines the stream brings in.
  static int replacements(const Stream& stream);

  nlohmann::json figures() const { return {{"stream", figures_}}; }

  void on_event(const wire::Event& event) override;
  void on_exit(const Process& process, const protocol::Outcome& outcome) override;

 private:
  void begin();
  void take_turn(int turn);
  void give_notice(const std::vector<Machine*>& taken);
  void add_machine();
  void await_hiccup();
  void end();
  void count(const char* name) { figures_[name] = figures_[name].get<int>() + 1; }
  void note_most(const char* name, Seconds time);

  Cluster& cluster_;
  const Story& story_;
  const Stream& stream_ = story_.stream;
  Client client_;
  Timesheet timesheet_{cluster_, story_.verbose};
  std::size_t next_machine_ = 0;
  std::vector<Machine*> spot_;  ///< Those that have not been asked for.
  std::map<const Process*, Seconds> asked_at_;
  std::vector<Seconds> releases_;
  bool is_scheduled_ = false;
  bool is_on_ = false;
  double held_node_s_ = 0;
  Step first_step_ = 0;
  Step step_ = 0;
  Seconds stepped_at_ = 0;
  Seconds saved_at_ = 0;
  nlohmann::json figures_ = {{"resizes", 0}, {"aborts", 0},  {"rollbacks", 0}, {"killed", 0},
                             {"saves", 0},   {"exposed", 0}, {"warnings", 0},  {"checkpoints", 0}};
};

}  // namespace bellows::sim

#pragma once

#include <map>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"

namespace bellows::protocol {

/// Lets the newcomers of a rack seed a few at a time, if their uplink cannot serve them all.
///
/// Once a tile is seeded, its faces cross the uplink in every superstep. If all newcomers seed at
/// once, each is slow and half done for long, and following them leaves no room for seeds.
class Turns {
 public:
  Turns(Office& office, const Survey& survey) : office_(office), survey_(survey) {}

  /// Whether a wave about to begin has enough newcomers in any one rack for this to matter.
  bool are_needed(const wire::Resize& wave) const;

  /// Names, in the order, who may seed.
  void review();

 private:
  struct Limit {
    int per_rack = 2;
    double best_rate = 0;  ///< Of a newcomer, on average.
    Seconds next_look = 0;
  };

  void widen_if_links_keep_up(const wire::Resize& wave, const std::string& turns,
                              Limit& limit) const;
  std::string choose(const wire::Resize& wave, std::string turns, int per_rack) const;

  Office& office_;
  const Survey& survey_;
  std::map<std::uint64_t, Limit> limits_;
};

}  // namespace bellows::protocol

#pragma once

#include <atomic>
#include <cstdint>
#include <deque>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"

namespace bellows::node {

/// Chooses calls for spot checks of any_box(). The likeliest slip is to serve all of a list of
/// sources or receivers in every box. Few tiles have such items, and samples might take hours to
/// reach one. So for each list that the phase reads, a call that has items is checked in the
/// phase's debut, and again in its 4th superstep, its 16th and so on, since many sources start from
/// zero. Thread-safe.
class ListRota {
 public:
  ListRota(const grid::Definition& definition, const grid::PhaseSpec& phase);

  bool is_due(grid::KernelContext& call);

 private:
  static constexpr Step kNever = ~Step{0};

  struct Turn {
    std::uint32_t list = 0;
    std::atomic<Step> age = 1;  ///< Of the phase, in supersteps.
  };

  std::atomic<Step> debut_ = kNever;
  std::deque<Turn> turns_;
};

}  // namespace bellows::node

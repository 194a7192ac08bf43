#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/work/tiles/dataflow.hpp"

namespace bellows::protocol {

/// A node that dies takes its audit sample along, and leaves its results in the save. So just after
/// each save it hashes the first result of each phase without reductions, and sends that
/// *fingerprint* to the tile's keeper. If the owner is lost, the keeper computes that very
/// superstep again, and compares.
class Fingerprints {
 public:
  struct Held {
    wire::Comparison comparison;  ///< The owner's half.
    Step from = 0;                ///< The step of the save that was kept when it came.
  };
  /// Like the copies that they go with, they outlast the era.
  using Kept = std::map<std::pair<Step, TileId>, Held>;

  Fingerprints(Context& context, Kept& kept) : context_(context), kept_(kept) {}

  /// As the order's supersteps begin.
  void choose();
  /// They end sooner. What was to be taken in the rest is taken later.
  void cut_short();
  /// The order's supersteps that want one, of any tile, and those that are to be compared.
  std::vector<Probe> probes() const;
  /// Some of the order's supersteps are to be compared, each on one particular tile.
  bool is_comparing() const { return is_comparing_; }
  bool wants(TileId tile, Step step) const;
  /// Of an owned tile's result.
  void hashed(TileId tile, const wire::Cursor& cursor, std::uint64_t hash);

  void receive(NodeId from, wire::Comparison fingerprint);

 private:
  void send(wire::Comparison fingerprint);
  void compare(const Held& held, std::uint64_t hash);

  Context& context_;
  Kept& kept_;
  std::pair<Step, std::uint64_t> save_;  ///< The step and the layout of the latest.
  std::set<std::uint32_t> phases_;       ///< That have run since.
  std::set<Step> to_take_;
  bool is_comparing_ = false;
};

}  // namespace bellows::protocol

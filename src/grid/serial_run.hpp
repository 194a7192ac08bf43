#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "grid/engine.hpp"

namespace bellows::grid {

/// A whole job on one thread: what a run on any number of nodes must equal.
class SerialRun {
 public:
  explicit SerialRun(std::shared_ptr<const Engine> engine);

  Step step() const { return step_; }
  bool finished() const { return !decision_.phase; }

  /// The last one made, with the output of the last superstep.
  const Decision& decision() const { return decision_; }

  const Tile& tile(TileId id) const { return *tiles_.at(id); }

  /// Runs one superstep. Throws Error if the program does.
  void advance();
  /// The first half of that, after which the run cannot go on.
  Partial compute_tiles();

  std::string digest() const;

 private:
  void post(std::vector<Face> faces);

  std::shared_ptr<const Engine> engine_;
  std::vector<std::unique_ptr<Tile>> tiles_;
  std::array<std::vector<std::vector<Face>>, 2> inboxes_;  ///< By parity of step, then by tile.
  Decision decision_;
  Step step_ = 0;
};

}  // namespace bellows::grid

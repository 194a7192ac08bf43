#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lbfgs.hpp"
#include "premise.hpp"

namespace kestrel {

/// Changes the model, once all shots have added to the gradient.
class Update {
 public:
  Update(Program& program, const Options& options, const Bands& bands, const Fields& fields,
         const Survey& survey, const Premise& premise, const Phases& phases);

  /// Returns whether the inversion is to go on.
  bool run(Loop& loop) const;

  /// Returns to the last model that was kept, and forgets all that was learnt of the misfit.
  void begin_afresh(Loop& loop) const;

 private:
  void report(Loop& loop, bool is_first, double misfit, bool is_kept) const;
  bool fits_well_enough(const Globals& globals) const;
  void step_on(Loop& loop) const;
  bool begin_next_band(Loop& loop) const;

  void measure(Tile& tile) const;
  void descend(Tile& tile) const;
  void retreat(Tile& tile) const;

  const Bands& bands_;
  const Fields& fields_;
  const Premise& premise_;
  const Phases& phases_;
  std::optional<std::int64_t> iterations_;
  std::vector<double> least_misfits_;  ///< By band.
  std::string misfits_name_;
  bellows::Reduction<double> slope_;
  bellows::Reduction<double> steepest_;
  std::optional<Lbfgs> lbfgs_;
  std::optional<Phase> add_gradients_;
  Phase measure_, descend_, retreat_, next_band_;
};

}  // namespace kestrel

#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "input/record.hpp"
#include "place.hpp"

namespace kestrel {

/// What each recorded shot has to tell of the earth, and so how much it counts in the misfit.
/// Nothing here depends on the model, or on the scale of a shot's traces.
class Gathers {
 public:
  explicit Gathers(const Bands& bands) : bands_(bands) {}

  void begin_shot(const Place& source);
  /// To the last shot.
  void add(const Place& receiver, const Record::Reading& reading);
  /// After the last trace.
  void weigh();

  double say(int band, int shot) const { return says_[band][shot]; }

  /// See Survey.
  double misfit_of_taper(int band) const;

  /// When the shot that is heard soonest has its strong arrivals, in time steps. Nothing, if no
  /// shot can tell one model from another.
  std::optional<double> arrival_time() const;

  /// The share of all faded energy that the records' ends have lost. It is 1 if no shot is of use.
  double tapered_share() const;

  /// Why none is, as the end of a sentence about the file.
  std::string complaint() const;

  /// A line on the traces and shots that have no say, if there are any.
  std::string omissions() const;

 private:
  using Powers = std::array<double, kFrequencies>;

  /// The energies are sums over the traces of use, with their emphasis.
  struct Gather {
    /// A shot has a signature of its own, which fits what one place has heard to any model.
    double share(double part) const { return has_two_places ? part / energy : 0; }

    Place source;
    Index far_traces = 0;  ///< Beyond --min-offset, of use or not.
    Index traces = 0;
    Place receiver{};  ///< Of the last.
    bool has_two_places = false;
    double energy = 0;
    double faded = 0;
    double tapered = 0;
    std::vector<double> strength;  ///< By band: the faded energy, less what a free surface cancels.
    std::vector<Powers> observed;  ///< By band.
    std::vector<Powers> cut;       ///< Likewise, of what the taper has taken.
  };

  double most_faded_share() const;

  const Bands& bands_;
  std::vector<Gather> gathers_;
  std::vector<std::vector<double>> says_;  ///< By band and shot.
};

}  // namespace kestrel

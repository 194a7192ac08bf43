#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "place.hpp"

namespace kestrel {

/// What one receiver heard of one shot in one band. It lives in the tile that has the nearest cell.
struct Trace {
  std::int64_t shot = 0;  ///< The count runs on from one band to the next.
  Triple cell{};
  Spectrum observed{};  ///< Zeros, if a recorded trace is of no use.
};

struct Receiver {
  Place place;
  Index trace = 0;  ///< In the file.
};

/// The shots that one member works on.
struct ShotShare {
  Index member = 0;
  Index members = 1;

  bool has(Index shot) const { return shot % members == member; }
};

/// Where the shots were fired and heard.
class Survey {
 public:
  virtual ~Survey() = default;

  /// One for each shot.
  virtual const std::vector<Place>& sources() const = 0;

  /// In order of band and shot.
  virtual std::vector<Trace> traces_in(const Box& box, ShotShare share) const = 0;

  /// If even one is, all count as such.
  virtual bool has_receivers_between_cells() const { return false; }
  /// In the order of their traces.
  virtual std::span<const Receiver> receivers_between_cells(int /*shot*/) const { return {}; }

  bool has_places_between_cells() const {
    return has_receivers_between_cells() ||
           std::ranges::any_of(sources(), &Place::is_between_cells);
  }

  /// Of what the traces were made from. Zero if there is none to compare.
  virtual std::uint32_t fingerprint() const { return 0; }
  /// Whether a job from before format 6 had this one. It reads all the traces.
  virtual bool had_fingerprint(std::uint32_t /*stored*/) const { return false; }

  /// The weight of a shot in a band's misfit. Their mean is 1.
  virtual double say(int /*band*/, int /*shot*/) const { return 1; }

  /// What the true model's misfit would be, if its only cause were that the records end.
  virtual double misfit_of_taper(int /*band*/) const { return 0; }

  /// A line on the traces and shots that have no say, if there are any.
  virtual std::string omissions() const { return {}; }

  /// If so, the traces come empty, and the job first fills them by shooting the true model.
  virtual bool is_synthetic() const = 0;
};

}  // namespace kestrel

#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "matched_layer.hpp"
#include "state.hpp"
#include "sums.hpp"
#include "synthetic.hpp"

namespace kestrel {

/// One time step of  u''/v^2 + damping - laplacian(u) = source  on one box: second order in time
/// and eighth in space. Each step writes the next pressure over `previous`, to be swapped in.
class Wave {
 public:
  static constexpr int kHaloDepth = 4;

  Wave(const Scheme& scheme, const Fields& fields, const std::vector<Place>& sources);

  /// Steps the source's wave through the model, and adds the pressure to its spectrum.
  void forward(Tile& tile) const;

  /// The same through the true earth, to make observed data.
  void observe(Tile& tile, const SyntheticEarth& earth) const;

  /// Steps a wave with other sources, and adds its product with the forward wave to the gradient.
  /// If `has_sources()` is false, `inject_sources()` must leave the box alone.
  void adjoint(Tile& tile, const std::function<bool()>& has_sources,
               const std::function<void()>& inject_sources) const;

  /// Adds a point source to the step just taken through the model.
  void inject(Tile& tile, const Window& window, double amplitude) const;

  /// With --pml.
  const std::optional<MatchedLayer>& layer() const { return layer_; }

 private:
  /// What one time step multiplies the spectrum's fields by.
  struct Factors {
    Weights forward;
    Weights adjoint;
  };

  Factors work_out_factors(Index time) const;
  Factors factors(Index time) const;

  bool has_source(const Tile& tile) const;
  void step(Tile& tile, const std::optional<ThreeTerms>& three) const;
  /// Calls `step(three)`, which must leave the next pressure complete, and add any terms it is
  /// given.
  template <class HasSources, class Step>
  void sum_around(Tile& tile, Sums::Kind kind, const HasSources& has_sources, Step step) const;

  template <class Velocity>
  void inject(Tile& tile, const Window& window, double amplitude, Velocity velocity) const;
  template <class Velocity>
  void fire(Tile& tile, Velocity velocity) const;

  const Scheme& scheme_;
  const Fields& fields_;
  std::optional<MatchedLayer> layer_;
  std::vector<Window> sources_;
  std::vector<Factors> factors_;  ///< By time. They take as long as a thousand cells to work out.
};

/// The ghost cells above a free surface. The top plane of cells has no pressure, and the wave above
/// it is the image of that below, with the sign changed.
void reflect_at_surface(bellows::View<float> pressure, const Box& ghosts);

}  // namespace kestrel

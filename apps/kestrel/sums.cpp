#include "sums.hpp"

#include "vectors.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kFields = Fields::kSpectrumFields;

// One loop over all the fields keeps several streams from memory going at once.
template <class Floats, class Terms>
[[gnu::always_inline]] inline void add_to_spectrum(const Sums& sums, const Terms& terms, Index j,
                                                   Index k) {
  std::array<float*, kFields> rows = sums.totals;
  for (float*& row : rows) row += j * sums.dj + k * sums.dk;
  update_rows<Floats>(rows, sums.size[0],
                      [&]<class T>(Cells<T> cells) __attribute__((always_inline)) {
                        std::array<T, kFields> totals;
                        for (std::size_t n = 0; n < kFields; ++n) totals[n] = cells.of(rows[n]);
                        for (const Sums::Term& term : terms) {
                          const T pressure = cells.of(term.pressure(j, k));
                          for (std::size_t n = 0; n < kFields; ++n)
                            totals[n] += term.weights[n] * pressure;
                        }
                        return totals;
                      });
}

template <class Floats, class Terms>
[[gnu::always_inline]] inline void add_to_gradient(const Sums& sums, const Terms& terms, Index j,
                                                   Index k) {
  const Index row = j * sums.dj + k * sums.dk;
  float* const gradient = sums.totals[0] + row;
  update_rows<Floats, 1>({gradient}, sums.size[0], [&](auto cells) __attribute__((always_inline)) {
    for (const float* spectrum : sums.spectrum) cells.fetch_from_memory(spectrum + row);
    auto total = cells.of(gradient);
    for (const auto& [pressure, weights] : terms)
      total = sums.gradient_with(total, cells, row, weights, cells.of(pressure(j, k)));
    return std::array{total};
  });
}

template <std::size_t kTerms>
[[gnu::always_inline]] inline void add_terms(const Sums& sums,
                                             const std::array<Sums::Term, kTerms>& terms) {
  with_vectors_for(sums.size[0], [&]<class Floats>() __attribute__((always_inline)) {
    for (Index k = 0; k < sums.size[2]; ++k) {
      for (Index j = 0; j < sums.size[1]; ++j) {
        sums.kind == Sums::Kind::kSpectrum ? add_to_spectrum<Floats>(sums, terms, j, k)
                                           : add_to_gradient<Floats>(sums, terms, j, k);
      }
    }
  });
}

// By value, so that no store to a field can alias them.
BELLOWS_VECTORISED_512 void add_one(const Sums sums, const std::array<Sums::Term, 1> terms) {
  add_terms(sums, terms);
}

BELLOWS_VECTORISED_512 void add_two(const Sums sums, const std::array<Sums::Term, 2> terms) {
  add_terms(sums, terms);
}

}  // namespace

Sums::Sums(Kind sum, const Scheme& scheme, const Fields& fields, Tile& tile, const Box& box)
    : kind(sum),
      size{box.size(0), box.size(1), box.size(2)},
      courant_per_velocity(scheme.courant_per_velocity()) {
  const Rows model(tile.read(fields.velocity), box.lower);
  dj = model.dj;
  dk = model.dk;
  velocity = model.first;
  if (kind == Kind::kGradient) totals[0] = Rows(tile.write(fields.gradient), box.lower).first;
  for (std::size_t n = 0; n < kFields; ++n) {
    if (kind == Kind::kGradient) {
      spectrum[n] = Rows(tile.read(fields.spectrum[n]), box.lower).first;
    } else {
      totals[n] = Rows(tile.write(fields.spectrum[n]), box.lower).first;
    }
  }
}

void Sums::add(const Term& term) const {
  add_one(*this, {term});
}

void Sums::add(const Term& first, const Term& second) const {
  add_two(*this, {first, second});
}

}  // namespace kestrel

#pragma once

#include <mpi.h>

#include <array>
#include <cstdint>
#include <vector>

#include "kernel.hpp"
#include "options.hpp"

namespace wave {

/// One rank's share of the grid, in the usual three-dimensional block decomposition.
class Block {
 public:
  explicit Block(const Options& options);

  const Box& box() const { return box_; }
  Fields fields() { return fields_with(pressure_); }

  /// One superstep, with the interior computed while the halos travel. Returns the whole grid's
  /// sum.
  std::uint32_t step();

  /// Waits without spinning if the run is paced, as ranks then outnumber cores.
  void wait_for(MPI_Request* requests, int count) const;

 private:
  struct Face {
    int neighbour;
    Box inside;   // What the neighbour needs of us.
    Box outside;  // What we need of it.
    std::vector<float> outgoing;
    std::vector<float> incoming;
  };
  static constexpr int kFaces = 6;

  View<float> with_halo(std::vector<float>& values) const;
  Fields fields_with(std::vector<float>& pressure);
  void start_exchange();
  void receive(int first_face, int end_face);
  std::uint32_t compute(const Box& part);

  Options options_;
  MPI_Comm ranks_;
  Box box_;
  std::vector<float> pressure_;
  std::vector<float> next_pressure_;
  std::array<std::vector<float>, kFields - 1> others_;
  std::array<Face, kFaces> faces_;
  std::array<MPI_Request, 2 * kFaces> requests_;  // The receives, then the sends.
};

/// Copies the cells of `box` to or from a buffer that holds them alone.
void pack(const View<float>& field, const Box& box, float* buffer);
void unpack(const float* buffer, const Box& box, const View<float>& field);

}  // namespace wave

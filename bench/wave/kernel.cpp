#include "kernel.hpp"

#include <bellows/vectorise.hpp>
#include <bit>

namespace wave {
namespace {

/// Uniform in [-1, 1), by SplitMix64's finaliser.
float noise(std::uint64_t key) {
  key *= 0x9e3779b97f4a7c15;
  key = (key ^ (key >> 30)) * 0xbf58476d1ce4e5b9;
  key = (key ^ (key >> 27)) * 0x94d049bb133111eb;
  return static_cast<float>(static_cast<std::int32_t>(key >> 32)) * 0x1p-31F;
}

inline float ring(const float* at, Index distance, Index stride_j, Index stride_k) {
  return (at[-distance] + at[distance]) + (at[-distance * stride_j] + at[distance * stride_j]) +
         (at[-distance * stride_k] + at[distance * stride_k]);
}

inline float laplacian(const float* at, Index stride_j, Index stride_k) {
  return -205.0F / 24 * at[0] + 8.0F / 5 * ring(at, 1, stride_j, stride_k) -
         1.0F / 5 * ring(at, 2, stride_j, stride_k) + 8.0F / 315 * ring(at, 3, stride_j, stride_k) -
         1.0F / 560 * ring(at, 4, stride_j, stride_k);
}

inline std::uint32_t bits(float value) {
  return std::bit_cast<std::uint32_t>(value);
}

}  // namespace

void fill_with_noise(const Fields& fields, const Box& box, Index side, std::uint64_t seed) {
  box.for_each([&](Index i, Index j, Index k) {
    const std::uint64_t key = (seed << 48) + (i + side * (j + side * k)) * kFields;
    fields.pressure(i, j, k) = noise(key);
    fields.rate(i, j, k) = noise(key + 1);
    fields.memory(i, j, k) = noise(key + 2);
    fields.stiffness(i, j, k) = 0.05F + 0.02F * noise(key + 3);
    fields.image(i, j, k) = noise(key + 4);
  });
}

BELLOWS_VECTORISED
std::uint32_t advance(const View<const float>& old_pressure, const Fields& fields, const Box& box) {
  const Index stride_j = old_pressure.stride(1);
  const Index stride_k = old_pressure.stride(2);
  const Index first = box.lower[0];
  const Index length = box.size(0);
  std::uint32_t sum = 0;
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      const float* old = old_pressure.at(first, j, k);
      float* pressure = fields.pressure.at(first, j, k);
      float* rate = fields.rate.at(first, j, k);
      float* memory = fields.memory.at(first, j, k);
      float* stiffness = fields.stiffness.at(first, j, k);
      float* image = fields.image.at(first, j, k);
      BELLOWS_INDEPENDENT
      for (Index i = 0; i < length; ++i) {
        const float force = stiffness[i] * laplacian(old + i, stride_j, stride_k);
        const float new_rate = rate[i] + force - 0.002F * memory[i];
        const float new_pressure = old[i] + new_rate;
        const float new_memory = 0.1F * memory[i] + 0.9F * new_rate;
        const float new_stiffness = 0.99F * stiffness[i] + 0.0005F + 0.0001F * new_rate;
        const float new_image = 0.99F * image[i] + new_pressure * new_rate;
        rate[i] = new_rate;
        pressure[i] = new_pressure;
        memory[i] = new_memory;
        stiffness[i] = new_stiffness;
        image[i] = new_image;
        sum += bits(new_rate) + bits(new_pressure) + bits(new_memory) + bits(new_stiffness) +
               bits(new_image);
      }
    }
  }
  return sum;
}

}  // namespace wave

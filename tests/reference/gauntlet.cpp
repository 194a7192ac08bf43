#include <array>

#include "reference/plain.hpp"

namespace plain {
namespace {

using Word = std::uint64_t;

Word scramble(Word a, Word b) {
  const Word product = (a ^ b) * 0x9e3779b97f4a7c15;
  return product ^ (product >> 29);
}

class Loops {
 public:
  Loops(const std::vector<long>& extent, long depth)
      : nx_(extent[0]),
        ny_(extent.size() > 1 ? extent[1] : 1),
        nz_(extent.size() > 2 ? extent[2] : 1),
        dy_(extent.size() > 1 ? 1 : 0),
        dz_(extent.size() > 2 ? 1 : 0),
        depth_(depth) {
    for (long c = 0; c < cells(); ++c) {
      const Word value = scramble(scramble(scramble(1, c % nx_), c / nx_ % ny_), c / nx_ / ny_);
      fields_.mix.push_back(value);
      fields_.wave.push_back(static_cast<double>(value % 1000) / 1000);
      rock_.push_back(value >> 8 & 0xffff);
    }
    fields_.before.resize(cells());
  }

  Gauntlet run(long steps) {
    Word salt = 1;
    for (long step = 1; step <= steps; ++step) {
      const Word choice = step == 1 ? 0 : salt % 4;
      salt = scramble(salt, step);
      if (choice == 1) {
        wave();
      } else if (choice == 3) {
        for (const Word count : survey()) salt = scramble(salt, count);
      } else {
        salt = scramble(salt, mix(salt));
      }
    }
    return fields_;
  }

 private:
  long cells() const { return nx_ * ny_ * nz_; }

  template <class T>
  T near(const std::vector<T>& field, T outside, long cell, long dx, long dy, long dz) const {
    const long y = cell / nx_ % ny_ + dy;
    if (y < 0 || y >= ny_) return outside;
    const long x = (cell % nx_ + dx + nx_) % nx_;
    const long z = (cell / nx_ / ny_ + dz + nz_) % nz_;
    return field[(z * ny_ + y) * nx_ + x];
  }

  template <class T>
  std::vector<T> block(const std::vector<T>& field, T outside, long cell) const {
    std::vector<T> values;
    for (long z = -dz_; z <= dz_; ++z) {
      for (long y = -dy_; y <= dy_; ++y) {
        for (long x = -1; x <= 1; ++x) values.push_back(near(field, outside, cell, x, y, z));
      }
    }
    return values;
  }

  Word mix(Word salt) {
    std::vector<Word> next(cells(), salt);
    Word checksum = 0;
    for (long c = 0; c < cells(); ++c) {
      for (long r = -depth_; r <= depth_; ++r) {
        next[c] = scramble(next[c], near<Word>(fields_.mix, 7, c, r, 0, 0));
        next[c] = scramble(next[c], near<Word>(fields_.mix, 7, c, 0, r * dy_, 0));
        next[c] = scramble(next[c], near<Word>(fields_.mix, 7, c, 0, 0, r * dz_));
      }
      for (const Word rock : block<Word>(rock_, 3, c)) next[c] = scramble(next[c], rock);
      checksum += next[c] >> 44;
    }
    fields_.mix = next;
    return checksum;
  }

  void wave() {
    std::vector<double> next(cells());
    for (long c = 0; c < cells(); ++c) {
      const std::vector<double> values = block(fields_.wave, 0.25, c);
      for (const double value : values) next[c] += value;
      next[c] /= static_cast<double>(values.size());
      next[c] -= 0.5 * fields_.before[c];
      next[c] += static_cast<double>(fields_.mix[c] % 64) / 64;
    }
    fields_.before = fields_.wave;
    fields_.wave = next;
  }

  std::array<Word, 16> survey() const {
    std::array<Word, 16> counts{};
    for (long c = 0; c < cells(); ++c) {
      const Word left = near<Word>(fields_.mix, 7, c, -1, 0, 0);
      ++counts[scramble(left, near<Word>(fields_.mix, 7, c, 1, 0, 0)) % 16];
    }
    return counts;
  }

  long nx_, ny_, nz_, dy_, dz_, depth_;
  Gauntlet fields_;
  std::vector<Word> rock_;
};

}  // namespace

Gauntlet gauntlet(const std::vector<long>& extent, long depth, long steps) {
  return Loops(extent, depth).run(steps);
}

}  // namespace plain

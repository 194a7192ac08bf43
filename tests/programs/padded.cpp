// Built by clang++. It fills values with ones, and prints the bytes that are left of each once its
// padding has been cleared.

#include <array>
#include <complex>
#include <cstdio>
#include <optional>

#include "bellows/detail/bytes.hpp"

namespace {

struct Plain {
  char kind;
  int count;
  short rest;
};

struct Nested {
  bool flag;
  Plain inner[1];
  long double wide;
};

struct WithBits {
  unsigned kind : 8;
  double value;
};

struct Mixed {
  char kind;
  std::complex<float> wave;
  const char* name;
  enum class Side : unsigned { kLeft, kRight } side : 2;
  bool flag : 1;
};

struct Lists {
  std::array<std::array<Plain, 2>, 2> square;
  std::complex<float> waves[2];
};

union Either {
  float real;
  int whole;
};

struct Huge {
  Plain many[100'000];
  Either last;
};

class Hidden : Plain {
  [[maybe_unused]] short rest_ = 0;
  [[maybe_unused]] double value_ = 0;
};

struct Derived : Plain {
  bool flag;
  std::complex<double> wave;
};

struct Wide {
  char a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q;
  const char* name;
  short few[3];
  unsigned bits : 8;
  Either last;
  long double wide;
};

struct Perhaps {
  char kind;
  std::optional<double> value;
};

class Sealed {
  [[maybe_unused]] std::complex<float> wave_;
  [[maybe_unused]] const char* name_ = nullptr;
};

/// Made from anything, and so from what is to find the padding.
struct Greedy {
  Greedy() = default;
  template <class Any>
  Greedy(Any&&) : value(0) {}  // NOLINT
  int value;
};

struct WithGreedy : Greedy {
  Greedy other;
  std::complex<float> wave;
};

/// Made from any number, and so from one that stands for the mask of a number.
template <bool kForwards>
struct Dual {
  Dual() = default;
  template <class Number>
    requires(kForwards && std::is_convertible_v<Number, double>)
  Dual(Number&& number) : value(std::forward<Number>(number)), slope(0) {}  // NOLINT
  template <class Number>
    requires(!kForwards && std::is_convertible_v<Number, double>)
  Dual(Number number) : value(number), slope(0) {}  // NOLINT
  double value;
  double slope;
};

struct WithDuals {
  Dual<true> heat;
  Dual<false> mass;
  char kind;
};

struct Metres {
  explicit Metres(double length = 0) : value(length) {}
  double value;
};

/// Its last member is left to its initialiser.
struct Overlong {
  char marks[1024];
  Metres depth{1.0};
};

struct Anonymous {
  short kind;
  union {
    char letter;
    double value;
  };
};

class SealedWithGap {
  [[maybe_unused]] char kind_ = 0;
  [[maybe_unused]] std::complex<float> wave_;
};

template <class T>
void show(const char* name) {
  alignas(T) static std::array<std::byte, 2 * sizeof(T)> bytes;
  bytes.fill(std::byte{0xff});
  bellows::detail::clear_padding<T>(bytes.data(), 2);
  std::printf("%s ", name);
  for (const std::byte byte : bytes) std::putchar(byte == std::byte{} ? '.' : 'x');
  std::putchar('\n');
}

}  // namespace

int main() {
  show<Plain>("plain");
  show<Nested>("nested");
  show<WithBits>("bits");
  show<Mixed>("mixed");
  show<Lists>("lists");
  show<Huge>("huge");
  show<Hidden>("hidden");
  show<Derived>("derived");
  show<Wide>("wide");
  show<Perhaps>("perhaps");
  show<Sealed>("sealed");
  show<WithGreedy>("greedy");
  show<WithDuals>("duals");
  show<Overlong>("overlong");
  show<Anonymous>("anonymous");
  show<SealedWithGap>("gap");
}

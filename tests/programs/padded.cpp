// Built by clang++. It fills values with ones, and prints the bytes that are left of each once its
// padding has been cleared.

#include <array>
#include <cstdio>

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

template <class T>
void show(const char* name) {
  alignas(T) std::array<std::byte, 2 * sizeof(T)> bytes;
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
}

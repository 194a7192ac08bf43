#include "mpi/checkpoint.hpp"

#include <array>
#include <utility>
#include <vector>

// After <utility>, which this Asio uses without including.
#include <asio.hpp>

#include "mpi/block.hpp"

namespace wave {
namespace {

using asio::ip::tcp;

enum class Verb : Index { kRead, kWrite };

tcp::socket ask(asio::io_context& io, const Storage& storage, Verb verb, const Box& box,
                Index side) {
  tcp::socket socket(io);
  asio::connect(socket, tcp::resolver(io).resolve(storage.host, storage.port));
  const std::array<Index, 9> request{static_cast<Index>(verb),
                                     kFields,
                                     side,
                                     box.lower[0],
                                     box.lower[1],
                                     box.lower[2],
                                     box.upper[0],
                                     box.upper[1],
                                     box.upper[2]};
  asio::write(socket, asio::buffer(request));
  return socket;
}

std::array<View<float>, kFields> each_of(const Fields& fields) {
  return {fields.pressure, fields.rate, fields.memory, fields.stiffness, fields.image};
}

}  // namespace

void write_checkpoint(const Storage& storage, const Fields& fields, const Box& box, Index side) {
  asio::io_context io;
  tcp::socket socket = ask(io, storage, Verb::kWrite, box, side);
  std::vector<float> buffer(box.cells());
  for (const View<float>& field : each_of(fields)) {
    pack(field, box, buffer.data());
    asio::write(socket, asio::buffer(buffer));
  }
  std::array<char, 1> stored{};
  asio::read(socket, asio::buffer(stored));
}

void read_checkpoint(const Storage& storage, const Fields& fields, const Box& box, Index side) {
  asio::io_context io;
  tcp::socket socket = ask(io, storage, Verb::kRead, box, side);
  std::vector<float> buffer(box.cells());
  for (const View<float>& field : each_of(fields)) {
    asio::read(socket, asio::buffer(buffer));
    unpack(buffer.data(), box, field);
  }
}

}  // namespace wave

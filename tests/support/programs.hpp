#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "bellows/bellows.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"

namespace bellows::grid {

inline std::shared_ptr<const Engine> engine_of(const std::shared_ptr<const Definition>& definition,
                                               std::optional<Triple> tile_shape = std::nullopt) {
  return make_engine(definition, describe(*definition, tile_shape));
}

inline SerialRun run_to_end(std::shared_ptr<const Engine> engine) {
  SerialRun run(std::move(engine));
  while (!run.finished()) run.advance();
  return run;
}

/// A field over the whole grid, x varying fastest.
template <class T>
std::vector<T> cells_of(const Engine& engine, const SerialRun& run, std::uint32_t field) {
  const Tiling& tiling = engine.tiling();
  const auto [nx, ny, nz] = tiling.extent();
  std::vector<T> cells(nx * ny * nz);
  for (TileId id = 0; id < tiling.tile_count(); ++id) {
    const Bytes packed = run.tile(id).pack(field);
    const char* next = packed.data();
    Box{tiling.lower(id), tiling.upper(id)}.for_each([&](Index i, Index j, Index k) {
      std::memcpy(&cells[(k * ny + j) * nx + i], next, sizeof(T));
      next += sizeof(T);
    });
  }
  return cells;
}

/// Makes the first phase run `steps` times.
template <class Globals>
std::shared_ptr<const Definition> repeated(Program<Globals>& program, std::uint64_t steps) {
  program.loop([=](auto& loop) { return loop.run(Phase{0}).step() < steps; });
  return program.definition();
}

template <class... Parts>
auto throws_error(const Parts&... parts) {
  return ::testing::ThrowsMessage<Error>(
      ::testing::AllOf(::testing::Not(::testing::HasSubstr("\n")), ::testing::HasSubstr(parts)...));
}

}  // namespace bellows::grid

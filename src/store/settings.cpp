#include "store/settings.hpp"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/files.hpp"

namespace bellows::store {
namespace {

namespace json = google::protobuf::util;

constexpr const char* kFile = "settings.json";

// Small enough that cells times tiles, as a tiling computes it, cannot overflow.
constexpr double kMaxProduct = 0x1p62;

void require(bool holds, std::string_view what) {
  if (!holds) throw Error("{}", what);
}

wire::Settings parse(const std::string& text) {
  wire::Settings settings;
  const auto status = json::JsonStringToMessage(text, &settings);
  if (!status.ok()) {
    const std::string why(status.message());
    throw Error("{}", why.substr(0, why.find('\n')));
  }
  check_settings(settings);
  return settings;
}

}  // namespace

grid::Tiling tiling_of(const wire::Schema& schema) {
  const int dimensions = schema.extent_size();
  require(dimensions >= 1 && dimensions <= 3, "the grid must have 1 to 3 dimensions");
  require(schema.tiles_size() == dimensions && schema.periodic_size() == dimensions,
          "extent, periodic and tiles must each have one entry for each dimension");
  grid::Tiling::Triple extent{1, 1, 1};
  grid::Tiling::Triple counts{1, 1, 1};
  std::array<bool, 3> periodic{};
  double cells = 1;
  double tiles = 1;
  for (int d = 0; d < dimensions; ++d) {
    extent[d] = schema.extent(d);
    counts[d] = schema.tiles(d);
    periodic[d] = schema.periodic(d);
    require(counts[d] >= 1 && counts[d] <= extent[d], "every tile must have at least one cell");
    require(static_cast<double>(extent[d]) * schema.tiles(d) < kMaxProduct, "the grid is too long");
    cells *= static_cast<double>(extent[d]);
    tiles *= schema.tiles(d);
  }
  require(cells < kMaxProduct && tiles <= std::numeric_limits<int>::max(), "the grid is too large");
  return {extent, periodic, counts};
}

void check_settings(const wire::Settings& settings) {
  require(!settings.job_id().empty(), "job_id is missing");
  require(!settings.command().empty() && !settings.command(0).empty(), "the program is missing");
  require(settings.nodes() >= 1, "a job needs at least one node");
  require(std::isfinite(settings.checkpoint_every_s()) && settings.checkpoint_every_s() >= 0,
          "the time between checkpoints must be zero or more seconds");
  require(std::isfinite(settings.failure_timeout_s()) && settings.failure_timeout_s() > 0,
          "the failure timeout must be more than zero seconds");
  require(wire::MoveBy_IsValid(settings.move_by()), "move_by is unknown");
  tiling_of(settings.schema());
  require(std::ranges::all_of(settings.schema().fields(),
                              [](auto& f) { return !f.name().empty() && f.element_bytes() > 0; }),
          "every field must have a name and a size");
}

std::optional<wire::Settings> read_settings(Disk& job) {
  const auto text = read_file(job, kFile);
  if (!text) return std::nullopt;
  try {
    return parse(*text);
  } catch (const Error& error) {
    throw Error("the job's {} is not valid: {}", kFile, error.what());
  }
}

void write_settings(Disk& job, const wire::Settings& settings) {
  check_settings(settings);
  json::JsonPrintOptions options;
  options.add_whitespace = true;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  // The printer drops bytes that are not UTF-8, and the job would then run another command.
  require(json::MessageToJsonString(settings, &text, options).ok() &&
              std::ranges::equal(parse(text).command(), settings.command()),
          "the program's path and arguments must be valid UTF-8");
  replace_file(job, kFile, std::to_string(hash_bytes(settings.job_id())), text);
}

}  // namespace bellows::store

#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

/// Well under the length at which run_user_code() cuts a message, and with it the ending.
constexpr std::size_t kMaxWhatBytes = 768;
constexpr const char* kInDoubt = "the program is at fault, and its results so far are in doubt";

}  // namespace

ProgramError slip(std::string_view what) {
  return {wire::Fault::SLIP, fmt::format("{}; {}", what.substr(0, kMaxWhatBytes), kInDoubt)};
}

ProgramError impurity(std::string_view what) {
  return {wire::Fault::IMPURITY, fmt::format("it is impure: {}; unless its node is faulty, {}",
                                             what.substr(0, kMaxWhatBytes), kInDoubt)};
}

ProgramError breach(std::string_view what) {
  return {wire::Fault::BREACH, what};
}

ProgramError beyond_limit(std::string_view what) {
  return {wire::Fault::LIMIT, what};
}

ProgramError overwritten(TileId tile, std::uint32_t field, Step since, Step until) {
  return slip(fmt::format(
      "field number {} (from 1, as declared) of tile {} changed between supersteps {} and {}, in "
      "which no phase changes it: if the node's memory is sound, a kernel writes what it only "
      "reads",
      field + 1, tile, since, until));
}

FaultKind kind_of(const std::exception& error) {
  const auto* const known = dynamic_cast<const ProgramError*>(&error);
  return known != nullptr ? known->kind() : wire::Fault::FAILURE;
}

}  // namespace bellows::grid

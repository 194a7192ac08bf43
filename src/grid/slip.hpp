#pragma once

#include <exception>
#include <string>
#include <string_view>

#include "base/check.hpp"
#include "base/types.hpp"
#include "wire/record.pb.h"

// The failures of a program's code that stop its job at once, with no second try on another node.
// wire::Fault::Kind says what each means.
namespace bellows::grid {

using FaultKind = wire::Fault::Kind;

class ProgramError : public Error {
 public:
  ProgramError(FaultKind kind, std::string_view what) : Error("{}", what), kind_(kind) {}
  FaultKind kind() const { return kind_; }

 private:
  FaultKind kind_;
};

ProgramError slip(std::string_view what);
ProgramError impurity(std::string_view what);
ProgramError breach(std::string_view what);
ProgramError beyond_limit(std::string_view what);
/// The slip of a field that has changed between two supersteps, though no phase changed it.
ProgramError overwritten(TileId tile, std::uint32_t field, Step since, Step until);

FaultKind kind_of(const std::exception& error);

/// Whether it puts earlier results in doubt. An impurity is a slip too.
inline bool is_slip(FaultKind kind) {
  return kind == wire::Fault::SLIP || kind == wire::Fault::IMPURITY;
}

/// Whether no fault of a node could have caused it.
inline bool is_certain(FaultKind kind) {
  return kind != wire::Fault::FAILURE && kind != wire::Fault::IMPURITY &&
         kind != wire::Fault::DAMAGE;
}

/// What is kept of an exception.
struct Thrown {
  std::string what;
  FaultKind kind = wire::Fault::FAILURE;
};

}  // namespace bellows::grid

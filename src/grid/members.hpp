#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "bellows/detail/definition.hpp"

// Members are copies of the grid. To the rest of the runtime they are only more tiles: see Tiling.
// This file has the loop's and the declarations' side of them, and grid/tile/member_sums.hpp the
// one way in which their tiles meet.
namespace bellows::grid {

inline constexpr Index kMaxMembers = 1 << 16;

/// Throws Error for the first misuse of members in a program's declarations.
void validate_members(const Definition& definition);

/// Throws a breach unless the program has that member.
void check_member(const Definition& definition, WhichMember member);

/// What to put straight after the globals of a superstep that reads, gathers or scatters. It is
/// empty in a program that declares no members. Checks the member.
std::string name_member(const Definition& definition, WhichMember member);

/// What such a superstep's globals end with.
struct Addressed {
  WhichMember member;
  std::string_view rest;

  bool is_for(Index own) const { return member.value_or(own) == own; }
};

/// Where that is, in a form that a kernel can keep.
class Address {
 public:
  explicit Address(const Definition& definition)
      : globals_bytes_(definition.first_globals.size()),
        member_bytes_(definition.members ? sizeof(Index) : 0) {}

  Addressed read(std::string_view globals) const;

 private:
  std::size_t globals_bytes_;
  std::size_t member_bytes_;
};

}  // namespace bellows::grid

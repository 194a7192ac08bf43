#include "grid/members.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

constexpr Index kAllMembers = -1;

void validate_summed(const Definition& definition, std::uint32_t id) {
  if (id >= definition.fields.size() || definition.fields[id].per_tile ||
      definition.fields[id].frames) {
    throw Error("sum_over_members() is given something that is no field of this program");
  }
  if (definition.fields[id].type != "opaque") return;
  throw Error(
      "'{}' cannot be summed over the members, as its cells are not numbers: use a field with a "
      "width",
      definition.fields[id].name);
}

}  // namespace

void validate_members(const Definition& definition) {
  if (const Index count = definition.member_count(); count < 1 || count > kMaxMembers)
    throw Error("the program has {} members: it must have from 1 to {}", count, kMaxMembers);
  for (const PhaseSpec& phase : definition.phases) {
    if (phase.summed != kNoId) validate_summed(definition, phase.summed);
  }
}

void check_member(const Definition& definition, WhichMember member) {
  if (!member || (*member >= 0 && *member < definition.member_count())) return;
  throw breach(fmt::format("it asked for member {} (from 0), but the program has only {}", *member,
                           definition.member_count()));
}

std::string name_member(const Definition& definition, WhichMember member) {
  check_member(definition, member);
  return definition.members ? detail::to_bytes(member.value_or(kAllMembers)) : "";
}

Addressed Address::read(std::string_view globals) const {
  if (globals.size() < globals_bytes_ + member_bytes_)
    throw Error("a superstep's globals do not name its member");
  globals.remove_prefix(globals_bytes_);
  const Index member = member_bytes_ > 0 ? detail::from_bytes<Index>(globals) : kAllMembers;
  return {member == kAllMembers ? std::nullopt : WhichMember(member),
          globals.substr(member_bytes_)};
}

}  // namespace bellows::grid

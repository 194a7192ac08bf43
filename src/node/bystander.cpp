#include "node/bystander.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <memory>
#include <utility>

#include "bellows/detail/bytes.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/user_code.hpp"
#include "node/state/fork_server.hpp"

namespace bellows::node {
namespace {

void silence(int /*socket*/) {
  const int nowhere = open("/dev/null", O_WRONLY);
  dup2(nowhere, STDOUT_FILENO);
  dup2(nowhere, STDERR_FILENO);
}

}  // namespace

// A kernel that fails in the copy ends it, and that is the answer.
grid::Bystander start_bystander(const grid::Definition& definition) {
  const auto rehearse = [&](const Bytes& phase_id, Bytes bytes) {
    const auto& phase = definition.phases.at(detail::from_bytes<std::uint32_t>(phase_id));
    grid::FrozenInput input(std::move(bytes));
    return detail::to_bytes(grid::run_user_code({"phase", phase.name.c_str()}, [&] {
      return grid::hash_of(grid::Rehearsal(definition, phase, input, {}).run());
    }));
  };
  const auto server = std::make_shared<ForkServer>(silence, rehearse);
  return [server, copy = std::shared_ptr(server->make_copy())](std::uint32_t phase,
                                                               const grid::FrozenInput& input) {
    const std::optional<Bytes> hash = copy->ask(detail::to_bytes(phase), input.bytes());
    return hash ? std::optional(detail::from_bytes<std::uint64_t>(*hash)) : std::nullopt;
  };
}

}  // namespace bellows::node

#include "node/bystander.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "bellows/detail/bytes.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/user_code.hpp"
#include "node/computation/sandbox.hpp"
#include "node/state/fork_server.hpp"

namespace bellows::node {
namespace {

void silence(int /*socket*/) {
  const int nowhere = open("/dev/null", O_WRONLY);
  dup2(nowhere, STDOUT_FILENO);
  dup2(nowhere, STDERR_FILENO);
}

}  // namespace

// A kernel that fails in a copy ends it, and that is the answer. But the first copy may only lack
// its files, so the second has the real ones.
grid::Bystander start_bystander(const grid::Definition& definition) {
  const auto rehearse = [&](const Bytes& phase_id, Bytes bytes) {
    const auto& phase = definition.phases.at(detail::from_bytes<std::uint32_t>(phase_id));
    grid::FrozenInput input(std::move(bytes));
    return detail::to_bytes(grid::run_user_code({"phase", phase.name.c_str()}, [&] {
      return grid::hash_of(grid::Rehearsal(definition, phase, input, {}).run());
    }));
  };
  const auto rehearse_without_files = [rehearse, is_confined = false](const Bytes& phase_id,
                                                                      Bytes bytes) mutable {
    if (!std::exchange(is_confined, true)) fake_output({.is_only_compared = true});
    limit_time(kLongestCheckInCopy);
    Bytes hash = rehearse(phase_id, std::move(bytes));
    limit_time(0);
    return hash;
  };
  const std::array servers{std::make_shared<ForkServer>(shut_off_files, rehearse_without_files),
                           std::make_shared<ForkServer>(silence, rehearse)};
  const std::array<std::shared_ptr<ForkServer::Copy>, 2> copies{servers[0]->make_copy(),
                                                                servers[1]->make_copy()};
  return
      [servers, copies](std::uint32_t phase, const grid::FrozenInput& input, std::uint64_t hash) {
        return std::ranges::any_of(copies, [&](const auto& copy) {
          copy->pose(detail::to_bytes(phase), input.bytes());
          return copy->hear() == detail::to_bytes(hash);
        });
      };
}

}  // namespace bellows::node

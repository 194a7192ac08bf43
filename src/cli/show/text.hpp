#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "cli/show/printing.hpp"
#include "wire/client.pb.h"
#include "wire/summary.pb.h"

// Things as people read them.
namespace bellows::cli {

std::string duration_text(Seconds duration);  ///< "48 ms", "4.0 s", "2m 05s", "3h 20m".
std::string bytes_text(std::uint64_t bytes);
std::string counted(std::uint64_t count, std::string_view noun);  ///< "1 node", "2 nodes".
std::string state_name(wire::JobState state);

/// For what another user wrote: in quotes and with escapes, if a terminal might act on any of it.
std::string as_plain_text(std::string_view text);

/// "4 to 9 nodes, 63% of 1.2 GiB, 3.0 s left".
std::string resize_text(const wire::ResizeStatus& resize);

/// Superstep, nodes, last save, the resize under way and the time left, in one line.
std::string progress_line(const wire::JobStatus& status, bool with_bar);

/// What `status` shows, with the nodes that matter most if there are more than `max_nodes`.
std::string status_page(const wire::JobStatus& status, std::size_t max_nodes,
                        const wire::Speeds& speeds = {}, const std::string& values_table = "");

/// Nothing for events that are too frequent to tell.
std::optional<std::string> event_line(const wire::Event& event);

/// For what a supervisor only watches or tidies: a failure is printed, and never ends the job.
/// Returns whether the action succeeded.
bool or_warn(const std::function<void()>& action);

}  // namespace bellows::cli

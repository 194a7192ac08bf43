#pragma once

#include <spdlog/logger.h>

#include <memory>
#include <string>

namespace bellows::node {

/// A log that never keeps its caller waiting, since its file may be on a disk that hangs, or a pipe
/// that nobody reads. A thread of its own writes the lines. If too many wait, further ones are
/// dropped, and counted. flush() and the log's end wait for that thread, but only for a moment.
///
/// SPDLOG_LEVEL=debug adds each broken connection.
std::shared_ptr<spdlog::logger> make_log(const std::string& name, int descriptor);

}  // namespace bellows::node

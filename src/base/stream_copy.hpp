#pragma once

#include <string_view>

namespace bellows {

/// Copies bytes that will not be read soon. An ordinary store first reads its line from memory, and
/// pushes another out of the cache. Where the processor allows, this does neither.
void stream_copy(std::string_view from, char* to);

}  // namespace bellows

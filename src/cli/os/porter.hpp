#pragma once

#include <string>
#include <vector>

namespace bellows::cli {

/// Does an Usher's work where the kernel lends no sockets. The server listens only on files in the
/// working folder, which no stranger can reach, and this passes TCP connections on to them. Past a
/// limit it ends those that have sent nothing, and then those that have been quiet for longest.
///
/// `doors` has an IP:PORT and a file's name, in turn. It ends only by throwing Error.
void serve_as_porter(const std::vector<std::string>& doors);

}  // namespace bellows::cli

#include "node/computation/mapped_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/check.hpp"
#include "node/computation/own_program.hpp"

namespace bellows::node {

MappedFile::MappedFile(const std::string& path) {
  const int file =
      path == kOwnProgram ? open_own_program() : open(path.c_str(), O_RDONLY | O_CLOEXEC);
  struct stat status{};
  void* start = MAP_FAILED;
  if (file >= 0 && fstat(file, &status) == 0) {
    start = status.st_size == 0 ? nullptr
                                : mmap(nullptr, status.st_size, PROT_READ, MAP_PRIVATE, file, 0);
  }
  const int error = errno;
  if (file >= 0) close(file);
  if (start == MAP_FAILED) throw Error("cannot read {}: {}", path, std::strerror(error));
  bytes_ = {static_cast<const char*>(start), static_cast<std::size_t>(status.st_size)};
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) munmap(const_cast<char*>(bytes_.data()), bytes_.size());
}

}  // namespace bellows::node

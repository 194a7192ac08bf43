#include "hdf5/handle.hpp"

#include <string>

#include "base/check.hpp"

namespace bellows::hdf5 {

std::unique_lock<std::mutex> lock_library() {
  static std::mutex mutex;
  std::unique_lock lock(mutex);
  // HDF5 1.10 crashes in its exit handler after a file has failed to close, as on a full disk.
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return lock;
}

void throw_last_error() {
  std::string why = "HDF5 gave no reason";
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* result) {
    if (depth == 0) *static_cast<std::string*>(result) = error->desc;
    return herr_t{0};
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &why);
  // A failed system call is described at length, with its one useful part in quotes.
  const std::string lead = "error message = '";
  if (const auto at = why.find(lead); at != std::string::npos) {
    why.erase(0, at + lead.size());
    why = why.substr(0, why.find('\''));
  }
  throw Error("{}", why.substr(0, why.find('\n')));
}

}  // namespace bellows::hdf5

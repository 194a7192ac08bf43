#include "hdf5/handle.hpp"

#include <string>

#include "base/check.hpp"
#include "grid/user_code.hpp"
#include "hdf5/sharing.hpp"

namespace bellows::hdf5 {

namespace {

thread_local int own_locks = 0;

}  // namespace

LibraryLock::LibraryLock() {
  static std::recursive_mutex mutex;
  grid::CallWatch* const watch = grid::memory_watch;
  if (own_locks++ == 0 && watch != nullptr && must_be_alone) solitude_ = watch->keep_calls_away();
  lock_ = std::unique_lock(mutex);
  void* data = nullptr;
#ifndef H5_NO_DEPRECATED_SYMBOLS
  // A handler can be asked for only by the version of the interface that set it.
  if (unsigned is_v2 = 1; H5Eauto_is_v2(H5E_DEFAULT, &is_v2) >= 0 && is_v2 == 0) {
    H5E_auto1_t handler = nullptr;
    H5Eget_auto1(&handler, &data);
    restore_printing_ = [=] { H5Eset_auto1(handler, data); };
    H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
    return;
  }
#endif
  H5E_auto2_t handler = nullptr;
  H5Eget_auto2(H5E_DEFAULT, &handler, &data);
  restore_printing_ = [=] { H5Eset_auto2(H5E_DEFAULT, handler, data); };
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

LibraryLock::~LibraryLock() {
  restore_printing_();
  --own_locks;
}

bool is_thread_safe() {
  hbool_t answer = false;
  return H5is_library_threadsafe(&answer) >= 0 && answer;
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

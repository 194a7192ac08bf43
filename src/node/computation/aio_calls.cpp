// Stand-ins for the calls that write in the background. The C library does that on a thread that
// has blocked all signals, which a trap would kill. So one on a watched descriptor is made at once:
// see file_calls.cpp and private_files.hpp.

#include <aio.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <thread>

#include "node/computation/fence_filter.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/private_files.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

bool is_watched(const aiocb* request) {
  return request != nullptr && private_files::are_watched() &&
         fence::is_for_private_files(request->aio_fildes);
}

void notify(const sigevent& event) {
  if (event.sigev_notify == SIGEV_SIGNAL) sigqueue(getpid(), event.sigev_signo, event.sigev_value);
  if (event.sigev_notify == SIGEV_THREAD)
    std::thread(event.sigev_notify_function, event.sigev_value).detach();
}

int complete(aiocb& request, ssize_t outcome) {
  request.__return_value = outcome;
  request.__error_code = outcome < 0 ? errno : 0;
  notify(request.aio_sigevent);
  return 0;
}

int transfer(aiocb& request, bool writes) {
  void* const bytes = const_cast<void*>(request.aio_buf);
  return complete(
      request, writes ? pwrite(request.aio_fildes, bytes, request.aio_nbytes, request.aio_offset)
                      : pread(request.aio_fildes, bytes, request.aio_nbytes, request.aio_offset));
}

int transfer_all(int mode, std::span<aiocb* const> requests, const sigevent* event) {
  bool has_failed = false;
  for (aiocb* const request : requests) {
    if (request == nullptr || request->aio_lio_opcode == LIO_NOP) continue;
    transfer(*request, request->aio_lio_opcode == LIO_WRITE);
    has_failed |= request->__error_code != 0;
  }
  if (mode == LIO_NOWAIT && event != nullptr) notify(*event);
  if (mode == LIO_NOWAIT || !has_failed) return 0;
  errno = EIO;
  return -1;
}

}  // namespace

#define BELLOWS_WRITES_LATER(suffix)                                                           \
  BELLOWS_STANDS_IN(aio_write##suffix, int, aiocb* request) {                                  \
    return is_watched(request) ? transfer(*request, true) : next_aio_write##suffix()(request); \
  }                                                                                            \
  BELLOWS_STANDS_IN(aio_fsync##suffix, int, int how, aiocb* request) {                         \
    return is_watched(request) ? complete(*request, fsync(request->aio_fildes))                \
                               : next_aio_fsync##suffix()(how, request);                       \
  }                                                                                            \
  BELLOWS_STANDS_IN(lio_listio##suffix, int, int mode, aiocb* const* list, int count,          \
                    sigevent* event) {                                                         \
    const std::span requests(list, std::max(count, 0));                                        \
    return std::ranges::any_of(requests, is_watched)                                           \
               ? transfer_all(mode, requests, event)                                           \
               : next_lio_listio##suffix()(mode, list, count, event);                          \
  }
BELLOWS_WRITES_LATER()
BELLOWS_WRITES_LATER(64)

void link_aio_calls() {}

}  // namespace bellows::node

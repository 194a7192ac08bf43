#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace bellows {

/// Starts a thread that nobody joins, and that takes no signal, be it the node's or the program's.
template <class Body>
void start_deaf_thread(Body body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread(std::move(body)).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace bellows

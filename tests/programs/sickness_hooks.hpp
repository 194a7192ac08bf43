#pragma once

#include <dlfcn.h>

#include <cstdint>

// What a program calls so that sickness.cpp can strike it. Null unless that library is preloaded.

inline const auto sickness_in_kernel = reinterpret_cast<std::uint64_t (*)(std::uint64_t, bool)>(
    dlsym(RTLD_DEFAULT, "sickness_in_kernel"));
inline const auto sickness_in_between =
    reinterpret_cast<void (*)()>(dlsym(RTLD_DEFAULT, "sickness_in_between"));

// A library that brings OpenMP into a program which has none: see crowd.cpp.

#include "team.hpp"

extern "C" int team_in_library() {
  return count_team();
}

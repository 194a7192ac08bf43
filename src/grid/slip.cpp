#include "grid/slip.hpp"

#include "wire/record_codec.hpp"

namespace bellows::grid {
namespace {

/// Well under the length at which run_user_code() cuts a message, and with it the ending.
constexpr std::size_t kMaxWhatBytes = 768;
constexpr std::string_view kUnlessFaulty = "unless its node is faulty, ";
constexpr std::string_view kNoSecondTry = "no other node can tell which is right";

}  // namespace

Error slip(std::string_view what) {
  return Error("{}; {}", what.substr(0, kMaxWhatBytes), wire::kProgramInDoubt);
}

Error impurity(std::string_view what) {
  return Error("it is impure: {}; {}{}", what.substr(0, kMaxWhatBytes), kUnlessFaulty,
               wire::kProgramInDoubt);
}

bool is_slip(std::string_view error) {
  return error.ends_with(wire::kProgramInDoubt);
}

bool is_impurity(std::string_view error) {
  return error.ends_with(fmt::format("{}{}", kUnlessFaulty, wire::kProgramInDoubt));
}

Error for_the_user(std::string_view what) {
  return Error("{}; {}", what.substr(0, kMaxWhatBytes), kNoSecondTry);
}

bool is_for_the_user(std::string_view error) {
  return error.ends_with(kNoSecondTry);
}

}  // namespace bellows::grid

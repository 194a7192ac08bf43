#include "node/state/reference.hpp"

#include <functional>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/drafts.hpp"
#include "grid/slip.hpp"
#include "grid/tile/runtime_phases.hpp"
#include "node/state/rewind.hpp"

namespace bellows::node {
namespace {

/// Of a loop that has decided otherwise when its iteration was run again.
constexpr Results kContradiction{1, 1};

// Between a process and its own copies, a value travels as its bytes.
template <class Value>
void put(Bytes& bytes, const Value& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <class Value>
Value take(std::string_view& rest) {
  return detail::from_bytes<Value>(std::exchange(rest, rest.substr(sizeof(Value))));
}

Bytes encode(const grid::LoopInput& input) {
  Bytes bytes;
  put(bytes, input.step);
  put(bytes, input.phase);
  const Bytes chapters = grid::enclose(input.chapters).SerializeAsString();
  for (const std::string_view text : {input.globals, input.trail, std::string_view(chapters)}) {
    put(bytes, text.size());
    bytes += text;
  }
  return bytes + input.total.encode();
}

/// A trail of its `own` may differ by a timing in a line, which is no reason to replay.
grid::Decision decide(const grid::TimeLoop& loop, std::string_view rest,
                      const std::optional<grid::Decision>& own) {
  const auto take_text = [&] {
    const auto size = take<std::size_t>(rest);
    return std::exchange(rest, rest.substr(size)).substr(0, size);
  };
  const auto step = take<Step>(rest);
  const auto phase = take<std::uint32_t>(rest);
  const std::string_view globals = take_text();
  const std::string_view trail = take_text();
  wire::Chapters enclosed;
  BELLOWS_CHECK(enclosed.ParseFromString(Bytes(take_text())));
  const grid::Partial total = grid::Partial::decode(rest).value();
  if (own) return loop.decide(step, phase, globals, own->trail, total, own->chapters);
  return step == 0 ? loop.begin(total)
                   : loop.decide(step, phase, globals, trail, total, grid::chapters_in(enclosed));
}

/// Runs a loop of our own, and none of the program's code. What the runtime and its libraries look
/// up at first use would otherwise be forgotten at each rewinding.
void warm_up(const grid::Definition& programs) {
  grid::Definition own{.grid = programs.grid,
                       .phases = {{.name = "warm-up", .reductions = {0, 1}}}};
  own.reductions = {{.name = "warm-up"}, {.combine = Combine::kMax}};
  own.first_globals.assign(sizeof(Step), '\0');
  own.loop = [](grid::LoopContext& loop) {
    loop.run({0});
    loop.result(0, std::nullopt);
    return loop.iteration < 2;
  };
  const auto definition = grid::with_runtime_phases(std::make_shared<grid::Definition>(own));
  std::vector<grid::Column> columns;
  for (const grid::ReductionSpec& spec : own.reductions) {
    grid::ReductionValues values = grid::identity_of(spec);
    values.front() = std::byte{1};
    columns.emplace_back(spec, values);
  }
  const grid::Partial total(0, std::move(columns), {});
  grid::Decision last = grid::TimeLoop(*definition).begin({});
  for (Step step = 1; last.phase; ++step) {
    const Bytes input = encode({step, *last.phase, last.globals, last.trail, total});
    last = decide(grid::TimeLoop(*definition), input, std::nullopt);
    Reference::results_of(last);
  }
  limit_time(0);
}

}  // namespace

Reference::Reference(std::shared_ptr<const grid::Definition> definition)
    : definition_(grid::with_runtime_phases(std::move(definition))),
      server_(
          [this](int socket) {
            warm_up(*definition_);
            shut_off_files(socket);
          },
          std::bind_front(&Reference::answer, this)) {}

Results Reference::results_of(const grid::Decision& decision) {
  wire::Trail trail;
  trail.ParseFromString(decision.trail);
  Results results{hash_bytes(decision.globals, decision.phase.value_or(~0U)) + trail.iteration()};
  for (const wire::Snapshot& snapshot : decision.snapshots)
    results.values = hash_bytes(snapshot.SerializeAsString(), results.values);
  for (const std::string& line : grid::emitted_lines(decision.output))
    results.lines = hash_bytes(line, results.lines);
  return results;
}

std::optional<Results> Reference::follow(const Copy& copy, const Question& question,
                                         const grid::LoopInput& input) {
  pose(copy, question, input);
  return hear(copy);
}

void Reference::pose(const Copy& copy, const Question& question, const grid::LoopInput& input) {
  Bytes head;
  put(head, question);
  copy->pose(head, encode(input));
}

std::optional<Results> Reference::hear(const Copy& copy) {
  const std::optional<Bytes> answer = copy->hear();
  return answer ? std::optional(detail::from_bytes<Results>(*answer)) : std::nullopt;
}

Results Reference::repeat_decision(std::string_view input) try {
  followed_ = decide(copys_loop_, input, followed_);
  return results_of(*followed_);
} catch (const Error& error) {
  return grid::kind_of(error) == wire::Fault::IMPURITY ? kContradiction : Results{};
}

Bytes Reference::answer(std::string_view head, const Bytes& input) {
  auto question = take<Question>(head);
  question.sight.is_only_compared = true;
  if (!std::exchange(is_confined_, true) && !can_rewind()) fake_output(question.sight);
  limit_time(question.limit);
  Bytes answer;
  put(answer, repeat_decision(input));
  limit_time(0);
  return answer;
}

}  // namespace bellows::node

#include "node/state/reference.hpp"

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <new>
#include <span>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/hash.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/check/frozen_input.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/drafts.hpp"
#include "grid/in_copy.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/edges.hpp"
#include "grid/tile/normal_form.hpp"
#include "grid/tile/runtime_phases.hpp"
#include "grid/user_code.hpp"
#include "node/state/blind_stores.hpp"
#include "node/state/rewind.hpp"

namespace bellows::node {
namespace {

/// Hashes the lines that a kernel emits, and the items that it appends, on their way to its tile.
class LineHasher final : public grid::KernelContext {
 public:
  explicit LineHasher(KernelContext& real) : KernelContext(real), real_(real) {}

  grid::RawView read(std::uint32_t field) override { return real_.read(field); }
  grid::RawView write(std::uint32_t field) override { return real_.write(field); }
  const grid::AlignedBytes& read_list(std::uint32_t field) override {
    return real_.read_list(field);
  }
  grid::AlignedBytes& write_list(std::uint32_t field) override { return real_.write_list(field); }
  void append(std::uint32_t field, std::int64_t order, std::string_view item) override {
    items = hash_bytes(item, items + order);
    real_.append(field, order, item);
  }
  void send(std::uint32_t list, const Triple& cell, std::string_view item) override {
    real_.send(list, cell, item);
  }
  std::byte* partial(std::uint32_t reduction) override { return real_.partial(reduction); }
  void emit(std::string_view line) override {
    hash = hash_bytes(line, hash);
    real_.emit(line);
  }
  const std::string& draft(grid::FileKind kind, std::string_view name) override {
    return real_.draft(kind, name);
  }

  std::uint64_t hash = 0;
  std::uint64_t items = 0;

 private:
  KernelContext& real_;
};

std::uint64_t hash_values(const grid::Definition& definition, const grid::PhaseSpec& phase,
                          grid::KernelContext& tile) {
  std::uint64_t hash = 1;
  const auto add = [&](const std::byte* values, std::size_t bytes) {
    hash = hash_bytes({reinterpret_cast<const char*>(values), bytes}, hash);
  };
  for (const std::uint32_t reduction : phase.reductions)
    add(tile.partial(reduction), definition.reductions[reduction].size * sizeof(double));
  const std::vector<grid::Access> access = grid::access_of(definition, phase);
  for (std::uint32_t field = 0; field < access.size(); ++field) {
    if (access[field] <= grid::Access::kRead) continue;
    const grid::FieldSpec& spec = definition.fields[field];
    const auto add_values = [&](std::byte* values, std::size_t bytes) {
      grid::normalise(spec, {values, bytes});
      add(values, bytes);
    };
    if (spec.per_tile) {
      add_values(tile.write_list(field).data(), tile.write_list(field).size());
      continue;
    }
    const grid::RawView view = tile.write(field);
    const grid::ArrayShape shape(spec, view.box, view.bounds);
    shape.for_each_row(shape.own(), [&](Index row) {
      add_values(shape.array_of(view) + row, shape.row_bytes(shape.own()));
    });
  }
  return hash;
}

std::vector<grid::PhaseSpec> kernels_of(const grid::Definition& definition) {
  std::vector<grid::PhaseSpec> kernels = definition.phases;
  for (const grid::Kernel& start : definition.starts)
    kernels.push_back(grid::as_phase(definition, start));
  return kernels;
}

// Between a process and its own copies, a value travels as its bytes.
template <class Value>
void put(Bytes& bytes, const Value& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <class Value>
Value take(std::string_view& rest) {
  return detail::from_bytes<Value>(std::exchange(rest, rest.substr(sizeof(Value))));
}

template <class Value>
void put_list(Bytes& bytes, const std::vector<Value>& values) {
  put(bytes, values.size());
  for (const Value& value : values) put(bytes, value);
}

template <class Value>
std::vector<Value> take_list(std::string_view& rest) {
  std::vector<Value> values(take<std::size_t>(rest));
  for (Value& value : values) value = take<Value>(rest);
  return values;
}

enum class Subject : char { kResults, kFollow, kRecall, kBlindStores, kChange, kRead, kSurvey };

Bytes head_of(Subject subject, const Reference::Question& question = {}) {
  Bytes head;
  put(head, subject);
  put(head, question);
  return head;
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

void excuse_lengths_of_texts(const std::vector<Piece>& bytes, std::vector<ByteTrace>& traces,
                             std::vector<SetByte>& set) {
  for (std::size_t nth = 0; nth < bytes.size(); ++nth)
    traces[nth].is_opaque |= bytes[nth].variable->is_length_of_text;
  for (SetByte& one : set) {
    if (one.byte.variable->is_length_of_text) one.content = Content::kStream;
  }
}

}  // namespace

void Patience::note(bool has_answered, Seconds began) {
  constexpr double kShareForUnanswered = 0.02;
  if (std::exchange(was_unanswered, !has_answered) && !has_answered)
    rests_until = began + (steady_seconds() - began) / kShareForUnanswered;
}

Reference::Reference(std::shared_ptr<const grid::Definition> definition, Changes& changes)
    : definition_(std::move(definition)),
      kernels_(kernels_of(*definition_)),
      loops_definition_(grid::with_runtime_phases(definition_)),
      changes_(changes),
      server_(shut_off_files, std::bind_front(&Reference::answer, this)) {}

Bytes Reference::input_of(FunctionId kernel, grid::KernelContext& tile) const {
  return grid::freeze(*definition_, kernels_[kernel], tile);
}

Bytes Reference::input_of(const grid::LoopInput& input) {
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

Results Reference::record(FunctionId kernel, grid::KernelContext& tile,
                          const grid::Kernel& run) const {
  LineHasher lines(tile);
  run(lines);
  return {hash_values(*definition_, kernels_[kernel], tile) + lines.items, lines.hash};
}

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

Results Reference::repeat_decision(std::string_view input, bool follows) try {
  grid::Decision decision = decide(copys_loop_, input, followed_);
  const Results results = results_of(decision);
  if (follows) followed_ = std::move(decision);
  return results;
} catch (const Error& error) {
  return grid::kind_of(error) == wire::Fault::IMPURITY ? kContradiction : Results{};
}

Results Reference::repeat_kernel(FunctionId kernel, const Bytes& input) const try {
  const grid::PhaseSpec& phase = kernels_.at(kernel);
  grid::FrozenInput frozen(input);
  grid::Rehearsal tile(*definition_, phase, frozen, {}, {.guard_cells = 0});
  const grid::InCall in_call({"phase", phase.name.c_str(), tile.tile, tile.step});
  const grid::TraplessGuard float_mode;
  grid::fill_edges(*definition_, grid::halos_of(*definition_, {&phase, 1}), tile);
  return record(kernel, tile, phase.kernel);
} catch (const std::bad_alloc&) {
  throw;
} catch (...) {
  return {};
}

Results Reference::repeat_here(FunctionId kernel, const Bytes& input) const try {
  const grid::Findings found = grid::run_check([&] {
    const Results results = repeat_kernel(kernel, input);
    return grid::Findings{results.values, results.lines};
  });
  return {found.at(0), found.at(1)};
} catch (const std::bad_alloc&) {
  return {};
}

std::optional<Reference::Answer> Reference::ask(const Copy& copy, const Question& question,
                                                const Bytes& input, const std::vector<Piece>& bytes,
                                                const std::vector<Piece>& pieces,
                                                const std::function<void()>& meanwhile) {
  Bytes head = head_of(Subject::kResults, question);
  put_list(head, bytes);
  put_list(head, pieces);
  const std::optional<Bytes> answer = copy->ask(head, input, meanwhile);
  if (!answer) return std::nullopt;
  std::string_view rest = *answer;
  return Answer{take<Results>(rest), take<bool>(rest), take_list<ByteTrace>(rest),
                take_list<SetByte>(rest)};
}

std::optional<Reference::Followed> Reference::follow(const Copy& copy, const Question& question,
                                                     const Bytes& input) {
  const std::optional<Bytes> answer = copy->ask(head_of(Subject::kFollow, question), input);
  if (!answer) return std::nullopt;
  std::string_view rest = *answer;
  Followed followed{take<Results>(rest), std::nullopt};
  if (!rest.empty()) followed.footprint = {take<Seconds>(rest), take_list<Patch>(rest)};
  return followed;
}

bool Reference::recall(const Copy& copy, const Question& question, const Bytes& input) {
  return copy->ask(head_of(Subject::kRecall, question), input).has_value();
}

std::vector<SetByte> Reference::blind_stores(const Copy& copy, const Question& question,
                                             const Bytes& input, const std::vector<SetByte>& set) {
  Bytes head = head_of(Subject::kBlindStores, question);
  put_list(head, set);
  const std::optional<Bytes> answer = copy->ask(head, input);
  if (!answer) return {};
  std::string_view rest = *answer;
  return take_list<SetByte>(rest);
}

Reference::Copy Reference::make_copy_with(const std::vector<WordChange>& words) const {
  Copy copy = make_copy();
  if (!words.empty()) change(copy, words);
  return copy;
}

bool Reference::change(const Copy& copy, const std::vector<WordChange>& words) {
  Bytes head = head_of(Subject::kChange);
  put_list(head, words);
  return copy->ask(head, {}).has_value();
}

std::optional<Bytes> Reference::read(const Copy& copy, const std::vector<Piece>& pieces) {
  Bytes head = head_of(Subject::kRead);
  put_list(head, pieces);
  return copy->ask(head, {});
}

std::vector<Piece> Reference::changed_pieces(const Copy& copy) {
  const std::optional<Bytes> answer = copy->ask(head_of(Subject::kSurvey), {});
  if (!answer) return {};
  std::string_view rest = *answer;
  return take_list<Piece>(rest);
}

// After an exit the copy is fit only to say so.
Results Reference::repeat_in_copy(FunctionId function, const Bytes& input) {
  if (std::exchange(must_catch_exits_, false)) {
    on_exit([](int, void* self) { std::longjmp(static_cast<Reference*>(self)->at_exit_, 1); },
            this);
    std::signal(SIGABRT, std::exit);
    if (function != loop()) {
      for (const int crash : {SIGSEGV, SIGBUS}) std::signal(crash, std::exit);
    }
  }
  if (setjmp(at_exit_) == 0)
    return function == loop() ? repeat_decision(input, false) : repeat_kernel(function, input);
  has_exited_ = true;
  return {};
}

Bytes Reference::follow_in_copy(const Question& question, const Bytes& input) {
  const auto processor_time = [] {
    return can_rewind() ? static_cast<Seconds>(std::clock()) / CLOCKS_PER_SEC : 0;
  };
  Bytes answer;
  spent_following_ -= processor_time();
  put(answer, repeat_decision(input, true));
  spent_following_ += processor_time();
  if (!question.wants_footprint || !can_rewind()) return answer;
  if (const auto patches = changed_memory()) {
    put(answer, spent_following_);
    put_list(answer, *patches);
  }
  return answer;
}

void Reference::recall_in_copy(const Bytes& input) const {
  decide(grid::TimeLoop(*loops_definition_), input, std::nullopt);
  if (can_rewind()) keep_memory();
}

Bytes Reference::answer(std::string_view head, const Bytes& input) {
  const auto subject = take<Subject>(head);
  const auto question = take<Question>(head);
  if (has_exited_) throw Error("the copy has exited");
  if (subject == Subject::kRead) return read_all(take_list<Piece>(head));
  Bytes answer;
  if (subject == Subject::kSurvey) {
    put_list(answer, changes_.survey_in_copy());
    return answer;
  }
  if (subject == Subject::kChange) {
    std::ranges::for_each(take_list<WordChange>(head), &WordChange::make);
    must_catch_exits_ = true;
    return answer;
  }
  Sight sight = question.sight;
  sight.is_only_compared = subject == Subject::kFollow || subject == Subject::kRecall;
  if (!std::exchange(is_confined_, true) && !can_rewind()) fake_output(sight);
  limit_time(question.limit);
  std::optional<Results> results;
  const auto call = [&] { results = results.value_or(repeat_in_copy(question.function, input)); };
  if (subject == Subject::kFollow) {
    answer = follow_in_copy(question, input);
  } else if (subject == Subject::kRecall) {
    recall_in_copy(input);
  } else if (subject == Subject::kBlindStores) {
    put_list(answer, find_blind_stores(take_list<SetByte>(head), call));
  } else {
    const std::vector<Piece> bytes = take_list<Piece>(head);
    std::vector<ByteTrace> traces;
    std::vector<SetByte> set =
        find_set_bytes(take_list<Piece>(head), [&] { traces = trace_calls(bytes, call); });
    if (question.function == loop()) excuse_lengths_of_texts(bytes, traces, set);
    put(answer, *results);
    put(answer, changes_.look_in_copy());
    put_list(answer, traces);
    put_list(answer, set);
  }
  limit_time(0);
  return answer;
}

}  // namespace bellows::node

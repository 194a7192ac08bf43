#include "protocol/work/tiles/open_stretch.hpp"

#include <exception>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "protocol/work/tiles/tuning.hpp"

namespace bellows::protocol {
namespace {

/// All that a kernel sees of a decision. It is odd, and that of a closing vote is zero.
std::uint64_t course_of(const wire::Cursor& cursor) {
  return hash_bytes(cursor.globals(), cursor.phase()) | 1;
}

/// A phase's first run is checked and timed. And owners might see a draft closed at different
/// steps.
bool can_go_on_by(const grid::Decision& decision) {
  return decision.is_routine() && !decision.is_debut && !decision.awaits_drafts &&
         (!decision.chapters || decision.chapters->chain_bytes() <= tuning::kMostEnclosedBytes);
}

}  // namespace

/// What the loop throws, it will throw again for the coordinator.
void OpenStretch::Question::answer() {
  world->call_as_loop([this] {
    try {
      decision = engine->foresee(cursor->step() + 1, cursor->phase(), cursor->globals(),
                                 cursor->trail(), total, chapters);
    } catch (const std::exception&) {
      decision.reset();
    }
  });
}

OpenStretch::OpenStretch(Terms terms, std::shared_ptr<BallotBox> box)
    : terms_(std::move(terms)),
      box_(std::move(box)),
      rounds_(terms_.owners, terms_.rank, terms_.first->step()),
      outcome_{.last_cursor = terms_.first, .chapters = terms_.chapters} {
  BELLOWS_CHECK(terms_.until > terms_.first->step());
}

std::vector<grid::Face> OpenStretch::abstain(const Terms& terms) {
  const Step from = terms.first->step();
  return Rounds(terms.owners, terms.rank, from).abstain(from + 1, course_of(*terms.first));
}

void OpenStretch::computed(Sums sums) {
  BELLOWS_CHECK(std::exchange(stage_, Stage::kVoting) == Stage::kComputing);
  Vote vote{.course = course_of(*outcome_.last_cursor),
            .busy_s = static_cast<float>(sums.busy_s(terms_.threads)),
            .stops = is_to_end_ || outcome_.step() == terms_.until,
            .is_withheld = sums.partial.rough_bytes() > tuning::kLargestVoteBytes};
  if (!vote.is_withheld) vote.partial = sums.partial;
  outcome_.last = std::move(sums);
  rounds_.begin(outcome_.step(), std::move(vote));
}

std::optional<OpenStretch::Question> OpenStretch::count(std::vector<grid::Face>& to_send,
                                                        Seconds now) {
  std::optional<Vote> total = rounds_.count(*box_, to_send);
  if (!total) return std::nullopt;
  outcome_.has_diverged = total->has_diverged;
  if (stage_ == Stage::kClosing || total->has_diverged || total->is_withheld) {
    stage_ = Stage::kEnded;
    return std::nullopt;
  }
  BELLOWS_CHECK(std::exchange(stage_, Stage::kDeciding) == Stage::kVoting);
  is_last_ = total->stops;
  latest_ = {outcome_.last_cursor->phase(), total->busy_s, now};
  return Question{terms_.world, terms_.engine, outcome_.last_cursor, outcome_.chapters,
                  std::move(total->partial)};
}

/// The last decision is the coordinator's to act on. It is made here too so that this node's run of
/// the loop is where the next stretch will begin.
SharedCursor OpenStretch::decided(Question question) {
  BELLOWS_CHECK(stage_ == Stage::kDeciding && question.cursor == outcome_.last_cursor);
  outcome_.deciding_s += question.took;
  const Step step = outcome_.step();
  if (is_last_) {
    stage_ = Stage::kEnded;
    return nullptr;
  }
  if (!question.decision || !can_go_on_by(*question.decision)) {
    stage_ = Stage::kClosing;
    rounds_.begin(step + 1, {.stops = true});
    return nullptr;
  }
  const wire::Cursor& before = *question.cursor;
  if (is_to_be_checked_here(step)) {
    outcome_.to_check.push_back({step, before.phase(), before.globals(), before.trail(),
                                 std::move(question.total), std::move(question.chapters),
                                 *question.decision});
  }
  if (terms_.rank == 0) outcome_.earlier.push_back(latest_);
  outcome_.busy_s += outcome_.last.busy_s(terms_.threads);
  auto next = std::make_shared<wire::Cursor>();
  next->set_step(step);
  next->set_phase(*question.decision->phase);
  next->set_globals(std::move(question.decision->globals));
  next->set_trail(std::move(question.decision->trail));
  outcome_.chapters = std::move(question.decision->chapters);
  stage_ = Stage::kComputing;
  return outcome_.last_cursor = std::move(next);
}

/// Each owner has a run of them, since a witness replays the iteration in which it begins.
bool OpenStretch::is_to_be_checked_here(Step step) const {
  const Step from = terms_.first->step();
  return (step - from) * terms_.owners.size() / (terms_.until - from) == terms_.rank;
}

}  // namespace bellows::protocol

#include "protocol/work/tiles/replicas.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/tiles/tuning.hpp"
#include "protocol/work/tuning.hpp"

namespace bellows::protocol {
namespace {

void make_at_once(const Replicas::Visit& visit, const grid::Tile& tile) {
  std::string error;
  try {
    visit.work(tile);
  } catch (const std::exception& thrown) {
    error = thrown.what();
  }
  visit.done(error);
}

}  // namespace

Replicas::Replicas(Context& context, Inbox& inbox, Rules& rules)
    : context_(context), inbox_(inbox), rules_(rules), tasks_(context.world()) {
  if (!context.config().channels) return;
  context.config().channels->deliver_to(
      [&world = context.world(), doorstep = doorstep_, own_era = context.record().era()](
          std::uint64_t era, std::vector<grid::Face> faces) {
        bool wakes = false;
        if (era == own_era)
          world.with_source_locked([&] { wakes = doorstep->take(std::move(faces)); });
        return wakes;
      });
}

const Replica& Replicas::add(TileId id, std::shared_ptr<grid::Tile> tile, Seconds cost,
                             std::uint32_t samples) {
  const auto [entry, is_new] = slots_.try_emplace(id);
  BELLOWS_CHECK(is_new && !are_all_lent());
  entry->second.replica = {id, tile->step(), cost, samples};
  entry->second.tile = std::move(tile);
  reconsider(entry->second);
  return entry->second.replica;
}

void Replicas::remove(TileId id) {
  auto removed = slots_.extract(id);
  if (!removed) return;
  BELLOWS_CHECK(!removed.mapped().loan_index);
  if (removed.mapped().replica.is_running()) ++orphans_;
  if (removed.mapped().place) runnable_.erase(*removed.mapped().place);
  for (const auto& visitor : removed.mapped().visitors) visitor(nullptr);
}

bool Replicas::remove_all() {
  if (running_ > 0 || to_take_back_ > 0) return false;
  loan_.reset();
  on_loan_.clear();
  for (auto& [id, slot] : slots_) slot.loan_index.reset();
  while (!slots_.empty()) remove(slots_.begin()->first);
  return true;
}

const Replica* Replicas::find(TileId id) const {
  const auto found = slots_.find(id);
  return found == slots_.end() ? nullptr : &found->second.replica;
}

Seconds Replicas::longest_cost() const {
  if (are_all_lent()) return longest_arrival_;
  Seconds longest = 0;
  for_each([&](const Replica& replica) {
    longest = std::max(longest, replica.samples > 0 ? replica.cost : kNever);
  });
  return longest;
}

bool Replicas::is_computing(TileId id) const {
  const auto& slot = slots_.at(id);
  return slot.lent && !slot.visiting;
}

bool Replicas::is_being_visited(TileId id) const {
  const auto& slot = slots_.at(id);
  return slot.visiting || !slot.visitors.empty();
}

/// Null if the replica was removed, or replaced, while a task had it.
Replicas::Slot* Replicas::slot_of(TileId id, const std::shared_ptr<grid::Tile>& tile) {
  const auto found = slots_.find(id);
  return found != slots_.end() && found->second.tile == tile ? &found->second : nullptr;
}

std::uint64_t Replicas::list_bytes(TileId id) const {
  const auto found = slots_.find(id);
  const std::uint64_t bytes = found == slots_.end() ? 0 : found->second.tile->list_bytes();
  return bytes - bytes % tuning::kListUnitBytes;
}

void Replicas::restart_cost(TileId id, Seconds cost) {
  auto& replica = slots_.at(id).replica;
  replica.cost = cost;
  replica.samples = 1;
}

void Replicas::visit(TileId id, Visitor visitor) {
  auto& slot = slots_.at(id);
  slot.visitors.push_back(std::move(visitor));
  reconsider(slot);
}

void Replicas::reconsider(TileId id) {
  if (const auto found = slots_.find(id); found != slots_.end()) reconsider(found->second);
}

void Replicas::reconsider_all() {
  if (are_all_lent()) return;
  for (auto& [id, slot] : slots_) reconsider(slot);
}

void Replicas::reconsider(Slot& slot) {
  if (slot.place) runnable_.erase(*std::exchange(slot.place, std::nullopt));
  if (slot.loan_index) {
    const bool is_at_rest = are_all_lent() && slot.replica.step == loan_->horizon() && !slot.lent;
    if (is_at_rest && !slot.visitors.empty() && start_visit(slot))
      loan_->set_held(*slot.loan_index, true);
    return;
  }
  if (slot.lent || start_visit(slot)) return;
  const auto run = rules_.next_run(slot.replica);
  if (!run || !inbox_.is_complete(slot.replica.id, slot.replica.step)) return;
  slot.place = {run->rank, slot.replica.id};
  runnable_.insert(*slot.place);
}

bool Replicas::start_visit(Slot& slot) {
  std::optional<Visit> visit;
  slot.lent = true;  // A visitor may call back.
  while (!visit && !slot.visitors.empty()) {
    const auto visitor = std::move(slot.visitors.front());
    slot.visitors.pop_front();
    visit = visitor(&slot.replica);
    if (visit && visit->is_brief) make_at_once(*std::exchange(visit, std::nullopt), *slot.tile);
  }
  slot.lent = slot.visiting = visit.has_value();
  if (!visit) return false;
  tasks_.run(
      visit->pool, visit->name, slot.replica.id,
      [tile = slot.tile, work = std::move(visit->work)] { work(*tile); },
      [this, id = slot.replica.id, tile = slot.tile, done = std::move(visit->done)](auto result) {
        done(result.error);
        if (auto* returned = slot_of(id, tile)) {
          returned->lent = returned->visiting = false;
          if (!are_all_lent()) return reconsider(*returned);
          if (!start_visit(*returned)) loan_->set_held(*returned->loan_index, false);
        }
      });
  return true;
}

/// Short tasks are queued ahead, so that no thread waits for this one. Long ones are not, so that
/// the next is chosen as late as possible.
bool Replicas::has_free_thread() const {
  const std::size_t threads = context_.threads();
  return running_ < threads ||
         (running_ < tuning::kMostQueuedKernels * threads &&
          running_cost_ < tuning::kShortKernel * static_cast<double>(threads));
}

Doorstep::Left Replicas::take_arrivals() {
  Doorstep::Left left;
  if (context_.config().channels)
    context_.world().with_source_locked([&] { left = doorstep_->take_left(); });
  return left;
}

void Replicas::add_face(const grid::Face& face) {
  if (is_vote(face))
    return context_.world().with_source_locked([&] { doorstep_->ballot_box()->add(face); });
  const auto found = are_all_lent() ? slots_.find(face.tile) : slots_.end();
  if (found != slots_.end()) return loan_->add(*found->second.loan_index, face);
  if (inbox_.add(face)) reconsider(face.tile);
}

void Replicas::advance(bool wants_each) {
  if (are_any_lent()) hear(loan_->exchange_news(wants_each));
  for (auto next = runnable_.begin(); next != runnable_.end() && has_free_thread();) {
    auto& slot = slots_.at((next++)->second);
    const auto run = rules_.next_run(slot.replica);
    if (run && !context_.due(rules_.earliest_start(slot.replica, *run))) continue;
    runnable_.erase(*std::exchange(slot.place, std::nullopt));
    if (run) assign(slot, *run);
  }
}

void Replicas::assign(Slot& slot, const Run& run) {
  const TileId id = slot.replica.id;
  BELLOWS_CHECK(run.cursor->step() == slot.replica.step);
  BELLOWS_CHECK(inbox_.is_complete(id, slot.replica.step));
  // A new shadow goes by its owner's cost. Taken for long, each would wait for this thread in turn.
  const bool is_priced = slot.replica.samples > 0 || slot.replica.cost > 0;
  const Seconds expected = is_priced ? slot.replica.cost : 1;
  slot.replica.running_since = context_.now();
  slot.lent = true;
  ++running_;
  running_cost_ += expected;
  if (!loan_) open_loan({});
  loan_->assign({.id = id,
                 .tile = slot.tile,
                 .inputs = inbox_.take(id, slot.replica.step),
                 .computed = {.run = run},
                 .expected_s = expected,
                 .taken_s = rules_.taken_s()});
}

void Replicas::collect() {
  if (running_ == 0) return;
  for (Assignment& ended : loan_->take_ended()) count(std::move(ended));
}

void Replicas::count(Assignment ended) {
  --running_;
  running_cost_ -= ended.expected_s;
  Slot* slot = slot_of(ended.id, ended.tile);
  if (slot == nullptr) return void(--orphans_);
  Replica& replica = slot->replica;
  Computed& computed = ended.computed;
  computed.began_at = std::exchange(replica.running_since, kNever);
  if (ended.error) return rules_.threw(ended.id, computed.run, *ended.error);  // It stays lent.
  const double own_share = 1 - share_taken(computed.began_at, ended.taken_s);
  computed.took *= own_share;
  computed.hashing *= own_share;
  overhead_s_ += (own_share * computed.copying + computed.hashing) / context_.threads();
  replica.advance(computed.took, context_.now());
  BELLOWS_CHECK(replica.step == ended.tile->step());
  rules_.computed(replica, std::move(computed));
  if ((slot = slot_of(ended.id, ended.tile)) == nullptr) return;
  slot->lent = false;
  reconsider(*slot);
}

/// If that counted as a tile's cost, it would excuse the stall that it causes, and a newcomer that
/// seeds pour into would seem to crawl.
double Replicas::share_taken(Seconds since, std::optional<Seconds> taken_by_then) const {
  const auto by_now = rules_.taken_s();
  const Seconds taken = by_now && taken_by_then ? *by_now - *taken_by_then : 0;
  return taken > 0 ? std::min(tuning::kMostTaken, taken / (context_.now() - since)) : 0;
}

// ---- Lending all at once.

void Replicas::lend_all(std::span<const SharedCursor> cursors, std::vector<Probe> probes,
                        std::shared_ptr<const Routes> routes) {
  if (!are_all_lent() && !begin_loan(cursors.front()->step())) return;
  Step plain_until = 0;
  for (const Probe& probe : probes) plain_until = std::max(plain_until, probe.step + 1);
  SkewTuner::Choice skew = tuner_.choose(cursors, plain_until);
  is_skewing_ = skew.schedule != nullptr;
  loan_->allow(cursors, std::move(probes), std::move(skew), std::move(routes));
  longest_arrival_ = 0;
}

bool Replicas::lend_all(OpenStretch::Terms terms, std::vector<Probe> probes,
                        std::shared_ptr<const Routes> routes) {
  if (!are_all_lent() && !begin_loan(terms.first->step())) return false;
  loan_->allow({&terms.first, 1}, std::move(probes), {}, std::move(routes));
  loan_->open(std::move(terms));
  longest_arrival_ = 0;
  return is_open_ = true;
}

void Replicas::end_open_stretch_soon() {
  if (is_open_) loan_->end_soon();
}

void Replicas::open_loan(std::vector<Dataflow::Member> members) {
  loan_.emplace(context_, *doorstep_, std::move(members), [this] { collect(); });
}

bool Replicas::begin_loan(Step step) {
  const auto is_at_step = [&](const auto& entry) { return entry.second.replica.step == step; };
  if (are_any_lent() || running_ > 0 || slots_.empty() || !std::ranges::all_of(slots_, is_at_step))
    return false;
  std::vector<Dataflow::Member> members;
  on_loan_.clear();
  runnable_.clear();
  for (auto& [id, slot] : slots_) {
    members.push_back({slot.replica, slot.tile});
    slot.place.reset();
    slot.loan_index = static_cast<Loan::Index>(on_loan_.size());
    on_loan_.push_back(&slot);
  }
  const auto ids = std::views::keys(slots_);
  tuner_.set_tiles({ids.begin(), ids.end()});
  open_loan(std::move(members));
  for (const Slot* slot : on_loan_) {
    if (slot->lent) loan_->set_held(*slot->loan_index, true);
    for (const Step of : {step, step + 1}) {
      for (auto& face : inbox_.take(slot->replica.id, of))
        loan_->add(*slot->loan_index, std::move(face));
    }
  }
  return true;
}

Step Replicas::brake(std::span<const TileId> tiles) {
  if (are_all_lent()) return loan_->brake();
  Step reach = 0;
  for (const TileId tile : tiles) {
    if (const Replica* replica = find(tile))
      reach = std::max(reach, replica->step + (replica->is_running() ? 1 : 0));
  }
  return reach;
}

void Replicas::go_on_to(Step horizon) {
  if (!are_all_lent()) return reconsider_all();
  loan_->go_on_to(horizon);
  is_skewing_ = is_skewing_ && horizon > tuner_.swept_from();
}

void Replicas::recall() {
  if (!are_all_lent()) return;
  const std::vector<Replica> replicas = loan_->recall();
  to_take_back_ = on_loan_.size();
  for (std::size_t index = 0; index < replicas.size(); ++index)
    on_loan_[index]->replica = replicas[index];
  hear(loan_->exchange_news(true));
}

void Replicas::hear(Dataflow::News news) {
  rules_.gave(std::move(news.faces));
  rules_.sent(news.sent_bytes);
  for (const auto& [index, replica] : news.arrived) {
    Slot& slot = *on_loan_[index];
    slot.replica = replica;
    longest_arrival_ = std::max(longest_arrival_, replica.cost);
    rules_.reached_horizon(replica);
    reconsider(slot);
  }
  for (auto& returned : news.returned) take_back(std::move(returned));
  for (const auto& [tile, step, error] : news.failures) rules_.failed(tile, step, error);
  for (const auto& hashed : news.hashed) rules_.hashed(hashed);
  for (const auto& [step, sums] : news.sums) rules_.summed(step, sums);
  if (news.timing) tuner_.timed(*news.timing);
  if (news.timing) is_skewing_ = false;
  if (!news.outcome) return;
  is_open_ = false;
  rules_.ended(std::move(*news.outcome));
}

/// Assignments and shadows use only faces. So the halos that were filled in place are made faces
/// again, and the tile gives its own to the neighbours that it had not got round to.
void Replicas::take_back(Dataflow::Returned returned) {
  Slot& slot = *on_loan_[returned.index];
  --to_take_back_;
  slot.replica = returned.replica;
  rules_.gave(returned.faces);
  rules_.reached_horizon(slot.replica);
  const auto work = [tile = slot.tile, filled = returned.filled, owed = returned.owed] {
    std::vector<grid::Face> faces;
    for (grid::Side side = 0; (filled | owed) >> side != 0; ++side) {
      if ((filled >> side & 1) != 0) faces.push_back(tile->halo(side));
      if ((owed >> side & 1) != 0) faces.push_back(tile->face(side));
    }
    return faces;
  };
  ++running_;
  tasks_.run(Pool::kCompute, "faces", slot.replica.id, work, [this, &slot](auto faces) {
    --running_;
    if (!faces.value) return rules_.failed(slot.replica.id, slot.replica.step + 1, faces.thrown());
    slot.loan_index.reset();
    rules_.gave(*faces.value);
    reconsider(slot);
  });
}

}  // namespace bellows::protocol

#pragma once

#include <cstdint>
#include <optional>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/types.hpp"
#include "cli/client/job.hpp"
#include "ledger/etcd.hpp"
#include "net/client.hpp"
#include "node/presence.hpp"
#include "wire/client.pb.h"
#include "wire/record.pb.h"

namespace bellows::cli {

/// The coordinator has answered a request with an error.
class Refused : public Error {
 public:
  using Error::Error;
};

/// Whichever node coordinates a job, as a client sees it. It never turns to the coordinator of a
/// term lower than one it has heard of.
class CoordinatorClient {
 public:
  /// The job must outlive this.
  explicit CoordinatorClient(const Job& job);

  /// Asks until there is an answer, with one id so that the request is acted on once. Gives nothing
  /// if the job ends first. Throws Error if the request is refused, or no coordinator is found.
  /// A release's deadline counts from `began`, a time of steady_seconds().
  std::optional<wire::Reply> request(wire::Request request, Seconds began = steady_seconds());

  /// One try to learn how the release that gave this reply stands now. It releases nobody.
  std::optional<wire::Reply> follow_up(const wire::Reply& release);

  /// From the coordinator, or as the job left it at its end. Nothing if neither is had in time.
  std::optional<wire::JobStatus> status(Seconds patience, bool with_layout = false);

  /// One try, from a live coordinator only, and never delayed by the ledger.
  std::optional<wire::JobStatus> glance(bool with_nodes = true);

  /// What the ledger holds now: an empty record before any node has joined, and nothing if it
  /// does not answer.
  std::optional<wire::Record> read_record();

  /// After status(): whether it has just waited for the ledger in vain.
  bool was_ledger_away() const { return was_ledger_away_; }

  /// Tries a few of the record's members, spread over the tree.
  bool any_member_answers(const wire::Record& record);

  /// How long a job that is alive may be without a coordinator.
  Seconds recovery_patience() const;

  /// A glance that outlasts a stall of either machine. A coordinator that has just woken says only
  /// to ask again.
  std::optional<wire::JobStatus> look_closely();

  /// Throws Error if the job has been without a coordinator for too long since `heard_at`, or if
  /// nothing is left that could become one.
  void give_up_if_hopeless(Seconds heard_at);

  /// Throws Error if the job's nodes answer, and it is certain that none of them works in this
  /// folder. It takes a failure timeout to be certain, and otherwise hardly any time.
  /// Where locks do not show, that waits for a node's next beat, and so is left out if `is_urgent`.
  void refuse_if_snapshot(bool is_urgent = false);

 private:
  void refuse_if_copy(bool is_urgent = false);
  bool do_nodes_work_elsewhere(const node::Lookout& lookout, bool is_urgent);
  void tell_if_starting();
  std::optional<wire::Reply> ask_for_release(wire::Request& request, Seconds began,
                                             Seconds timeout);
  void follow_history();
  void follow(std::uint64_t term, wire::Peer coordinator);
  std::optional<wire::Reply> ask_once(const wire::Request& request, Seconds timeout);
  std::optional<wire::Reply> find_and_ask(const wire::Request& request, Seconds timeout);

  const Job& job_;
  // A copy has neither: it must reach no node or ledger, and its credentials are to be replaced.
  std::optional<net::Client> client_;
  std::optional<ledger::Etcd> etcd_;
  bool was_told_to_retry_ = false;
  bool was_ledger_away_ = false;
  std::uint64_t term_ = 0;
  std::optional<wire::Peer> peer_;
};

}  // namespace bellows::cli

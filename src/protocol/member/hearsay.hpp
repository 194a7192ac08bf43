#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "protocol/core/context.hpp"
#include "store/history/history.hpp"

namespace bellows::protocol {

/// What a node that looks for the coordinator has found out: from the ledger, the history and its
/// own view. Any of them may be out of date, so it keeps the newest.
class Hearsay {
 public:
  explicit Hearsay(const Context& context) : context_(context) {}

  /// Returns whether the ledger had a newer record.
  bool learn_from_ledger(const std::optional<LedgerEntry>& entry);
  void learn_from_view();
  /// Returns whether the newest coordinator is another than it was.
  bool learn_coordinator(const std::optional<store::Head>& in_history);
  void assume_coordinator(store::Head head) { head_ = std::move(head); }
  void learn_end(const wire::JobStatus& final_status);
  /// The ledger may have been wiped while the job was stopped.
  void learn_disputes(const wire::JobStatus& final_status);

  const wire::Record& record() const { return record_; }
  const store::Head& head() const { return head_; }
  std::uint64_t highest_term() const { return highest_term_; }
  /// None while the ledger does not answer.
  const std::optional<std::string>& ledger_stamp() const { return ledger_stamp_; }
  bool is_ledger_behind() const { return is_ledger_behind_; }

  /// The record with which this node would take the next term.
  wire::Record claim() const;

 private:
  bool may_have_forgotten() const;

  const Context& context_;
  wire::Record record_;
  store::Head head_;
  std::uint64_t highest_term_ = 0;
  std::optional<std::string> ledger_stamp_;
  bool is_ledger_behind_ = false;
  bool has_ledger_gone_back_ = false;  ///< Though a knock may have brought it up to date since.
};

}  // namespace bellows::protocol

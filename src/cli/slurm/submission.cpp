#include "cli/slurm/submission.hpp"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "cli/client/ownership.hpp"
#include "cli/slurm/wants.hpp"
#include "store/disk/files.hpp"

namespace bellows::cli::slurm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Ceiling, extras, until)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Submission, core, extras, margin_s, renew,
                                                core_options, extra_options, together, checkpoint_s,
                                                resumed_from, renewals_in_vain, renewals_forgiven,
                                                term_at_opening, earlier_failures, keeps_extras,
                                                heeded, taken, core_taken, taken_until,
                                                after_taking, after_vain_grow)

void write_submission(const Job& job, const Submission& submission) {
  nlohmann::json json = submission;
  json["node"] = nlohmann::json::parse(node::encode_options(submission.node));
  store::replace_file(*job.disk, kSubmissionFile, std::to_string(getpid()), json.dump(2) + "\n");
}

Submission read_submission(const Job& job) try {
  const auto json = nlohmann::json::parse(read_own_file(job.folder, kSubmissionFile));
  auto submission = json.get<Submission>();
  submission.node = node::decode_options(json.at("node").dump());
  heed_limits(submission, read_limits(job));
  return submission;
} catch (const nlohmann::json::exception&) {
  throw Error("{0}/{1} is damaged; run `bellows submit {0}` again", job.name, kSubmissionFile);
}

}  // namespace bellows::cli::slurm

#include "node/options.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.hpp"

namespace bellows::node {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Options, job, computation, name, listen,
                                                bulk_listen, host_id, rack, scratch, threads, lanes,
                                                memory_bytes, memory_allowance_bytes, link_mbit,
                                                preemptible, metrics, trace, wrap, board, variables,
                                                closing_attempt, resumes_term, resumes_holds,
                                                patience_s)

bool is_address(const std::string& metrics) {
  return metrics.find(':') != std::string::npos && metrics.find('/') == std::string::npos;
}

std::filesystem::path own_file(const std::filesystem::path& path, const std::string& node,
                               const std::string& extension) {
  if (path.extension() == extension) return path;
  std::error_code ignored;  // Writing the file will tell.
  std::filesystem::create_directories(path, ignored);
  std::string name = node + extension;
  std::ranges::replace(name, '/', '_');
  return path / name;
}

std::string encode_options(const Options& options) {
  try {
    nlohmann::json json = options;
    json["may_resume"] = options.resumes_term > 0;  // For a job's copy of an older program.
    return json.dump();
  } catch (const nlohmann::json::exception&) {
    throw Error("a node's names and paths must be valid UTF-8");
  }
}

Options decode_options(std::string_view text) {
  try {
    return nlohmann::json::parse(text).get<Options>();
  } catch (const nlohmann::json::exception&) {
    throw Error("{} is malformed; start nodes with `bellows node`", kNodeVariable);
  }
}

}  // namespace bellows::node

#include "cli/report/layouts.hpp"

#include <map>

#include "base/check.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli::report {
namespace {

constexpr std::size_t kMaxNumbers = 4'000'000;  // About 12 MB.

class Names {
 public:
  std::size_t index_of(const std::string& name) {
    const auto [found, is_new] = indexes_.try_emplace(name, list_.size());
    if (is_new) list_.push_back(name);
    return found->second;
  }

  const std::vector<std::string>& list() const { return list_; }

 private:
  std::map<std::string, std::size_t> indexes_;
  std::vector<std::string> list_;
};

std::vector<std::size_t> runs_of(const wire::Record& record, Names& names) {
  std::map<NodeId, std::string> name_of;
  for (const wire::Member& member : record.members()) {
    name_of[member.info().id()] = member.info().name();
  }
  std::vector<std::size_t> indexes;
  for (const NodeId node : record.layout().nodes())
    indexes.push_back(names.index_of(name_of[node]));
  std::vector<std::size_t> runs;
  for (const std::uint32_t owner : record.layout().owners()) {
    if (runs.empty() || runs[runs.size() - 2] != indexes.at(owner)) {
      runs.insert(runs.end(), {indexes.at(owner), 0});
    }
    ++runs.back();
  }
  return runs;
}

}  // namespace

Json layouts_json(store::Disk& job, std::vector<std::string>& unread) {
  const std::vector<std::uint64_t> numbers = store::list_layouts(job);
  Names names;
  Json shown = Json::array();
  std::size_t stride = 1;
  for (std::size_t back = 0; back < numbers.size(); back += stride) {
    const std::uint64_t number = numbers[numbers.size() - 1 - back];
    try {
      const std::vector<std::size_t> runs = runs_of(store::read_layout(job, number), names);
      // The others are taken to be about as large as the newest.
      if (shown.empty()) stride = 1 + runs.size() * numbers.size() / kMaxNumbers;
      shown.push_back({{"number", number}, {"runs", runs}});
    } catch (const Error& error) {
      unread.emplace_back(error.what());
    }
  }
  std::reverse(shown.begin(), shown.end());
  return {{"names", names.list()}, {"kept", numbers.size()}, {"shown", std::move(shown)}};
}

}  // namespace bellows::cli::report

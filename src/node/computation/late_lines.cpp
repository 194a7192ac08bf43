#include "node/computation/late_lines.hpp"

#include <algorithm>
#include <fstream>
#include <map>
#include <vector>

#include "base/hash.hpp"
#include "node/computation/file_index.hpp"

namespace bellows::node {
namespace {

constexpr Answer kTailBytes = 64 << 10;

bool has_number(std::string_view line) {
  return line.find_first_of("0123456789") != std::string_view::npos;
}

std::string shape_of(std::string_view line) {
  std::string shape(line);
  std::erase_if(shape, [](char letter) {
    return std::string_view("0123456789+-.eE \t\r\n").find(letter) != std::string_view::npos;
  });
  return has_number(line) ? shape + '0' : shape;
}

/// Several numbers and nothing else, as in "1,2,3,".
bool is_row(std::string_view line) {
  constexpr std::string_view kGaps = ",; \t";
  const std::size_t gap = line.find_first_of(kGaps, line.find_first_of("0123456789"));
  return gap != std::string_view::npos && has_number(line.substr(gap)) &&
         shape_of(line).find_first_not_of(",;0") == std::string::npos;
}

}  // namespace

std::uint32_t footer_hash(std::string_view footer) {
  if (footer.find('\0') != std::string_view::npos) return static_cast<std::uint32_t>(footer.size());
  // Unlike a line's shape, this tells how many numbers there are.
  std::string shape;
  for (const char letter : footer) {
    const char kind =
        std::string_view("0123456789+-.eE").find(letter) != std::string_view::npos ? '0' : letter;
    if (!shape.ends_with(kind) || (kind != '0' && kind != ' ')) shape += kind;
  }
  return static_cast<std::uint32_t>(hash_bytes(shape));
}

std::string_view records_among(std::string_view added, const std::string& log,
                               std::size_t closing_lines) {
  std::vector<std::string_view> lines;
  for (std::string_view rest = added; !rest.empty(); rest.remove_prefix(lines.back().size()))
    lines.push_back(rest.substr(0, std::min(rest.find('\n'), rest.size()) + 1));
  lines.resize(lines.size() - std::min(lines.size(), closing_lines));
  std::map<std::string, int> counts;
  for (const std::string_view line : lines) ++counts[shape_of(line)];
  std::ifstream file(log);
  file.seekg(std::max<Answer>(answer_of(log) - kTailBytes, 0));
  for (std::string line; std::getline(file, line);) ++counts[shape_of(line)];
  std::size_t end = 0;
  for (const std::string_view line : lines) {
    const auto begin = static_cast<std::size_t>(line.data() - added.data());
    const bool goes_on = end > 0 && begin == end;
    if (is_row(line) || (counts[shape_of(line)] > 1 && (has_number(line) || goes_on)))
      end = begin + line.size();
  }
  return added.substr(0, end);
}

}  // namespace bellows::node

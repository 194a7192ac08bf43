#include "node/computation/command_words.hpp"

#include <fcntl.h>
#include <wordexp.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <sstream>
#include <string_view>

#include "base/own_data.hpp"
#include "node/computation/file_names.hpp"

namespace bellows::node {
namespace {

constexpr std::streamsize kMaxScriptBytes = 64 << 10;

}  // namespace

std::vector<std::string> words_of(std::string text) {
  const auto is_operator = [](char c) {
    return std::string_view("\n|&;<>()`").find(c) != std::string_view::npos;
  };
  std::ranges::replace_if(text, is_operator, ' ');
  std::vector<std::string> words;
  // wordexp() is not thread-safe.
  [[BELLOWS_OWN_DATA]] static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (wordexp_t found{}; wordexp(text.c_str(), &found, WRDE_NOCMD) == 0) {
    words.assign(found.we_wordv, found.we_wordv + found.we_wordc);
    wordfree(&found);
    return words;
  }
  std::istringstream plain(text);
  for (std::string word; plain >> word;) words.push_back(word);
  return words;
}

std::vector<std::string> all_words_of(const std::string& text) {
  std::vector<std::string> words = words_of(text);
  for (const std::string& word : std::vector(words)) {
    std::error_code absent;
    if (!std::filesystem::is_regular_file(word, absent)) continue;
    std::string script(kMaxScriptBytes, '\0');
    script.resize(std::ifstream(word).read(script.data(), kMaxScriptBytes).gcount());
    std::istringstream lines(script.starts_with("#!") || word.ends_with(".sh") ? script : "");
    for (std::string line; std::getline(lines, line);)
      std::ranges::copy(words_of(line), std::back_inserter(words));
  }
  return words;
}

std::set<std::string> files_named_by(const std::string& text) {
  std::set<std::string> names;
  for (const std::string& word : all_words_of(text)) {
    const std::string path = word.substr(word.find('=') + 1);
    for (const std::string& one : {word, path}) {
      std::error_code absent;
      if (!std::filesystem::is_regular_file(one, absent)) continue;
      std::string name = name_of(AT_FDCWD, one.c_str());
      if (!is_the_machines(name) && !is_installed(name)) names.insert(std::move(name));
    }
  }
  return names;
}

}  // namespace bellows::node

#include "cli/suggestions.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>
#include <vector>

namespace coppice::cli {
namespace {

size_t EditDistance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (letter == b[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({row[i] + 1, row[i - 1] + 1, replaced}));
    }
  }
  return row.back();
}

}  // namespace

std::string Synopsis(const CLI::App& command) {
  std::string text = "coppice " + command.get_name();
  for (const CLI::Option* option : command.get_options(&CLI::Option::get_positional)) {
    std::string name = option->get_name();
    if (name == "COMMAND") name.insert(0, "-- ");
    if (option->get_items_expected_max() > 1) name += "...";
    text += option->get_required() ? " " + name : " [" + name + "]";
  }
  return text;
}

std::string LikelyCommand(const CLI::App& app, const std::string& word) {
  const std::map<std::string, std::string> elsewhere = {
      {"clone", "fork"}, {"delete", "prune"},      {"kill", "prune"},
      {"ls", "list"},    {"ps", "list"},           {"rm", "prune"},
      {"run", "create"}, {"snapshot", "fork"},     {"ssh", "shell"},
      {"start", "up"},   {"stop", "down"},         {"unpause", "resume"},
      {"log", "logs"},   {"version", "--version"}, {"port-forward", "forward"}};
  if (elsewhere.contains(word)) return elsewhere.at(word);

  std::string likely;
  size_t least = std::min<size_t>(3, word.size() / 2 + 1);
  for (const CLI::App* command : app.get_subcommands({})) {
    if (const size_t distance = EditDistance(word, command->get_name()); distance < least) {
      least = distance;
      likely = command->get_name();
    }
  }
  return likely;
}

}  // namespace coppice::cli

#include "host/rpc/restart.h"

#include <absl/strings/str_split.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/file.h"

namespace coppice {
namespace {

constexpr char kEarlierEngine[] = "COPPICE_EARLIER_ENGINE";

}  // namespace

void Restart(pid_t engine) {
  std::string command = ReadFile("/proc/self/cmdline").value_or("");
  if (!command.empty()) command.pop_back();
  std::vector<std::string> words = absl::StrSplit(command, '\0');
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);

  // The first of two variables of one name is the one that counts.
  std::string note = fmt::format("{}={}", kEarlierEngine, engine);
  std::vector<char*> variables = {note.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) variables.push_back(*variable);
  variables.push_back(nullptr);

  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  // By its name if it still has one, which is then what `ps` shows.
  execve(std::filesystem::read_symlink("/proc/self/exe").c_str(), argv.data(), variables.data());
  execve("/proc/self/exe", argv.data(), variables.data());
  std::_Exit(EXIT_FAILURE);
}

void AwaitEarlierEngine() {
  const char* note = std::getenv(kEarlierEngine);
  if (const pid_t engine = note != nullptr ? std::atoi(note) : 0; engine > 0) {
    waitpid(engine, nullptr, 0);
  }
  unsetenv(kEarlierEngine);
}

}  // namespace coppice

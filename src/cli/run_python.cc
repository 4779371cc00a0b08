#include "cli/run_python.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/file.h"

namespace coppice::cli {

absl::Status RunPython(const std::string& module, std::vector<std::string> words) {
  // The wheel's launcher names the Python that the wheel was installed for.
  const char* named = std::getenv("COPPICE_PYTHON");
  std::filesystem::path python = ProgramFolder() / "python";
  std::error_code ignored;
  if (named != nullptr && !std::filesystem::exists(python, ignored)) python = named;
  // As `python -P -m`, which Python 3.10 lacks. It keeps a folder named coppice, where the user
  // happens to be, from hiding the package.
  constexpr char kRunModule[] =
      "import sys; sys.path[:] = filter(None, sys.path); import runpy; "
      "runpy.run_module(sys.argv.pop(1), run_name='__main__', alter_sys=True)";
  words.insert(words.begin(), {python, "-c", kRunModule, module});
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  execv(python.c_str(), argv.data());
  return absl::NotFoundError(
      fmt::format("Cannot run {}: {}. Install the wheel, and run `python -m {}`.", python.string(),
                  std::strerror(errno), module));
}

}  // namespace coppice::cli

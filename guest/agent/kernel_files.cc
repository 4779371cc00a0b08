#include "agent/kernel_files.h"

#include <fcntl.h>

#include <cstdlib>

#include "base/file_descriptor.h"

namespace coppice::agent {

std::string ReadKernelFile(int folder, const std::string& path) {
  const FileDescriptor file(openat(folder, path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  char piece[512];
  for (ssize_t size; (size = read(file.get(), piece, sizeof(piece))) > 0;) text.append(piece, size);
  return text;
}

std::vector<int> NumberedEntries(const std::filesystem::path& folder) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name[0] >= '0' && name[0] <= '9') numbers.push_back(std::stoi(name));
  }
  return numbers;
}

std::vector<int> ParseNumbers(const std::string& text) {
  std::vector<int> numbers;
  char* end = nullptr;
  for (const char* next = text.c_str();; next = end) {
    const long number = strtol(next, &end, 10);
    if (end == next) return numbers;
    numbers.push_back(static_cast<int>(number));
  }
}

}  // namespace coppice::agent

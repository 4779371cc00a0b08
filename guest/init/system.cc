#include "init/system.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace coppice::init {

void Expect(long result, const char* what) {
  if (result < 0) fprintf(stderr, "coppice-init: %s: %m\n", what);
}

void Require(long result, const char* what) {
  Expect(result, what);
  if (result < 0) exit(1);
}

pid_t Start(std::vector<const char*> words) {
  words.push_back(nullptr);
  const pid_t child = fork();
  Require(child, words[0]);
  if (child != 0) return child;
  setsid();
  execv(words[0], const_cast<char**>(&words[1]));
  _exit(1);
}

std::string ReadFile(const char* path) {
  char content[4096];
  const ssize_t size = read(FileDescriptor(open(path, O_RDONLY)).get(), content, sizeof(content));
  Require(size, path);
  return {content, static_cast<size_t>(size)};
}

void WriteFile(const char* path, std::string_view content) {
  const FileDescriptor file(open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644));
  Expect(write(file.get(), content.data(), content.size()), path);
}

}  // namespace coppice::init

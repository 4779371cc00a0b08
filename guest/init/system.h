#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"

// System calls as init makes them: there is nobody to return an error to but the console.
namespace coppice::init {

// If `result` is negative, prints errno and carries on.
void Expect(long result, const char* what);
// Likewise, but exits, which the kernel answers with a panic.
void Require(long result, const char* what);

// Starts a program in a session of its own. The words are its path, its name and its arguments.
pid_t Start(std::vector<const char*> words);

// For the kernel's small files.
std::string ReadFile(const char* path);
void WriteFile(const char* path, std::string_view content);

}  // namespace coppice::init

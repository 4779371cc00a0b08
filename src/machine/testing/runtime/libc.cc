// As much of the standard libraries as the compiler and their headers call by themselves.

#include <cstddef>

#include "machine/testing/runtime/runtime.h"

// Otherwise the compiler turns each of these loops into a call to the function that holds it.
#pragma GCC optimize("no-tree-loop-distribute-patterns")

using Byte = unsigned char;

extern "C" {

void* memcpy(void* to, const void* from, size_t bytes) {
  for (size_t i = 0; i < bytes; ++i) static_cast<Byte*>(to)[i] = static_cast<const Byte*>(from)[i];
  return to;
}

void* memmove(void* to, const void* from, size_t bytes) {
  if (to < from) return memcpy(to, from, bytes);
  while (bytes-- != 0) static_cast<Byte*>(to)[bytes] = static_cast<const Byte*>(from)[bytes];
  return to;
}

void* memset(void* to, int value, size_t bytes) {
  for (size_t i = 0; i < bytes; ++i) static_cast<Byte*>(to)[i] = value;
  return to;
}

int memcmp(const void* a, const void* b, size_t bytes) {
  for (size_t i = 0; i < bytes; ++i) {
    const int difference = static_cast<const Byte*>(a)[i] - static_cast<const Byte*>(b)[i];
    if (difference != 0) return difference;
  }
  return 0;
}

void* memchr(const void* data, int value, size_t bytes) {
  for (auto* at = static_cast<const Byte*>(data); bytes-- != 0; ++at) {
    if (*at == Byte(value)) return const_cast<Byte*>(at);
  }
  return nullptr;
}

size_t strlen(const char* text) {
  size_t length = 0;
  while (text[length] != 0) ++length;
  return length;
}

}  // extern "C"

void std::__throw_out_of_range_fmt(const char* message, ...) {
  bare::Print(message);
  bare::Panic();
}

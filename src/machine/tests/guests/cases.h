#pragma once

#include <string_view>

// Defines a function that runs if the kernel arguments hold "case=NAME". With no case, the program
// prints the names of all that need nothing from the host.
#define CASE(name) DEFINE_CASE(name, true)
#define HOSTED_CASE(name) DEFINE_CASE(name, false)
#define DEFINE_CASE(name, listed)                    \
  void name();                                       \
  const bare::Case name##_case(#name, name, listed); \
  void name()

namespace bare {

struct Case {
  Case(std::string_view name, void (*run)(), bool listed)
      : name(name), run(run), listed(listed), previous(last) {
    last = this;
  }

  static inline const Case* last = nullptr;

  std::string_view name;
  void (*run)();
  bool listed;
  const Case* previous;
};

}  // namespace bare

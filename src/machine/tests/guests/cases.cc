#include "machine/tests/guests/cases.h"

#include "machine/testing/runtime/runtime.h"

void bare::Main() {
  const std::string_view wanted = Argument("case");
  for (const Case* c = Case::last; c != nullptr; c = c->previous) {
    if (c->name == wanted) return c->run();
    if (wanted.empty() && c->listed) Print(c->name), Print("\n");
  }
  REQUIRE(wanted.empty());
}

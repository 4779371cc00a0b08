#pragma once

#include "pages/page_tree.h"

namespace coppice::x86 {

// A kernel that puts awkward operands through the instructions whose results come from the host's
// processor, or are left open by the manuals. It writes a hash of all their results and flags to
// the console, and powers off. If it gets a known answer wrong, it panics instead.
//
// Hosts compare that hash, and the journal keeps it (machine/self_check.h). So a release that has
// offered amd64 can never change it.
PageTree CheckProgram(Pool& pool);

}  // namespace coppice::x86

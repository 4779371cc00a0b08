#pragma once

// A cached set-up has what it downloaded, so it holds only while the fleet's recording has the same
// answers. Say that a set-up fetches /tool, and that the recording is then removed. The next
// `create` finds the cached cut, sees that the recording lacks its /tool, and runs that step again.
// So the new recording is whole, and its guests and their set-up agree.

#include "coppice/task_log.pb.h"
#include "environment/environment.h"
#include "tree/tree.h"

namespace coppice {

// Adds to `record` the answers that were given to these requests of its set-up.
void NoteDownloads(const tree::Tree& tree, const Environment& environment,
                   const OutsideRecord& requests, tree::Environment& record);
bool HasDownloadsOf(const tree::Tree& tree, const Environment& environment,
                    const tree::Environment& record);

}  // namespace coppice

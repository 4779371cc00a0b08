#pragma once

// The file of an export that names the commands which listen on exposed ports, so that an import
// can close those as a fork does. Each line has a machine's index, a command's number and their
// checksum. A line with "unread" before the checksum names an attached command instead, whose
// output an import must drop.

#include <string>

#include "host/cluster/task_log.h"

namespace coppice {

inline constexpr char kListenerListName[] = "cluster.listeners";

// Empty if there are none, and the export then has no such file.
std::string MakeListenerList(const TaskLog::Snapshot& tasks);
// The tasks that an import begins with. INVALID_ARGUMENT if the list is malformed.
absl::StatusOr<TaskLog::Snapshot> TasksOfListenerList(const std::string& list, uint32_t machines);

}  // namespace coppice

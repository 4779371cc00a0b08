#include "host/cluster/listener_list.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "tree/crc32c.h"

namespace coppice {
namespace {

std::string LineOfTask(uint32_t machine, uint64_t command, bool is_listener) {
  const std::string numbers =
      fmt::format("{} {}{}", machine, command, is_listener ? "" : " unread");
  return fmt::format("{} {:08x}", numbers, tree::Crc32c(0, numbers));
}

}  // namespace

std::string MakeListenerList(const TaskLog::Snapshot& tasks) {
  const TaskLog log(tasks);
  std::string list;
  for (const TaskRecord* listener : log.Listeners()) {
    list += LineOfTask(listener->machine(), listener->command(), /*is_listener=*/true) + "\n";
  }
  for (const Input& input : TaskLog(tasks.Inherited()).EndlessGrants()) {
    list += LineOfTask(input.machine(), input.grant().command(), /*is_listener=*/false) + "\n";
  }
  return list;
}

absl::StatusOr<TaskLog::Snapshot> TasksOfListenerList(const std::string& list, uint32_t machines) {
  TaskLogRecord log;
  for (const absl::string_view line : absl::StrSplit(list, '\n', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> words = absl::StrSplit(line, ' ');
    uint32_t machine = 0;
    uint64_t command = 0;
    const auto is_line_of = [&](bool is_listener) {
      return line == LineOfTask(machine, command, is_listener);
    };
    if (!absl::SimpleAtoi(words.first, &machine) || machine >= machines ||
        !absl::SimpleAtoi(words.second, &command) || !(is_line_of(true) || is_line_of(false))) {
      return absl::InvalidArgumentError(fmt::format("the file {} is malformed", kListenerListName));
    }
    TaskRecord& task = *log.add_tasks();
    task.set_machine(machine);
    task.set_command(command);
    task.set_streaming(true);
    task.set_is_command(true);
    task.set_is_listener(is_line_of(true));
    task.set_has_no_reader(!task.is_listener());
  }
  ASSIGN_OR_RETURN(const auto tasks, TaskLog::Snapshot::Parse(log.SerializeAsString()));
  return tasks.Inherited();
}

}  // namespace coppice

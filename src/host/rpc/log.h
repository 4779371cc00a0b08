#pragma once

#include <spdlog/common.h>

#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "host/rpc/step_times.h"

namespace coppice {

// Makes all that this process gives to spdlog a line of JSON on stdout. $COPPICE_LOG, such as
// "debug", sets the least level. Call it before starting any thread.
void StartLog(const std::string& host);

// Logs a line with fields of its own. Those that are empty strings are left out.
using LogField = std::pair<const char*, std::variant<std::string_view, double, bool>>;
void Log(spdlog::level::level_enum level, std::string_view message,
         std::initializer_list<LogField> fields);

// Logs the line `steps`, which bench/steps.py reads.
void LogSteps(spdlog::level::level_enum level, std::string_view method, std::string_view cluster,
              const StepTimes& times);

// While it lasts, whatever this fiber logs carries the request's id. So do those that it spawns.
class RequestScope {
 public:
  explicit RequestScope(std::string request_id);
  RequestScope(const RequestScope&) = delete;
  RequestScope& operator=(const RequestScope&) = delete;
  ~RequestScope();

  // This fiber's. Empty if it has none.
  static std::string Current();

 private:
  std::string request_id_;
};

}  // namespace coppice

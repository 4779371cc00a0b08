#include "host/rpc/log.h"

#include <absl/time/time.h>
#include <spdlog/formatter.h>
#include <spdlog/spdlog.h>

#include <boost/fiber/fss.hpp>
#include <cstdlib>
#include <nlohmann/json.hpp>

namespace coppice {
namespace {

// A client chooses its request ids and the names in its requests, so any text may be long.
constexpr size_t kMaxFieldBytes = 2048;

thread_local bool runs_requests = false;
thread_local const std::initializer_list<LogField>* own_fields = nullptr;

boost::fibers::fiber_specific_ptr<std::string>& RequestId() {
  static auto& id = *new boost::fibers::fiber_specific_ptr<std::string>([](std::string*) {});
  return id;
}

// spdlog formats a line on the thread that logs it.
class JsonLines : public spdlog::formatter {
 public:
  explicit JsonLines(std::string host) : host_(std::move(host)) {}

  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    nlohmann::ordered_json line;
    const auto add = [&]<typename Value>(const char* name, const Value& value) {
      if constexpr (std::is_arithmetic_v<Value>) {
        line[name] = value;
      } else if (value.size() > 0) {
        line[name] = std::string(value.data(), std::min(value.size(), kMaxFieldBytes));
      }
    };
    add("time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(entry.time),
                                 absl::UTCTimeZone()));
    add("level", spdlog::level::to_string_view(entry.level));
    add("host", host_);
    add("message", entry.payload);
    add("request_id", RequestScope::Current());
    if (own_fields != nullptr) {
      for (const LogField& field : *own_fields) {
        std::visit([&](const auto& value) { add(field.first, value); }, field.second);
      }
    }
    out.append(line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLines>(host_); }

 private:
  const std::string host_;
};

}  // namespace

void StartLog(const std::string& host) {
  spdlog::set_formatter(std::make_unique<JsonLines>(host));
  spdlog::flush_on(spdlog::level::trace);
  const char* wanted = std::getenv("COPPICE_LOG");
  if (wanted == nullptr) return;
  const spdlog::level::level_enum level = spdlog::level::from_str(wanted);
  if (level <= spdlog::level::err) return spdlog::set_level(level);
  spdlog::warn("COPPICE_LOG is '{}'. Make it debug, info, warning or error", wanted);
}

void Log(spdlog::level::level_enum level, std::string_view message,
         std::initializer_list<LogField> fields) {
  own_fields = &fields;
  spdlog::log(level, "{}", message);
  own_fields = nullptr;
}

void LogSteps(spdlog::level::level_enum level, std::string_view method, std::string_view cluster,
              const StepTimes& times) {
  if (!spdlog::should_log(level)) return;
  std::string text;
  for (const auto& [step, seconds] : times.steps()) {
    text += fmt::format("{}{} {:.2f}", text.empty() ? "" : ", ", step, 1000 * seconds);
  }
  Log(level, "steps", {{"method", method}, {"cluster", cluster}, {"ms", text}});
}

RequestScope::RequestScope(std::string request_id) : request_id_(std::move(request_id)) {
  runs_requests = true;
  RequestId().reset(&request_id_);
}

RequestScope::~RequestScope() { RequestId().reset(nullptr); }

// Asking would give a scheduler of fibers to a thread that has none.
std::string RequestScope::Current() {
  return runs_requests && RequestId().get() != nullptr ? *RequestId() : "";
}

}  // namespace coppice

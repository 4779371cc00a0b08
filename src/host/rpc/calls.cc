#include "host/rpc/calls.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr std::string_view kOk = "OK";
constexpr std::string_view kCancelled = "CANCELLED";
// The others are too many to log unless they fail.
constexpr std::string_view kChanges[] = {
    "Create", "Fork",   "Update", "Prune", "Drain", "RemoveHost", "RemoveEnvironment",
    "Move",   "Rebind", "Restore"};

std::string_view ResultOf(const absl::Status& status) {
  if (status.ok()) return kOk;
  return absl::IsCancelled(status) ? kCancelled : v1::Error::Reason_Name(ToError(status).reason());
}

spdlog::level::level_enum LevelOf(const Served& call, std::string_view result) {
  if (result == "INTERNAL" || result == "DATA_LOSS") return spdlog::level::warn;
  const bool notable = !call.status.ok() || std::ranges::count(kChanges, call.method) > 0;
  return notable ? spdlog::level::info : spdlog::level::debug;
}

}  // namespace

Calls::Calls()
    : count_family_(prometheus::BuildCounter()
                        .Name("coppice_requests_total")
                        .Help("Calls from clients, by result: OK, CANCELLED or an error's reason.")
                        .Register(registry_)),
      time_family_(prometheus::BuildHistogram()
                       .Name("coppice_request_duration_seconds")
                       .Help("How long calls from clients took to succeed. For Fork, until ready.")
                       .Register(registry_)),
      step_family_(prometheus::BuildHistogram()
                       .Name("coppice_step_duration_seconds")
                       .Help("The steps of the forks and commands that this host carried out.")
                       .Register(registry_)) {
  // A rate cannot see a series' first increase unless it has seen it at zero.
  TimesOf("Fork");
  for (const char* method : {"Fork", "Exec"}) {
    for (const char* result : {"OK", "BUDGET_EXCEEDED", "DATA_LOSS", "INTERNAL"}) {
      CountOf(method, result);
    }
  }
}

void Calls::Note(const Served& call) {
  const std::string_view result = ResultOf(call.status);
  const absl::string_view error = call.status.message();
  Log(LevelOf(call, result), "answered",
      {{"method", call.method},
       {"result", result},
       {"seconds", std::round(call.seconds * 1e6) / 1e6},
       {"cluster", call.cluster},
       {"forwarded", call.forwarded},
       {"error", std::string_view(error.data(), error.size())}});
  if (call.forwarded || call.method.empty()) return;
  CountOf(call.method, result).Increment();
  if (call.status.ok()) TimesOf(call.method).Observe(call.seconds);
}

void Calls::NoteSteps(std::string_view method, std::string_view cluster, const StepTimes& times,
                      WallClock::duration slow) {
  for (const auto& [step, seconds] : times.steps()) {
    prometheus::Histogram*& histogram = steps_[{method, step}];
    if (histogram == nullptr) {
      histogram = &step_family_.Add(
          {{"method", std::string(method)}, {"step", std::string(step)}},
          prometheus::Histogram::BucketBoundaries{.001, .003, .01, .03, .1, .3, 1, 3, 10});
    }
    histogram->Observe(seconds);
  }
  LogSteps(times.total() > slow ? spdlog::level::info : spdlog::level::debug, method, cluster,
           times);
}

google::protobuf::RepeatedPtrField<v1::Bucket> Calls::ForkTimes() const {
  const prometheus::ClientMetric times = times_.at("Fork")->Collect();
  google::protobuf::RepeatedPtrField<v1::Bucket> buckets;
  uint64_t below = 0;
  for (const auto& [count, bound] : times.histogram.bucket) {
    v1::Bucket& bucket = *buckets.Add();
    bucket.set_up_to_seconds(bound);
    bucket.set_count(count - std::exchange(below, count));
  }
  return buckets;
}

prometheus::Counter& Calls::CountOf(std::string_view method, std::string_view result) {
  prometheus::Counter*& count = counts_[{method, result}];
  if (count == nullptr) {
    count = &count_family_.Add({{"method", std::string(method)}, {"result", std::string(result)}});
  }
  return *count;
}

prometheus::Histogram& Calls::TimesOf(std::string_view method) {
  using Bounds = prometheus::Histogram::BucketBoundaries;
  prometheus::Histogram*& times = times_[method];
  if (times == nullptr) {
    times =
        &time_family_.Add({{"method", std::string(method)}},
                          method == "Fork" ? Bounds{.001, .002, .003, .005, .007, .01, .015, .02,
                                                    .03, .05, .07, .1, .15, .2, .3, .5, 1, 3}
                                           : Bounds{.001, .003, .01, .03, .1, .3, 1, 3, 10, 60});
  }
  return *times;
}

}  // namespace coppice

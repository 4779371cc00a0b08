#pragma once

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <string_view>

#include "host/rpc/rpc_server.h"
#include "host/rpc/step_times.h"

namespace coppice {

// Logs, counts and times the API's calls. One that is passed from host to host is logged by each,
// but counted only where the client sent it, so sums over the fleet are what clients saw.
class Calls {
 public:
  Calls();

  void Note(const Served& call);
  // Records where the time went in a request that this host has carried out for `cluster`. The log
  // has it at the level `info` if it took longer than `slow`, and otherwise at `debug`.
  void NoteSteps(std::string_view method, std::string_view cluster, const StepTimes& times,
                 WallClock::duration slow);

  google::protobuf::RepeatedPtrField<v1::Bucket> ForkTimes() const;
  // For any thread.
  std::vector<prometheus::MetricFamily> Collect() const { return registry_.Collect(); }

 private:
  prometheus::Counter& CountOf(std::string_view method, std::string_view result);
  prometheus::Histogram& TimesOf(std::string_view method);

  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& count_family_;
  prometheus::Family<prometheus::Histogram>& time_family_;
  prometheus::Family<prometheus::Histogram>& step_family_;
  // The names are protobuf's or literals, and last for ever.
  std::map<std::pair<std::string_view, std::string_view>, prometheus::Counter*> counts_;
  std::map<std::string_view, prometheus::Histogram*> times_;
  std::map<std::pair<std::string_view, std::string_view>, prometheus::Histogram*> steps_;
};

}  // namespace coppice

#pragma once

#include <memory>
#include <string>

#include "coppice/task_log.pb.h"

namespace coppice {

// Which origins clients serve for one cluster, and what became of its latest requests to the
// outside. Like the task log that holds it, it is a function of the cluster's inputs. Copies share
// their contents until one changes.
class OutsideLog {
 public:
  static constexpr int kMaxExchanges = 4096;

  OutsideLog() = default;
  explicit OutsideLog(const OutsideRecord& record);

  void Note(const Input::Outside& input, uint64_t instant_ns);

  // What a fork begins with: only the untold failure.
  OutsideLog Inherited() const;
  void NoteUntoldFailure(const std::string& failure);
  // Empty if there is none.
  std::string TakeUntoldFailure();

  const OutsideRecord& record() const {
    return record_ ? *record_ : OutsideRecord::default_instance();
  }
  // It leaves out those of this instant, which siblings are given in different orders.
  const OutsideRecord::Downloads& DownloadsBefore(uint64_t instant_ns) const;
  // Null if nobody serves it.
  const std::string* ServerOf(const std::string& origin) const;
  bool HasServer(const std::string& server) const;

 private:
  OutsideRecord& Edit();
  void NoteDownload(uint64_t bytes, uint64_t instant_ns);

  std::shared_ptr<OutsideRecord> record_;  // Null while it is empty.
};

}  // namespace coppice

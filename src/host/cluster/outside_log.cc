#include "host/cluster/outside_log.h"

#include <algorithm>

namespace coppice {

OutsideLog::OutsideLog(const OutsideRecord& record) {
  if (record.ByteSizeLong() != 0) Edit() = record;
}

OutsideRecord& OutsideLog::Edit() {
  if (record_.use_count() != 1) record_ = std::make_shared<OutsideRecord>(record());
  return *record_;
}

void OutsideLog::Note(const Input::Outside& input, uint64_t instant_ns) {
  if (input.has_route()) {
    const Input::Outside::Route& route = input.route();
    const std::string* server = ServerOf(route.origin());
    if (!route.ends()) {
      (*Edit().mutable_servers())[route.origin()] = route.server();
    } else if (server != nullptr && *server == route.server()) {
      Edit().mutable_servers()->erase(route.origin());
    }
  }
  if (!input.has_exchange()) return;
  auto& exchanges = *Edit().mutable_exchanges();
  if (exchanges.size() >= kMaxExchanges) exchanges.DeleteSubrange(0, 1);
  *exchanges.Add() = input.exchange();
  exchanges.rbegin()->set_instant_ns(instant_ns);
  const OutsideExchange::Source source = input.exchange().source();
  if (source == OutsideExchange::FETCHED || source == OutsideExchange::RECORDED) {
    NoteDownload(input.exchange().answer_bytes(), instant_ns);
  }
}

void OutsideLog::NoteDownload(uint64_t bytes, uint64_t instant_ns) {
  OutsideRecord& record = Edit();
  OutsideRecord::Downloads& all = *record.mutable_downloads();
  if (record.last_download_ns() != instant_ns) *record.mutable_earlier_downloads() = all;
  record.set_last_download_ns(instant_ns);
  all.set_count(all.count() + 1);
  all.set_bytes(all.bytes() + bytes);
}

const OutsideRecord::Downloads& OutsideLog::DownloadsBefore(uint64_t instant_ns) const {
  return record().last_download_ns() == instant_ns ? record().earlier_downloads()
                                                   : record().downloads();
}

OutsideLog OutsideLog::Inherited() const {
  OutsideLog log;
  log.NoteUntoldFailure(record().untold_failure());
  return log;
}

void OutsideLog::NoteUntoldFailure(const std::string& failure) {
  if (!failure.empty() && record().untold_failure().empty()) Edit().set_untold_failure(failure);
}

std::string OutsideLog::TakeUntoldFailure() {
  if (record().untold_failure().empty()) return "";
  return std::exchange(*Edit().mutable_untold_failure(), {});
}

const std::string* OutsideLog::ServerOf(const std::string& origin) const {
  const auto found = record().servers().find(origin);
  return found == record().servers().end() ? nullptr : &found->second;
}

bool OutsideLog::HasServer(const std::string& server) const {
  return std::ranges::any_of(record().servers(),
                             [&](const auto& route) { return route.second == server; });
}

}  // namespace coppice

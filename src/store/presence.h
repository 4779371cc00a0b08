#pragma once

#include <utility>

#include "base/cause.h"

namespace coppice {

// The answer to "is this stored there?". Only an absence may be reported as a loss, and only a find
// lets another copy go. An unknown allows neither.
class [[nodiscard]] Presence {
 public:
  static Presence Found() { return Presence(absl::OkStatus()); }
  // Every place in question has answered that it is missing or wrong there.
  static Presence Absent(absl::string_view why) { return Presence(absl::DataLossError(why)); }
  static Presence Unknown(absl::string_view why) { return Presence(absl::UnavailableError(why)); }
  // From the outcome of a read. Any error but DataLoss, such as a full disk, proves nothing.
  static Presence After(const absl::Status& read) {
    return Presence(read.ok() || absl::IsDataLoss(read) ? read : AsUnavailable(read));
  }

  bool is_found() const { return status_.ok(); }
  bool is_absent() const { return absl::IsDataLoss(status_); }
  // OK, DataLoss or Unavailable, as a client is to be told.
  const absl::Status& status() const { return status_; }

  // In this place or the other. It is absent only if it is so in both. The first reason is kept.
  Presence Or(const Presence& other) const {
    return other.is_found() || (is_absent() && !other.is_absent()) ? other : *this;
  }

 private:
  explicit Presence(absl::Status status) : status_(std::move(status)) {}

  absl::Status status_;
};

}  // namespace coppice

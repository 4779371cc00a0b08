#pragma once

#include <filesystem>

#include "agent/request.h"
#include "agent/staged_file.h"

namespace coppice::agent {

// Sends a file's content.
class FileRead : public Request {
 public:
  FileRead(Link& link, uint64_t id, std::string path);

  void Watch(Poller& poller) const override;
  void Advance(const Poller& poller) override;

 private:
  const std::string path_;
  FileDescriptor file_;
  bool awaits_writer_ = false;
};

// Receives a file's content, as a StagedFile. Devices, pipes and the kernel's own files are written
// in place.
class FileWrite : public Request {
 public:
  FileWrite(Link& link, uint64_t id, const protocol::FileTarget& target);

  void Watch(Poller& poller) const override;
  void Advance(const Poller& poller) override;

 private:
  const FileDescriptor& file() const { return staged_ ? staged_->file() : in_place_; }

  const std::filesystem::path path_;
  std::optional<StagedFile> staged_;
  FileDescriptor in_place_;
};

}  // namespace coppice::agent

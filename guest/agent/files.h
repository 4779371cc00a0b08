#pragma once

#include <filesystem>

#include "agent/request.h"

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

// Receives a file's content. It has no name until it is whole, so one that is cancelled or doesn't
// fit leaves nothing behind. Devices and the kernel's own files are written in place. A file that
// is mounted keeps its identity, and gets the content once all of that has come.
class FileWrite : public Request {
 public:
  FileWrite(Link& link, uint64_t id, const protocol::FileTarget& target);

  void Watch(Poller& poller) const override;
  void Advance(const Poller& poller) override;

 private:
  bool Overwrite() const;
  bool Publish() const;

  const std::filesystem::path path_;
  const mode_t mode_;
  FileDescriptor file_;
  bool in_place_ = false;
  bool mounted_ = false;
};

}  // namespace coppice::agent

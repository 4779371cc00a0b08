#pragma once

#include <grpcpp/generic/generic_stub.h>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/temporary_folder.h"
#include "coppice/v1/coppice.grpc.pb.h"
#include "etcd_supervisor/local_etcd.h"

namespace coppice {

// A real daemon in this process, with a real engine and etcd beside it, called over TLS. It holds
// one protected cluster of two small machines that answer commands. There is one for the process.
class FuzzedHost {
 public:
  static constexpr char kName[] = "h";

  static FuzzedHost& Get();
  // Has the process end before it destroys any static made so far, which the daemon may be using.
  static void EndFirstAtExit();

  // Children of that cluster, with stepped clocks.
  std::vector<std::string> Fork(int count);
  // Of the task that each of their machines inherits.
  uint64_t task_id() const { return task_id_; }
  // But for that cluster.
  void PruneAll();
  // It is a finding if the engine has ever died.
  void RequireFirstEngine();

  // Sends any bytes to any method, and gathers the replies until it ends or `abandon` is set.
  grpc::Status Call(const std::string& method, const std::vector<std::string>& messages,
                    std::vector<std::string>& replies, const std::atomic<bool>& abandon);

 private:
  FuzzedHost();
  void CreateRoot();
  void StartTasks();
  template <typename Request, typename Reply>
  Reply Ask(grpc::Status (v1::Coppice::Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
            const Request& request);

  TemporaryFolder folder_;
  tree::LocalEtcd etcd_;
  std::shared_ptr<grpc::Channel> channel_;
  std::unique_ptr<v1::Coppice::Stub> stub_;
  std::string root_;
  uint64_t task_id_ = 0;
};

}  // namespace coppice

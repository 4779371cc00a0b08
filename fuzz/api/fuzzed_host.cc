#include "fuzz/api/fuzzed_host.h"

#include <unistd.h>

#include <thread>

#include "cluster/testing/clusters.h"
#include "fuzz/fuzz.h"
#include "host/run.h"
#include "page_files/page_files.h"
#include "tree/tree_store.h"

// The search for leaks does not look on fibers' stacks, so all that a waiting one holds seems lost.
extern "C" const char* __asan_default_options() {  // NOLINT(bugprone-reserved-identifier)
  return "detect_leaks=0";
}

namespace coppice {
namespace {

using namespace std::chrono_literals;
using Stub = v1::Coppice::Stub;

// For the calls that must succeed, which a busy machine can make the host put off.
template <typename Attempt>
void Insist(std::string_view what, Attempt attempt) {
  for (const auto end = std::chrono::steady_clock::now() + 5min;;
       std::this_thread::sleep_for(50ms)) {
    grpc::ClientContext context;
    const grpc::Status status = attempt(context);
    if (status.ok()) return;
    const grpc::StatusCode code = status.error_code();
    const bool may_pass = code == grpc::UNAVAILABLE || code == grpc::RESOURCE_EXHAUSTED;
    Require(may_pass && std::chrono::steady_clock::now() < end, "a sound {} failed: {}", what,
            status.error_message());
  }
}

}  // namespace

FuzzedHost& FuzzedHost::Get() {
  static FuzzedHost& host = *new FuzzedHost;
  return host;
}

void FuzzedHost::EndFirstAtExit() {
  const auto end = [] {
    Get().etcd_.daemon().Kill();
    // A host that sees its folder go exits with a failure. An exec ends its threads first.
    const char* folder = Get().folder_.path().c_str();
    execlp("rm", "rm", "-rf", "--", folder, nullptr);
    std::_Exit(EXIT_FAILURE);
  };
  std::atexit(end);
}

FuzzedHost::FuzzedHost() : etcd_(tree::LocalEtcd::Prepare(folder_.path()).value()) {
  // With no cache, and no image builder beside this program, no request can boot Linux.
  setenv("COPPICE_CACHE", (folder_.path() / "cache").c_str(), 1);

  const absl::Status started = etcd_.Start(Daemon::Lifetime::kDiesWithThisThread);
  Require(started.ok(), "etcd does not start: {}", started.ToString());
  const HostOptions options = {.name = kName,
                               .listen = FreeLoopbackAddress().value(),
                               .etcd = {etcd_.address()},
                               .dir = folder_.path() / "host",
                               .tls_dir = folder_.path() / "tls",
                               .memory_bytes = 16_GiB,
                               .threads = 1};
  std::thread([options] { Require(false, "no host: {}", RunHost(options).ToString()); }).detach();
  channel_ = Credentials::Load(options.tls_dir, Role::kClient).value().Connect(options.listen);
  stub_ = v1::Coppice::NewStub(channel_);
  CreateRoot();
  StartTasks();
}

template <typename Request, typename Reply>
Reply FuzzedHost::Ask(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                      const Request& request) {
  Reply reply;
  Insist(request.GetTypeName(),
         [&](grpc::ClientContext& context) { return (*stub_.*method)(&context, request, &reply); });
  return reply;
}

void FuzzedHost::CreateRoot() {
  std::vector<v1::CreateRequest> requests(1);
  requests[0].set_request_id("root");
  requests[0].set_export_folder("root");
  requests[0].set_unchecked(true);  // It is made here, and has no file of hashes.
  requests[0].mutable_settings()->set_clock(v1::CLOCK_STEPPED);
  Pool pool;
  for (const auto& [name, file] : ToStateFiles(PowerOnBareCluster(pool, "errand_guest", 2, 0))) {
    v1::FileChunk chunk;
    chunk.set_path(name);
    chunk.set_file_bytes(SizeOf(file));
    const auto add = [&](uint64_t offset, std::string_view bytes) {
      chunk.set_offset(offset);
      chunk.set_data(std::string(bytes));
      *requests.emplace_back().mutable_chunk() = chunk;
      return absl::OkStatus();
    };
    add(0, "").IgnoreError();
    ForEachRun(TreeOf(pool, file), add).IgnoreError();
  }
  Insist("create", [&](grpc::ClientContext& context) {
    const auto stream = stub_->Create(&context);
    for (const v1::CreateRequest& request : requests) stream->Write(request);
    stream->WritesDone();
    for (v1::CreateReply reply; stream->Read(&reply);) root_ = reply.cluster().id();
    return stream->Finish();
  });

  v1::UpdateRequest protect;
  protect.add_clusters(root_);
  protect.set_is_protected(true);
  Ask(&Stub::Update, protect);
}

// Every fork inherits these, so that Send and Receive have something to find. One says enough to
// need a grant of more room.
void FuzzedHost::StartTasks() {
  for (const auto& [machine, command] : {std::pair("m0", "talk 200"), {"m1", "talk 2"}}) {
    v1::StartRequest request;
    request.set_request_id(machine);
    request.mutable_target()->set_cluster(root_);
    request.mutable_target()->set_machine(machine);
    request.mutable_task()->mutable_command()->add_argv(command);
    const uint64_t task_id = Ask(&Stub::Start, request).task_id();
    Require(task_id_ == 0 || task_id == task_id_, "the machines' first tasks have different ids");
    task_id_ = task_id;
  }
}

std::vector<std::string> FuzzedHost::Fork(int count) {
  v1::ForkRequest request;
  request.set_request_id(tree::NewClusterId());
  request.set_cluster(root_);
  request.set_count(count);
  request.mutable_settings()->set_clock(v1::CLOCK_STEPPED);
  v1::ForkReply reply;
  // A drain that was abandoned may take effect at any time.
  v1::DrainRequest undrain;
  undrain.set_host(kName);
  undrain.set_undo(true);
  Insist("fork", [&](grpc::ClientContext& context) {
    Ask(&Stub::Drain, undrain);
    return stub_->Fork(&context, request, &reply);
  });
  std::vector<std::string> ids;
  for (const v1::Cluster& cluster : reply.clusters()) ids.push_back(cluster.id());
  return ids;
}

void FuzzedHost::PruneAll() {
  v1::PruneRequest prune;
  prune.set_force(true);
  prune.set_missing_ok(true);
  const v1::ListReply all = Ask(&Stub::List, v1::ListRequest());
  for (const v1::Cluster& cluster : all.clusters()) {
    if (cluster.id() != root_) prune.add_clusters(cluster.id());
  }
  if (!prune.clusters().empty()) Ask(&Stub::Prune, prune);
}

void FuzzedHost::RequireFirstEngine() {
  const v1::Host host = Ask(&Stub::Hosts, v1::HostsRequest()).hosts(0);
  Require(host.counters().at("engine_exits") == 0, "the engine has died");
}

grpc::Status FuzzedHost::Call(const std::string& method, const std::vector<std::string>& messages,
                              std::vector<std::string>& replies, const std::atomic<bool>& abandon) {
  grpc::ClientContext context;
  grpc::CompletionQueue queue;
  const auto await = [&] {
    void* tag = nullptr;
    bool done = false;
    while (queue.AsyncNext(&tag, &done, std::chrono::system_clock::now() + 5ms) !=
           queue.GOT_EVENT) {
      if (abandon) context.TryCancel();
    }
    return done;
  };
  const auto call = grpc::GenericStub(channel_).PrepareCall(&context, method, &queue);
  call->StartCall(this);
  bool open = await();
  for (const std::string& message : messages) {
    if (!open) break;
    const grpc::Slice slice(message);
    call->Write(grpc::ByteBuffer(&slice, 1), this);
    open = await();
  }
  if (open) {
    call->WritesDone(this);
    await();
  }
  for (grpc::ByteBuffer reply; call->Read(&reply, this), await();) {
    grpc::Slice slice;
    Require(reply.DumpToSingleSlice(&slice).ok(), "a reply cannot be read");
    replies.emplace_back(slice.begin(), slice.end());
    if (abandon) context.TryCancel();
  }
  grpc::Status status;
  call->Finish(&status, this);
  await();
  return status;
}

}  // namespace coppice

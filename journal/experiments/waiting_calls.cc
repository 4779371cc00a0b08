// Three ways for a gRPC server to hold many calls that wait, for journal/daemon-concurrency.md.
// Receive calls are parked until a Send wakes them all; List answers at once.
//
//   waiting_calls threads|callbacks|fibers PARKED      (link it with the `host` library)

#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "base/mutex.h"
#include "host/rpc/rpc_server.h"

namespace {

using namespace coppice;
using namespace std::chrono_literals;

class Threads : public v1::Coppice::Service {
  grpc::Status List(grpc::ServerContext*, const v1::ListRequest*, v1::ListReply*) override {
    return grpc::Status::OK;
  }
  grpc::Status Receive(grpc::ServerContext*, const v1::ReceiveRequest*,
                       v1::ReceiveReply*) override {
    Lock lock(mutex_);
    for (const int round = round_; round == round_;) lock.Wait(woken_);
    return grpc::Status::OK;
  }
  grpc::Status Send(grpc::ServerContext*, const v1::SendRequest*, v1::SendReply*) override {
    const Lock lock(mutex_);
    ++round_;
    woken_.notify_all();
    return grpc::Status::OK;
  }

  Mutex mutex_;
  std::condition_variable woken_;
  int round_ = 0;
};

class Callbacks : public v1::Coppice::CallbackService {
  using Context = grpc::CallbackServerContext;
  using Reactor = grpc::ServerUnaryReactor;

  Reactor* List(Context* context, const v1::ListRequest*, v1::ListReply*) override {
    Reactor* reactor = context->DefaultReactor();
    reactor->Finish(grpc::Status::OK);
    return reactor;
  }
  Reactor* Receive(Context* context, const v1::ReceiveRequest*, v1::ReceiveReply*) override {
    const Lock lock(mutex_);
    return parked_.emplace_back(context->DefaultReactor());
  }
  Reactor* Send(Context* context, const v1::SendRequest*, v1::SendReply*) override {
    const Lock lock(mutex_);
    for (Reactor* reactor : std::exchange(parked_, {})) reactor->Finish(grpc::Status::OK);
    return List(context, nullptr, nullptr);
  }

  Mutex mutex_;
  std::vector<Reactor*> parked_;
};

void ServeWithFibers(const std::string& address) {
  static RpcServer server;
  static Condition woken;
  static int round = 0;
  using Service = RpcServer::Service;
  server.Listen(address, grpc::InsecureServerCredentials()).IgnoreError();
  OnLoop([] {
    server.Serve(&Service::RequestList, [](const auto&, Call&) { return v1::ListReply(); });
    server.Serve(&Service::RequestReceive, [](const auto&, Call& call) {
      call.Await(woken, [before = round] { return round != before; });
      return v1::ReceiveReply();
    });
    server.Serve(&Service::RequestSend, [](const auto&, Call&) {
      ++round;
      woken.Notify();
      return v1::SendReply();
    });
  });
  pause();
}

void ServeWith(grpc::Service&& service, const std::string& address) {
  grpc::ServerBuilder builder;
  builder.AddListeningPort(address, grpc::InsecureServerCredentials());
  builder.RegisterService(&service).BuildAndStart()->Wait();
}

std::string StatusLine(pid_t pid, std::string_view name) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::string line;
  while (std::getline(status, line) && !line.starts_with(name)) continue;
  return line;
}

double ListMs(v1::Coppice::Stub& stub) {
  const auto began = WallClock::now();
  grpc::ClientContext context;
  context.set_wait_for_ready(true);
  v1::ListReply reply;
  stub.List(&context, {}, &reply);
  return 1000 * SecondsSince(began);
}

void Report(std::string_view name, std::vector<double> ms) {
  std::ranges::sort(ms);
  fmt::print("{}: median {:.2f} ms, max {:.2f} ms, n {}\n", name, ms[ms.size() / 2], ms.back(),
             ms.size());
}

void Measure(pid_t server, const std::string& address, int parked) {
  const auto stub =
      v1::Coppice::NewStub(grpc::CreateChannel(address, grpc::InsecureChannelCredentials()));
  ListMs(*stub);
  std::vector<double> after_quiet;
  std::mt19937 random(std::random_device{}());
  for (int i = 0; i < 40; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(500 + random() % 1000));
    after_quiet.push_back(ListMs(*stub));
  }
  Report("a call after a quiet spell", after_quiet);

  std::vector<double> behind_burst;
  std::vector<double> waking;
  for (int round = 0; round < 10; ++round) {
    struct Waiting {
      grpc::ClientContext context;
      v1::ReceiveReply reply;
      grpc::Status status;
    };
    grpc::CompletionQueue queue;
    std::vector<Waiting> calls(parked);
    for (Waiting& call : calls) {
      stub->AsyncReceive(&call.context, {}, &queue)->Finish(&call.reply, &call.status, &call);
    }
    behind_burst.push_back(ListMs(*stub));
    std::this_thread::sleep_for(2s);
    if (round == 9) {
      fmt::print("{}  {}\n", StatusLine(server, "Threads"), StatusLine(server, "VmRSS"));
    }
    const auto began = WallClock::now();
    grpc::ClientContext context;
    v1::SendReply reply;
    stub->Send(&context, {}, &reply);
    void* tag = nullptr;
    bool ok = false;
    for (int i = 0; i < parked; ++i) queue.Next(&tag, &ok);
    waking.push_back(1000 * SecondsSince(began));
  }
  Report("a call behind the burst", behind_burst);
  Report("answering all that were parked", waking);
}

}  // namespace

int main(int, char** argv) {
  const std::string style = argv[1];
  const std::string address = fmt::format("unix-abstract:waiting-calls-{}", getpid());
  const pid_t server = fork();
  if (server != 0) {
    sleep(1);
    Measure(server, address, std::stoi(argv[2]));
    kill(server, SIGKILL);
    return wait(nullptr) == server ? 0 : 1;
  }
  if (style == "threads") ServeWith(Threads(), address);
  if (style == "callbacks") ServeWith(Callbacks(), address);
  ServeWithFibers(address);
}

// How many threads gRPC's own health service adds to an asynchronous server.
//   g++ -std=c++20 stock_services.cc $(pkg-config --libs grpc++ protobuf)
//   for which in none health; do ./a.out $which; done
// For reflection, which turns itself on, add -Wl,--no-as-needed -lgrpc++_reflection.

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/health_check_service_interface.h>

#include <filesystem>
#include <iostream>
#include <thread>

int main(int, char** argv) {
  const std::string which = argv[1];
  grpc::EnableDefaultHealthCheckService(which == "health");
  grpc::ServerBuilder builder;
  grpc::AsyncGenericService service;
  builder.RegisterAsyncGenericService(&service);
  builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials());
  const auto queue = builder.AddCompletionQueue();
  const auto server = builder.BuildAndStart();
  std::this_thread::sleep_for(std::chrono::seconds(1));
  std::cout << which << ": "
            << std::distance(std::filesystem::directory_iterator("/proc/self/task"), {})
            << std::endl;
  std::_Exit(0);
}

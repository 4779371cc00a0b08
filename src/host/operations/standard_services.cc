#include "host/operations/standard_services.h"

#include <google/protobuf/descriptor.pb.h>

#include <array>

namespace coppice {
namespace {

using google::protobuf::DescriptorPool;
using google::protobuf::FileDescriptor;
using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;
using grpc::reflection::v1alpha::ServerReflectionRequest;
using grpc::reflection::v1alpha::ServerReflectionResponse;

constexpr std::chrono::milliseconds kWatchEvery{250};

// None of their files imports another.
constexpr std::array<std::string_view, 3> kServices = {
    v1::Coppice::service_full_name(), grpc::health::v1::Health::service_full_name(),
    grpc::reflection::v1alpha::ServerReflection::service_full_name()};

HealthCheckResponse HealthOf(const tree::TreeView& journal, const std::string& service) {
  HealthCheckResponse health;
  health.set_status(!service.empty() && std::ranges::count(kServices, service) == 0
                        ? HealthCheckResponse::SERVICE_UNKNOWN
                    : journal.Health().ok() ? HealthCheckResponse::SERVING
                                            : HealthCheckResponse::NOT_SERVING);
  return health;
}

// Adds `file` after all that it imports, unless it is there already.
void AddWithImports(const FileDescriptor* file, std::vector<const FileDescriptor*>& files) {
  if (std::ranges::count(files, file) != 0) return;
  for (int i = 0; i < file->dependency_count(); ++i) AddWithImports(file->dependency(i), files);
  files.push_back(file);
}

ServerReflectionResponse Reflect(const ServerReflectionRequest& request) {
  ServerReflectionResponse response;
  *response.mutable_original_request() = request;
  if (request.has_list_services()) {
    for (const std::string_view name : kServices) {
      response.mutable_list_services_response()->add_service()->set_name(std::string(name));
    }
    return response;
  }
  const DescriptorPool& pool = *DescriptorPool::generated_pool();
  const FileDescriptor* file =
      request.has_file_by_filename()
          ? pool.FindFileByName(request.file_by_filename())
          : pool.FindFileContainingSymbol(request.file_containing_symbol());
  if (file == nullptr) {
    response.mutable_error_response()->set_error_code(grpc::StatusCode::NOT_FOUND);
    response.mutable_error_response()->set_error_message("there is no such file or symbol");
    return response;
  }
  std::vector<const FileDescriptor*> files;
  AddWithImports(file, files);
  std::ranges::reverse(files);  // Clients take the first for the one that they asked for.
  for (const FileDescriptor* each : files) {
    google::protobuf::FileDescriptorProto description;
    each->CopyTo(&description);
    each->CopyJsonNameTo(&description);
    response.mutable_file_descriptor_response()->add_file_descriptor_proto(
        description.SerializeAsString());
  }
  return response;
}

}  // namespace

void ServeHealth(const tree::TreeView& journal, RpcServer& server) {
  using Service = RpcServer::HealthService;
  server.Serve(
      &Service::RequestCheck,
      [&](const HealthCheckRequest& request, Call&) -> absl::StatusOr<HealthCheckResponse> {
        HealthCheckResponse health = HealthOf(journal, request.service());
        if (health.status() != HealthCheckResponse::SERVICE_UNKNOWN) return health;
        return absl::NotFoundError("there is no such service. Ask for coppice.v1.Coppice");
      });
  server.Serve(&Service::RequestWatch, [&](const HealthCheckRequest& request,
                                           const Writer<HealthCheckResponse>& write, Call& call) {
    for (auto told = HealthCheckResponse::UNKNOWN; !call.abandoned(); Sleep(kWatchEvery)) {
      const HealthCheckResponse health = HealthOf(journal, request.service());
      if (std::exchange(told, health.status()) != health.status() && !write(health)) break;
    }
    return absl::OkStatus();
  });
}

void ServeReflection(RpcServer& server) {
  server.Serve(&RpcServer::ReflectionService::RequestServerReflectionInfo,
               [](const Reader<ServerReflectionRequest>& read,
                  const Writer<ServerReflectionResponse>& write, Call&) {
                 for (ServerReflectionRequest request; read(request) && write(Reflect(request));) {
                 }
                 return absl::OkStatus();
               });
}

}  // namespace coppice

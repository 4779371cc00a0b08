#include "host/operations/operations_layer.h"

#include "host/api/middleware.h"
#include "host/operations/site.h"
#include "host/operations/standard_services.h"

namespace coppice {

OperationsLayer::OperationsLayer(RpcLayer& rpc, ApiLayer& api)
    : rpc_(rpc), for_site{api.for_reports, api.for_state, cluster_series, pages} {}

void OperationsLayer::Serve(RpcServer& server) {
  server.Serve(&RpcServer::Service::RequestPage, api::Plain(for_site, Page));
  ServeHealth(rpc_.journal, server);
  ServeReflection(server);
}

}  // namespace coppice

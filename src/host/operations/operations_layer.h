#pragma once

#include "host/api/api_layer.h"
#include "host/operations/parts.h"
#include "host/rpc/rpc_layer.h"

namespace coppice {

// The web page, the metrics, and gRPC's standard services.
class OperationsLayer final : public Layer {
  RpcLayer& rpc_;

 public:
  OperationsLayer(RpcLayer& rpc, ApiLayer& api);

  void Serve(RpcServer& server) override;

  ClusterSeries cluster_series;
  Semaphore pages{4};
  const SiteParts for_site;
};

}  // namespace coppice

#pragma once

#include <cstdint>

#include "pages/page.h"

namespace coppice {

// The frames and tree nodes of all the page trees on a host. Thread-safe; outlives its trees.
//
// Allocation never fails. The budget is kept from above, by stopping machines between instructions.
class Pool {
 public:
  Pool();
  ~Pool();

  // While one of these exists, the pool takes no frame away from a page that the calling thread
  // asks for. Hold one briefly, around any use of a raw pointer from a PageTree. They may nest.
  class Access {
   public:
    explicit Access(Pool& pool);
    ~Access();

    // Raw pointers from an earlier Access remain good only if that had the same epoch.
    uint64_t epoch() const;
  };

  uint64_t used_bytes() const;
};

}  // namespace coppice

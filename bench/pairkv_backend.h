// The back end for a pairkv cluster, through the native client.
#ifndef PAIRKV_BENCH_PAIRKV_BACKEND_H_
#define PAIRKV_BENCH_PAIRKV_BACKEND_H_

#include <memory>

#include "bench/backend.h"
#include "client/client_core.h"

namespace pairkv::bench {

std::unique_ptr<Backend> CreatePairkvBackend(Runtime& runtime, ClientCoreOptions options,
                                             bool uses_reservations);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_PAIRKV_BACKEND_H_

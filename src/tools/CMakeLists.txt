pairkv_add_program(pairkv-tools pairkv_bench pairkv_chaos pairkv_cluster)
# Its operator new. The load generator allocates as much for each operation as a gateway does.
target_sources(pairkv-tools PRIVATE ../cli/heap.cc)

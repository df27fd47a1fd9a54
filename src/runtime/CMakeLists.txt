pairkv_add_module(runtime pairkv_common OpenSSL::SSL Threads::Threads uring)

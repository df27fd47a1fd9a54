pairkv_add_module(protocol pairkv_common OpenSSL::Crypto)

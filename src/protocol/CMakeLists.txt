pairkv_add_module(protocol pairkv_common pairkv_policy OpenSSL::Crypto)

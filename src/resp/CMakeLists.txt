pairkv_add_module(resp pairkv_client)

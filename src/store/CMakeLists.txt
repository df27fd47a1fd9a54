pairkv_add_module(store pairkv_protocol absl::cord)

pairkv_add_module(archive pairkv_backup pairkv_feed absl::time)

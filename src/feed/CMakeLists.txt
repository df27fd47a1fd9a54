pairkv_add_module(feed pairkv_backup)

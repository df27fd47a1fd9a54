pairkv_add_test(backup pairkv_backup)

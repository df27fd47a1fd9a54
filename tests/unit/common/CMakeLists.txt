pairkv_add_test(common pairkv_common)

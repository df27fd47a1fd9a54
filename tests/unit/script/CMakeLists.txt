pairkv_add_test(script pairkv_script)

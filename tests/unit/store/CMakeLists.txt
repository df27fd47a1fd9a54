pairkv_add_test(store pairkv_store)

pairkv_add_test(policy pairkv_policy)

pairkv_add_test(bench pairkv_bench)

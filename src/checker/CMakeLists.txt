pairkv_add_module(checker pairkv_common xxhash)

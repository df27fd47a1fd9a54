# Needs a running cluster, so tests/integration/test_client.py runs it instead of CTest.
add_executable(client_cluster_test client_cluster_test.cc)
target_link_libraries(client_cluster_test PRIVATE pairkv_client pairkv_cluster GTest::gtest_main)

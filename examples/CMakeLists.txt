add_executable(safe_trade safe_trade.cc)
target_link_libraries(safe_trade PRIVATE pairkv_client)

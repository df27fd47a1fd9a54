# The model does not depend on the compiler's options, so the instrumented presets skip it.
if(PAIRKV_SANITIZER OR PAIRKV_PLANTED_BUGS)
  return()
endif()

set(model_directory ${PROJECT_SOURCE_DIR}/model)
add_test(NAME model COMMAND ${model_directory}/check)
add_test(NAME model_update COMMAND ${model_directory}/check update.pml)
add_test(NAME model_pending_writer COMMAND ${model_directory}/check update.pml -DHAS_PENDING_WRITER)
add_test(NAME model_one_round COMMAND ${model_directory}/check one_round.pml)
add_test(NAME model_failover COMMAND ${model_directory}/check failover.pml)
# The longest test starts first.
set_tests_properties(model PROPERTIES COST 100)

foreach(model commit.pml update.pml one_round.pml failover.pml)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${model_directory}/${model})
  file(READ ${model_directory}/${model} model_text)
  string(REGEX MATCHALL "MUTATION_[A-Z_]+" mutations "${model_text}")
  list(REMOVE_DUPLICATES mutations)
  foreach(mutation IN LISTS mutations)
    string(TOLOWER model_${mutation} test_name)
    # Only four counterexamples need restarts, and the others are found sooner without them.
    set(restart_count 0)
    if(mutation MATCHES "ACKNOWLEDGE_(BEFORE_SYNC|FROM_ANY_INCARNATION)|UNCONFIRMED_LAZY_COMMIT|TRUST_RESTARTED_NODE")
      set(restart_count 2)
    endif()
    set(extra_definitions)
    if(mutation STREQUAL "MUTATION_COMPLETE_HOLDER_SENDS_NOTHING")
      set(extra_definitions -DMAX_EPOCH=4)
    elseif(mutation STREQUAL "MUTATION_OFFER_BASE_AFTER_MISSED_EPOCH")
      set(extra_definitions -DNODE_COUNT=4 -DMAX_EPOCH=4 -DMAX_WRITES=0)
    endif()
    add_test(NAME ${test_name}
             COMMAND ${model_directory}/check ${model} ${mutation} -DMAX_RESTARTS=${restart_count}
                     ${extra_definitions})
  endforeach()
endforeach()

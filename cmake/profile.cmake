# Profile-guided optimization of the modules that a request passes. scripts/train-profile sets both
# variables. See journal/profile-guided-build.md.
option(PAIRKV_RECORD_PROFILE "Count the branches that the request path takes" OFF)
set(PAIRKV_PROFILE_DIGEST "" CACHE STRING "Of the .gcda files beside the objects; empty for none")

function(pairkv_apply_profile)
  if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
    return()
  elseif(PAIRKV_RECORD_PROFILE)
    set(options -fprofile-generate -frandom-seed=0)  # Without a seed, a profile has a timestamp.
    target_link_options(pairkv_options INTERFACE -fprofile-generate)
  elseif(PAIRKV_PROFILE_DIGEST)
    set(options -fprofile-use -fprofile-correction
      # Code that the training has not run, or that has changed since, is optimized as usual. The
      # profile has the paths that ccache writes, and ccache 4.7 would give up at the first option.
      "SHELL:--ccache-skip -fprofile-partial-training" -Wno-missing-profile -Wno-coverage-mismatch
      # The default counts code that runs once for each trade as not hot.
      --param=hot-bb-count-fraction=100000
      # The other presets enforce the warnings, which here would vary with the profile.
      -Wno-error
      # A new profile changes the command, and so recompiles.
      -DPAIRKV_PROFILE_DIGEST=${PAIRKV_PROFILE_DIGEST})
  endif()
  foreach(name client common node persistence policy protocol replication runtime store transaction)
    target_compile_options(pairkv_${name} PRIVATE ${options})
  endforeach()
endfunction()

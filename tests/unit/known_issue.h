// Ends the test of an open bug. See docs/testing.md#expected-failures.
#ifndef PAIRKV_TESTS_UNIT_KNOWN_ISSUE_H_
#define PAIRKV_TESTS_UNIT_KNOWN_ISSUE_H_

#include <gtest/gtest.h>

#include <string_view>

namespace pairkv {

// Marks the test as skipped if it `has_symptom`. Otherwise it fails, so that the fix of the bug
// must replace this call with an assertion.
inline void ExpectKnownIssue(bool has_symptom, std::string_view description) {
  ASSERT_TRUE(has_symptom) << "this known issue no longer shows: " << description;
  GTEST_SKIP() << "expected failure, " << description;
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_KNOWN_ISSUE_H_

#include "commands/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <random>

namespace pairkv::commands {
namespace {

using namespace std::string_literals;

bool MatchGlob(const std::string& pattern, const std::string& text) {
  return GlobPattern(pattern).Matches(text);
}

TEST(GlobTest, AgreesWithFnmatchOnPatternsOfSeveralWords) {
  std::mt19937 random(1);
  const std::vector<std::string> elements = {"a", "b", "?", "*", "[ab]", "[^b]"};
  size_t match_count = 0;
  for (int round = 0; round < 2000; ++round) {
    std::string pattern;
    std::string text;
    for (size_t remaining_count = random() % 200; remaining_count > 0; --remaining_count) {
      const std::string& element = elements[random() % elements.size()];
      pattern += element;
      text.append(element == "*" ? random() % 3 : 1, element == "b" ? 'b' : 'a');
    }
    if (!text.empty()) text[random() % text.size()] = "abc"[random() % 3];
    const bool is_match = fnmatch(pattern.c_str(), text.c_str(), 0) == 0;
    ASSERT_EQ(MatchGlob(pattern, text), is_match) << pattern << " " << text;
    match_count += is_match ? 1 : 0;
  }
  EXPECT_GT(match_count, 200);
  EXPECT_LT(match_count, 1800);
}

TEST(GlobTest, MatchesLikeRedis) {
  EXPECT_TRUE(MatchGlob("*", ""));
  EXPECT_TRUE(MatchGlob("h?l*o", "hello"));
  EXPECT_TRUE(MatchGlob("[c-a][^x]\\*", "by*"));
  EXPECT_TRUE(MatchGlob("a?b", "a\0b"s));
  EXPECT_FALSE(MatchGlob("[^a-c]", "b"));
  EXPECT_FALSE(MatchGlob("a\\*", "ab"));
  EXPECT_FALSE(MatchGlob("a*a*a*a*a*a*a*a*a*a*a*a*b", std::string(1000, 'a')));
}

}  // namespace
}  // namespace pairkv::commands

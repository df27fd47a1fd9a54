#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "common/integer_text.h"
#include "pairkv/operation.h"
#include "resp/command_parser.h"
#include "resp/reply_parser.h"

namespace pairkv::resp {
namespace {

using Event = CommandParser::Event;
using testing::ElementsAre;
using namespace std::string_literals;

// Feeds `stream` in chunks. An error appears as a command of the event's name.
std::vector<Arguments> ParseStream(std::string_view stream, size_t chunk_bytes = 1U << 16U,
                                   bool is_authenticated = true) {
  CommandParser parser;
  std::vector<Arguments> commands;
  std::string pending;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_bytes) {
    pending += stream.substr(offset, chunk_bytes);
    std::string_view input = pending;
    for (Event event; (event = parser.Parse(input, is_authenticated)) != Event::kIncomplete;) {
      if (event == Event::kMalformed) {
        commands.push_back({"malformed"});
        return commands;
      }
      commands.push_back(event == Event::kCommand ? parser.arguments() : Arguments{"oversized"});
    }
    pending = std::string(input);
  }
  return commands;
}

std::string Encode(const Arguments& arguments) {
  ByteBuffer buffer;
  EncodeCommand(std::vector<std::string_view>(arguments.begin(), arguments.end()), buffer);
  return std::string(buffer.view());
}

TEST(CommandParserTest, RandomCommandsSurviveEveryChunkSize) {
  std::mt19937 random(1);
  std::vector<Arguments> commands(200);
  std::string stream;
  for (Arguments& command : commands) {
    command.resize(1 + random() % 5);
    for (std::string& argument : command) {
      while (random() % 8 != 0) argument += "\r\n$*\0a1"s[random() % 7];
    }
    stream += Encode(command);
  }
  for (size_t chunk_bytes = 1; chunk_bytes < 40; ++chunk_bytes) {
    EXPECT_EQ(ParseStream(stream, chunk_bytes), commands);
  }
}

TEST(CommandParserTest, MutatedInputParsesTheSameInAnyChunks) {
  std::mt19937 random(2);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string stream = Encode({"SET", "key", "value"}) + "GET \"a\\x41\" 'b'\r\n" + Encode({"X"});
    for (int count = 0; count < 3; ++count) {
      stream[random() % stream.size()] = "\r\n$*-09\"'\\ \xff"[random() % 12];
    }
    ASSERT_EQ(ParseStream(stream, 1 + random() % 7), ParseStream(stream)) << stream;
  }
}

TEST(CommandParserTest, ParsesInlineCommands) {
  EXPECT_THAT(ParseStream("\r\n*0\r\n  set  \"a b\\x41\\n\" 'it\\'s\\n' \"\"\r\nPING\n"),
              ElementsAre(Arguments{"set", "a bA\n", "it's\\n", ""}, Arguments{"PING"}));
}

TEST(CommandParserTest, ReportsMalformedInput) {
  for (const std::string& stream :
       {"*x\r\n"s, "*01\r\n"s, "*1\r\n$01\r\n"s, "*\n"s, "*1\n"s, "*1\r\n:1\r\n"s, "*1\r\n$-1\r\n"s,
        "*1\r\n$1\r\nab\r\n"s, "*1\r\n$99999999999\r\n"s, "*99999999999\r\n"s, "GET \"a\r\n"s,
        "GET \"a\"b\r\n"s, "*" + std::string(40, '1'), std::string(70'000, 'a')}) {
    EXPECT_THAT(ParseStream(stream), ElementsAre(Arguments{"malformed"})) << stream;
  }
}

TEST(CommandParserTest, RefusesAnOversizedArgumentAtItsHeaderAndResynchronizes) {
  const std::string stream = Encode({"SET", "key", std::string(kMaxValueBytes + 1, 'x'), "NX"});
  EXPECT_THAT(ParseStream(stream.substr(0, 40)), ElementsAre(Arguments{"oversized"}));
  EXPECT_THAT(ParseStream(stream + "PING\r\n"),
              ElementsAre(Arguments{"oversized"}, Arguments{"PING"}));
}

TEST(CommandParserTest, CountsALargeArgumentWhollyOnceItIsAllocated) {
  const std::string value(1'000'000, 'x');
  const std::string stream = Encode({value});
  CommandParser parser;
  const auto parse_bytes = [&](size_t offset, size_t byte_count) {
    std::string_view input = std::string_view(stream).substr(offset, byte_count);
    return parser.Parse(input, /*is_authenticated=*/true);
  };
  parse_bytes(0, 100);
  EXPECT_LT(parser.GetBufferedBytes(), 1000);
  parse_bytes(100, 100'000);
  EXPECT_GE(parser.GetBufferedBytes(), value.size());
  ASSERT_EQ(parse_bytes(100'100, stream.size()), CommandParser::Event::kCommand);
  EXPECT_EQ(parser.arguments(), Arguments{value});
}

TEST(CommandParserTest, AcceptsOnlyShortCommandsBeforeAuthentication) {
  for (const char* stream : {"*11\r\n", "*1\r\n$16385\r\n"}) {
    EXPECT_THAT(ParseStream(stream, 64, /*is_authenticated=*/false),
                ElementsAre(Arguments{"malformed"}));
  }
}

TEST(ParseIntegerTest, AcceptsOnlyTheCanonicalForm) {
  EXPECT_EQ(ParseInteger("0"), 0);
  EXPECT_EQ(ParseInteger("-9223372036854775808"), INT64_MIN);
  for (const char* text : {"", "-", "+1", " 1", "1 ", "01", "-0", "1.0", "9223372036854775808"}) {
    EXPECT_EQ(ParseInteger(text), std::nullopt) << text;
  }
}

TEST(ReplyParserTest, ParsesANestedReplyOnlyOnceComplete) {
  const std::string stream = "*6\r\n+OK\r\n-ERR x\r\n:-5\r\n$2\r\n\r\n\r\n$-1\r\n%1\r\n_\r\n*0\r\n";
  Value reply;
  for (size_t size = 0; size < stream.size(); ++size) {
    EXPECT_EQ(*ParseReply(stream.substr(0, size), reply), 0);
  }
  ASSERT_EQ(*ParseReply(stream + "+next", reply), stream.size());
  EXPECT_EQ(reply.elements[1].type, Value::Type::kError);
  EXPECT_EQ(reply.elements[2].integer, -5);
  EXPECT_EQ(reply.elements[3].text, "\r\n");
  EXPECT_EQ(reply.elements[4].type, Value::Type::kNull);
  EXPECT_EQ(reply.elements[5].elements.size(), 2);
  EXPECT_FALSE(ParseReply("?1\r\n", reply).ok());
}

}  // namespace
}  // namespace pairkv::resp

// The data commands as a caller without a connection uses them.
#include "commands/command.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commands/command_table.h"
#include "commands/errors.h"

namespace pairkv::commands {
namespace {

using testing::StartsWith;

struct TextBuilder final : ReplyBuilder {
  void WriteStatus(std::string_view status) override { text += fmt::format("status({})", status); }
  void WriteError(std::string_view error) override { text += fmt::format("error({})", error); }
  void WriteInteger(int64_t number) override { text += fmt::format("integer({})", number); }
  void WriteString(std::string_view bytes) override { text += fmt::format("string({})", bytes); }
  void WriteNull() override { text += "null()"; }
  void WriteArrayHeader(size_t count) override { text += fmt::format("array({})", count); }
  void WriteMapHeader(size_t count) override { text += fmt::format("map({})", count); }

  std::string text;
};

class DataCommandTest : public testing::Test {
 protected:
  CommandContext Parse(Arguments arguments) {
    arguments_ = std::move(arguments);
    const CommandSpec& spec = *table_.FindCommand(arguments_[0]);
    CommandContext context{spec.name, arguments_, operations_};
    context.CheckArity(spec.arity);
    if (context.error.empty()) spec.handler(context);
    return context;
  }

  static std::string Format(const CommandContext& context, Results results) {
    TextBuilder reply;
    context.formatter(results, reply);
    return reply.text;
  }

  const CommandTable<CommandSpec> table_{ListDataCommands()};
  Arguments arguments_;
  std::vector<Operation> operations_;
};

TEST_F(DataCommandTest, CommandsAppendToOneTransaction) {
  EXPECT_EQ(Format(Parse({"SET", "a", "1", "EX", "2"}), {{.number = 1}}), "status(OK)");
  EXPECT_EQ(Format(Parse({"hMget", "h", "f", "g"}), {{.found = true, .value = "v"}, {}}),
            "array(2)string(v)null()");
  ASSERT_EQ(operations_.size(), 3);
  EXPECT_EQ(operations_[0].number, 2000);
  EXPECT_EQ(operations_[2].field, "g");
}

TEST_F(DataCommandTest, AVersionFollowsItsValue) {
  const CommandContext context = Parse({"HGETALLV", "h"});
  EXPECT_TRUE(context.reads_versions);
  EXPECT_EQ(Format(context, {{.version = 7, .items = {"f", "v"}}}),
            "array(2)map(1)string(f)string(v)integer(7)");
}

TEST_F(DataCommandTest, ADeferredErrorKeepsTheEarlierOperations) {
  Parse({"INCR", "a"});
  const CommandContext context = Parse({"GETEX", "b", "EX", "0"});
  ASSERT_EQ(operations_.size(), 2);
  EXPECT_EQ(operations_[0].code, OpCode::kIncrement);
  EXPECT_EQ(Format(context, {{.found = false}}), "null()");
  EXPECT_THAT(Format(context, {{.found = true}}), StartsWith("error(ERR invalid expire time"));
}

TEST_F(DataCommandTest, AFailureHasTheReplyOfItsCommand) {
  TextBuilder reply;
  FormatFailure("msetnx", {.outcome = Outcome::kCheckFailed}, reply);
  FormatFailure("hincrby", {.outcome = Outcome::kInvalid, .error = ErrorCode::kNotInteger}, reply);
  EXPECT_EQ(reply.text, "integer(0)error(ERR hash value is not an integer)");
}

// A caller can then restrict a command to declared keys, or to reads, by its specification alone.
TEST_F(DataCommandTest, EveryCommandStaysWithinItsSpecification) {
  for (const CommandSpec& spec : table_.commands()) {
    size_t accepted_count = 0;
    for (Arguments arguments = {std::string(spec.name)}; arguments.size() <= 6;
         arguments.push_back(std::to_string(arguments.size()))) {
      Arguments sent = arguments;
      if ((spec.flags & kOnlyInMulti) != 0 && sent.size() > 2) sent.back() = "EXISTS";
      operations_.clear();
      const CommandContext context = Parse(sent);
      if (!context.error.empty()) continue;
      ++accepted_count;
      EXPECT_NE(Format(context, std::vector<OperationResult>(operations_.size())), "") << spec.name;
      for (const Operation& operation : operations_) {
        const int key_index = std::stoi(operation.key);
        EXPECT_EQ((key_index - spec.first_key) % spec.key_step, 0) << spec.name;
        EXPECT_TRUE(spec.last_key == -1 || key_index <= spec.last_key) << spec.name;
        EXPECT_TRUE(!IsWrite(operation.code) || (spec.flags & kWriteCommand) != 0) << spec.name;
      }
      sent[1].resize(kMaxKeyBytes + 1);
      EXPECT_EQ(Parse(sent).error, kKeyTooLargeError) << spec.name;
    }
    EXPECT_GT(accepted_count, 0) << spec.name;
  }
}

}  // namespace
}  // namespace pairkv::commands

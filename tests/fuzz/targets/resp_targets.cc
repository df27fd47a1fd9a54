// RESP requests and replies, alone and through the front end of a cluster.
#include <algorithm>
#include <array>

#include "absl/strings/str_split.h"
#include "common/check.h"
#include "resp/command_parser.h"
#include "resp/reply_parser.h"
#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/fuzz/targets/target_cluster.h"

namespace pairkv::fuzz {
namespace {

using resp::CommandParser;

// Returns the commands of `stream`, and an empty one for each error.
std::vector<resp::Arguments> ParseStream(std::string_view stream, size_t chunk_bytes,
                                         bool is_authenticated) {
  CommandParser parser;
  std::vector<resp::Arguments> commands;
  size_t consumed_bytes = 0;
  for (size_t end = 0; end < stream.size();) {
    end = std::min(stream.size(), end + chunk_bytes);
    std::string_view input = stream.substr(consumed_bytes, end - consumed_bytes);
    for (auto event = parser.Parse(input, is_authenticated);
         event != CommandParser::Event::kIncomplete;
         event = parser.Parse(input, is_authenticated)) {
      commands.push_back(event == CommandParser::Event::kCommand ? parser.arguments()
                                                                 : resp::Arguments());
      if (event == CommandParser::Event::kMalformed) return commands;
    }
    consumed_bytes = end - input.size();
  }
  return commands;
}

void RunRequestParser(std::string_view input) {
  for (const bool is_authenticated : {false, true}) {
    const auto expected = ParseStream(input, input.size(), is_authenticated);
    const size_t chunk_bytes = 1 + input.size() % 7;
    PAIRKV_CHECK(ParseStream(input, chunk_bytes, is_authenticated) == expected,
                 "the commands differ with chunk_bytes={}", chunk_bytes);
  }
}

void RunReplyParser(std::string_view input) {
  resp::Value value;
  const absl::StatusOr<size_t> size = resp::ParseReply(input, value);
  if (!size.ok() || *size == 0) return;
  PAIRKV_CHECK(*size <= input.size(), "size={} input_bytes={}", *size, input.size());
  const absl::StatusOr<size_t> prefix_size = resp::ParseReply(input.substr(0, *size - 1), value);
  PAIRKV_CHECK(prefix_size.ok() && *prefix_size == 0, "a prefix of a reply is not incomplete");
}

// The parts go to two connections in turn. Whatever they are, the replies must be valid RESP.
void RunServer(std::string_view input) {
  TargetCluster target;
  const std::string address = GetRespAddress(target.client());
  const std::array connections{target.Connect(address), target.Connect(address)};
  size_t part_index = 0;
  for (const std::string_view part : SplitParts(input)) {
    connections[part_index++ % connections.size()]->Send(part);
    target.cluster().RunFor(std::chrono::milliseconds(5));
  }
  target.cluster().RunFor(std::chrono::milliseconds(100));
  target.CheckAvailability();
  for (const auto& connection : connections) {
    resp::Value value;
    for (std::string_view replies = connection->received(); !replies.empty();) {
      const absl::StatusOr<size_t> size = resp::ParseReply(replies, value);
      PAIRKV_CHECK(size.ok(), "the server sent a malformed reply: {}", replies);
      if (*size == 0) break;
      replies.remove_prefix(*size);
    }
  }
}

Inputs GenerateRequestSeeds() {
  const std::vector<Inputs> sessions = {
      {"SET a 1 EX 10 NX GET", "GET a", "INCRBY a -5", "DECR a", "APPEND b x", "STRLEN b"},
      {"MSET a 1 c 2 d 3", "MGET a b h", "MSETNX e 1 f 2", "DEL a c", "EXISTS a b", "TYPE h"},
      {"EXPIRE a 1", "PEXPIREAT b 99", "TTL a", "PTTL h", "PERSIST a", "SETEX c 5 v", "GETDEL c"},
      {"HSET h g 1", "HGETALL h", "HINCRBY h f 9223372036854775807", "HMGET h f g", "HDEL h f"},
      {"WATCH a h", "MULTI", "INCR a", "HSETNX h g 1", "PING", "EXEC", "MULTI", "DISCARD"},
      {"HELLO 3 AUTH default password SETNAME name", "HGETALL h", "GET c", "RESET", "QUIT"},
      {"SCAN 0 MATCH [a-c]* COUNT 10 TYPE string", "KEYS ?", "DBSIZE", "INFO", "SELECT 0"},
      {"EVAL return{redis.call('INCR',KEYS[1]),ARGV} 2 a h x", "SCRIPT LOAD return(1)",
       "TXN.RUN t EVAL return(redis.pcall(unpack(ARGV))) 2 b h HSET h g 1", "SCRIPT FLUSH"},
      {"CLIENT ORDERING KEY", "CLIENT SETNAME x", "COMMAND COUNT", "CONFIG GET *", "ECHO x"},
      {"MULTI", "TXN.NORETRY", "TXN.ID t", "CHECK a MIN 1", "HCHECK h f EQ 2", "GETV a", "DECR a",
       "INCR c", "EXEC"},
  };
  Inputs seeds = {"SET \"a\\x41\\n\" 'b\\''\r\n"};
  for (const Inputs& commands : sessions) {
    std::string inline_form;
    ByteBuffer array_form;
    for (const std::string& command : commands) {
      inline_form += command + "\r\n";
      const Inputs words = absl::StrSplit(command, ' ');
      resp::EncodeCommand(std::vector<std::string_view>(words.begin(), words.end()), array_form);
    }
    seeds.push_back(inline_form);
    seeds.push_back(JoinParts({std::string(array_form.view()), inline_form}));
  }
  return seeds;
}

Inputs GenerateReplySeeds() {
  return {"+OK\r\n", "-ERR text\r\n", "*3\r\n:-1\r\n$2\r\nab\r\n*-1\r\n",
          "%1\r\n=5\r\ntxt:a\r\n~1\r\n_\r\n"};
}

}  // namespace

std::vector<FuzzTarget> ListRespTargets() {
  return {{"resp_request", RunRequestParser, GenerateRequestSeeds},
          {"resp_reply", RunReplyParser, GenerateReplySeeds},
          {"resp_server", RunServer, GenerateRequestSeeds}};
}

}  // namespace pairkv::fuzz

// Lets the audit call Client::Update, which RESP does not reach. The arguments are seed addresses.
//
// An input line is "ELEMENT APPEND_COUNT KEY...". The call reads all keys, and sets each of the
// first APPEND_COUNT to its value followed by ELEMENT. If ELEMENT ends with a letter, each run of
// the function advances that letter, so a retry changes all writes. The output line has the
// outcome, and the element and the values of the last run, separated by commas.
#include <iostream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "pairkv/client.h"

namespace {

void RunUpdate(pairkv::Client& client, const std::string& line) {
  std::istringstream input(line);
  std::string element;
  size_t append_count = 0;
  input >> element >> append_count;
  const std::vector<std::string> keys(std::istream_iterator<std::string>(input), {});
  std::vector<pairkv::OperationResult> last_values;
  const pairkv::Result result =
      client.Update(keys, [&](const auto& values, pairkv::Transaction& transaction) {
        last_values = values;
        if (char& last = element.back(); last >= 'a')
          last = static_cast<char>('a' + (last + 1) % 26);
        for (size_t index = 0; index < append_count; ++index) {
          transaction.Set(keys.at(index), values[index].value + element);
        }
      });
  std::cout << pairkv::GetOutcomeName(result.outcome) << ',' << element;
  for (const pairkv::OperationResult& each : last_values) std::cout << ',' << each.value;
  std::cout << '\n' << std::flush;
}

}  // namespace

int main(int argument_count, char** arguments) {
  pairkv::ClientOptions options;
  options.seed_addresses.assign(arguments + 1, arguments + argument_count);
  std::string error;
  const auto client = pairkv::Client::Connect(options, error);
  if (client == nullptr) return 1;
  std::cout << "connected\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) RunUpdate(*client, line);
  return 0;
}

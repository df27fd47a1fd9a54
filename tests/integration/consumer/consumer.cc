// Writes a key through the seed in argv[1], and prints what it reads back.
#include <pairkv/client.h>

#include <iostream>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  std::string error;
  const auto client = pairkv::Client::Connect({.seed_addresses = {argv[1]}}, error);
  if (client == nullptr || !client->Set("greeting", "hello").is_committed()) {
    std::cerr << "the write failed: " << error << '\n';
    return 1;
  }
  std::cout << client->Get("greeting").results.at(0).value << '\n';
  return 0;
}

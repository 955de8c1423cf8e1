// usage: case FOLDER master|worker [unannounced]
// The worker has two endpoints. One leaves, and the other dies with the process. The master knows
// both, has never had a link to their machine, and leaves just after it has begun to receive.
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

void publish(const char* name, const Address& address) {
  const std::string draft = std::string(name) + ".draft";
  std::ofstream(draft).write(reinterpret_cast<const char*>(&address), sizeof(address));
  std::filesystem::rename(draft, name);
}

Address await(const char* name) {
  while (!std::filesystem::exists(name)) std::this_thread::sleep_for(10ms);
  Address address;
  std::ifstream(name).read(reinterpret_cast<char*>(&address), sizeof(address));
  return address;
}

int work(bool knows_master) {
  Endpoint leaver = Endpoint::open().value();
  const Endpoint other = Endpoint::open().value();
  publish("leaver", leaver.address());
  publish("other", other.address());
  const std::array master{await("master")};
  if (knows_master) std::ignore = leaver.group(Context{1}, master).value();
  _exit(leaver.leave() ? 0 : 2);
}

int main(int count, char** arguments) {
  std::filesystem::current_path(arguments[1]);
  if (std::string(arguments[2]) == "worker") return work(count == 3);
  Endpoint master = Endpoint::open().value();
  const Group group = master.group(Context{1}, std::array{await("leaver"), await("other")}).value();
  publish("master", master.address());
  await("go");
  long word = 0;
  const Request wildcard = group.receive(any_source, any_tag, std::span{&word, 1});
  const auto left = master.leave();
  std::printf("leave: %s\n", left ? "success" : left.error().message().c_str());
}

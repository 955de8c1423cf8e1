// What users type: settings, counts and network addresses.
#include "base/settings.hpp"
#include "fuzz/input.hpp"
#include "fuzz/rig.hpp"
#include "os/socket.hpp"

namespace orrery::fuzz {
namespace {

std::string text_from(Input& input, std::string start) {
  if (input.one_in(2)) start.resize(input.below(32), '0');
  input.spoil(std::as_writable_bytes(std::span{start}), 2);
  return start;
}

void try_settings(Input& input) {
  Settings settings;
  for (const SettingDescription& setting : setting_descriptions()) {
    if (!setting.parse(settings, text_from(input, setting.print(settings)))) continue;
    Settings again;
    require(setting.parse(again, setting.print(settings)) &&
                setting.print(again) == setting.print(settings),
            "a setting reads back as it is printed");
  }
  Rig rig(settings);
  Rig::Process process = rig.attach({});
  rig.command(process, bytes_of(wire::SendCommand{.peer = process.endpoint->id, .buffer = {8, 8}}));
  rig.flush();
}

/// The host stays numeric, because any other would be looked up on the network.
void try_address(Input& input) {
  const auto address = input.any<wire::NetworkAddress>();
  const std::string text = os::to_string(address);
  require(os::resolve(text) == address, "an address reads back as it is printed");

  const std::string port = text_from(input, "7000");
  if (port.find_first_of(":]") != std::string::npos) return;
  const auto parsed = os::resolve(text.substr(0, text.rfind(':') + 1) + port);
  require(!parsed || parsed->port == parse_count(port), "a port is the number that was written");
}

}  // namespace

void run(Input input) {
  try_address(input);
  try_settings(input);
}

}  // namespace orrery::fuzz

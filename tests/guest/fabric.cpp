// Sends itself a message through the provider, from a target of remote writes.
#include "provider/party.hpp"

int main() {
  using namespace orrery::test;
  const Party party;
  must(fi_trecv(party, nullptr, 0, {}, FI_ADDR_UNSPEC, 0, 0, {}));
  must(fi_tinject(party, nullptr, 0, party.meet(party.name()), 0));
  return party.next().err;
}

// What the provider says that it can do, and the life of its objects.
#include "provider/party.hpp"

namespace orrery::test {
namespace {

TEST(Offer, IsOneReliableEndpointWithAutomaticProgress) {
  const Info offer = offer_for(hints_for(everything));
  ASSERT_NE(offer, nullptr);
  EXPECT_EQ(offer->next, nullptr);
  EXPECT_EQ(offer->ep_attr->type, FI_EP_RDM);
  EXPECT_EQ(offer->domain_attr->data_progress, FI_PROGRESS_AUTO);
  EXPECT_EQ(offer->domain_attr->threading, FI_THREAD_SAFE);
  EXPECT_GE(offer->tx_attr->inject_size, 4096);
  EXPECT_EQ(offer_for(hints_for(FI_TAGGED))->caps & everything, FI_TAGGED);
}

TEST(Offer, IsNotMadeForWhatOrreryLacks) {
  const std::vector<std::function<void(fi_info&)>> demands{
      [](fi_info& hints) { hints.caps |= FI_MULTI_RECV; },
      [](fi_info& hints) { hints.caps |= FI_RMA_EVENT; },
      [](fi_info& hints) { hints.caps |= FI_HMEM; },
      [](fi_info& hints) { hints.ep_attr->type = FI_EP_MSG; },
      [](fi_info& hints) { hints.ep_attr->type = FI_EP_DGRAM; },
      [](fi_info& hints) { hints.addr_format = FI_SOCKADDR_IN; },
      [](fi_info& hints) { hints.tx_attr->msg_order = FI_ORDER_WAW; },
      [](fi_info& hints) { hints.tx_attr->comp_order = FI_ORDER_STRICT; },
      [](fi_info& hints) { hints.tx_attr->iov_limit = 2; },
      [](fi_info& hints) { hints.domain_attr->cq_data_size = 8; },
      [](fi_info& hints) { hints.domain_attr->mr_mode = 0; }};
  for (const auto& demand : demands) {
    const Info hints = hints_for(everything);
    demand(*hints);
    EXPECT_EQ(offer_for(hints), nullptr) << "demand " << &demand - demands.data();
  }
}

TEST(Offer, IsMadeForANamedHostOnlyToThoseWhoHaveSeenOne) {
  const auto ask = [](const Info& hints) {
    fi_info* offer = nullptr;
    const int result = fi_getinfo(FI_VERSION(1, 17), "127.0.0.1", "7000", 0, hints.get(), &offer);
    fi_freeinfo(offer);
    return result;
  };
  EXPECT_EQ(ask(hints_for(FI_MSG)), -FI_ENODATA);
  const Info seen = offer_for(hints_for(FI_MSG));
  std::free(std::exchange(seen->src_addr, nullptr));
  seen->src_addrlen = 0;
  EXPECT_EQ(ask(seen), 0);
}

TEST(Objects, CannotBeClosedWhileInUse) {
  const Party party;
  for (fid* object :
       {&party.fabric->fid, &party.domain->fid, &party.addresses->fid, &party.queue->fid}) {
    EXPECT_EQ(fi_close(object), -FI_EBUSY);
  }
}

TEST(Objects, ADomainHasOneTargetAtATimeAndItsKeysOutliveIt) {
  Party party;
  const std::uint64_t value = 7;
  const auto region = party.expose(&value, sizeof(value), FI_REMOTE_READ);
  fid_ep* second = nullptr;
  EXPECT_EQ(fi_endpoint(party.domain.get(), party.info.get(), &second, {}), -FI_ENOSPC);
  party.endpoint.reset();
  must(fi_endpoint(party.domain.get(), party.info.get(), &second, {}));
  party.endpoint.reset(second);

  const Party reader;
  std::uint64_t got = 0;
  must(fi_read(reader, &got, sizeof(got), {}, reader.meet(party.name()), 0, region->key, {}));
  EXPECT_EQ(reader.next().err, 0);
  EXPECT_EQ(got, value);
}

TEST(Addresses, OneThatIsInsertedAgainIsTheSourceOfItsMessages) {
  const Party party;
  fi_addr_t older = party.meet(party.name());
  for (const bool removed_first : {true, false}) {
    if (removed_first) must(fi_av_remove(party.addresses.get(), &older, 1, 0));
    const fi_addr_t newer = party.meet(party.name());
    if (!removed_first) must(fi_av_remove(party.addresses.get(), &older, 1, 0));
    must(fi_inject(party, nullptr, 0, newer));
    must(fi_recv(party, nullptr, 0, {}, FI_ADDR_UNSPEC, {}));
    EXPECT_EQ(party.next().source, newer);
    older = newer;
  }
}

TEST(Addresses, EachGetsTheLowestVacantPosition) {
  const Party party;
  const Party other;
  for (const fi_addr_t expected : {0, 1, 2}) EXPECT_EQ(party.meet(party.name()), expected);
  std::array<fi_addr_t, 3> positions{2, 0, 2};
  must(fi_av_remove(party.addresses.get(), positions.data(), 3, 0));
  const std::array names{other.name(), Name{'x'}, party.name()};
  EXPECT_EQ(fi_av_insert(party.addresses.get(), names.data(), 3, positions.data(), 0, {}), 2);
  EXPECT_EQ(positions, (std::array<fi_addr_t, 3>{0, FI_ADDR_NOTAVAIL, 2}));
  EXPECT_EQ(party.meet(party.name()), 3U);

  must(fi_inject(other, nullptr, 0, other.meet(party.name())));
  must(fi_recv(party, nullptr, 0, {}, FI_ADDR_UNSPEC, {}));
  EXPECT_EQ(party.next().source, 0U);
}

TEST(Addresses, ABadOneSpoilsOnlyItself) {
  const Party party;
  const std::array names{Name{'x'}, party.name()};
  std::array<fi_addr_t, 2> positions{};
  EXPECT_EQ(fi_av_insert(party.addresses.get(), names.data(), 2, positions.data(), 0, {}), 1);
  EXPECT_EQ(positions[0], FI_ADDR_NOTAVAIL);
  must(fi_inject(party, nullptr, 0, positions[1]));
  must(fi_recv(party, nullptr, 0, {}, FI_ADDR_UNSPEC, {}));
  EXPECT_EQ(party.next().source, positions[1]);

  must(fi_av_remove(party.addresses.get(), &positions[1], 1, 0));
  EXPECT_EQ(fi_inject(party, nullptr, 0, positions[1]), -FI_EINVAL);
}

}  // namespace
}  // namespace orrery::test

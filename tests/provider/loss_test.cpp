// libfabric can't acknowledge a loss, so the provider does.
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "bootstrap/agent_process.hpp"
#include "provider/party.hpp"

namespace orrery::test {
namespace {

/// Another process, with one endpoint that does nothing.
class Victim {
 public:
  Victim() {
    ::setenv("ORRERY_SECRET", bootstrap::random_phrase().c_str(), 1);
    ::setenv("ORRERY_LISTEN", "127.0.0.1", 1);
    std::array<int, 2> ends{};
    must(::pipe(ends.data()));
    const Descriptor reading(ends[0]);
    const Descriptor writing(ends[1]);
    if ((process_ = ::fork()) == 0) {
      const Party party;
      must(::write(writing.get(), party.name().data(), name.size()));
      for (;;) ::pause();
    }
    must(::read(reading.get(), name.data(), name.size()));
  }
  ~Victim() {
    kill();
    ::waitpid(process_, nullptr, 0);
  }
  void kill() const { ::kill(process_, SIGKILL); }

  Name name{};

 private:
  pid_t process_;
};

struct Loss : testing::Test {
  void post(fi_addr_t from) const { must(fi_trecv(party, nullptr, 0, {}, from, 0, 0, {})); }
  void expect_wildcards_to_work() const {
    post(FI_ADDR_UNSPEC);
    must(fi_tinject(party, nullptr, 0, self, 0));
    EXPECT_EQ(party.next().err, 0);
  }

  const Victim victim;
  const Party party;
  const fi_addr_t self = party.meet(party.name());
};

TEST_F(Loss, FailsEveryPendingWildcardOnce) {
  const fi_addr_t lost = party.meet(victim.name);
  for (int count = 0; count < 200; ++count) post(FI_ADDR_UNSPEC);
  expect_wildcards_to_work();
  victim.kill();
  for (int count = 0; count < 200; ++count) ASSERT_EQ(party.next().err, FI_ECONNRESET);
  expect_wildcards_to_work();

  post(lost);
  EXPECT_EQ(party.next().err, FI_ECONNRESET);
  EXPECT_EQ(fi_tinject(party, nullptr, 0, lost, 0), -FI_ECONNRESET);
}

TEST_F(Loss, IsNotAcknowledgedBeforeTheApplicationIsTold) {
  const Party quiet(hints_for(FI_TAGGED));
  const fi_addr_t own = quiet.meet(quiet.name());
  quiet.meet(victim.name);
  post(party.meet(victim.name));
  victim.kill();
  ASSERT_EQ(party.next().err, FI_ECONNRESET);

  must(fi_tinject(quiet, nullptr, 0, own, 0));
  EXPECT_TRUE(quiet.is_quiet());
  for (const int error : {FI_ECONNRESET, 0}) {
    must(fi_trecv(quiet, nullptr, 0, {}, FI_ADDR_UNSPEC, 0, 0, {}));
    EXPECT_EQ(quiet.next().err, error);
  }
}

TEST_F(Loss, IsStillToldAfterTheProvidersOwnReceiveHasFailedForIt) {
  party.meet(victim.name);
  const Party witness;
  must(fi_trecv(witness, nullptr, 0, {}, witness.meet(victim.name), 0, 0, {}));
  victim.kill();
  ASSERT_EQ(witness.next().err, FI_ECONNRESET);

  // Its answer comes after the news of the loss, so the queue has been read past that.
  post(self);
  must(fi_tinject(party, nullptr, 0, self, 0));
  ASSERT_EQ(party.next().err, 0);
  EXPECT_TRUE(party.is_quiet());
  post(FI_ADDR_UNSPEC);
  EXPECT_EQ(party.next().err, FI_ECONNRESET);
  expect_wildcards_to_work();
}

TEST_F(Loss, CountsForAnAddressInsertedAfterwards) {
  const Party witness;
  must(fi_trecv(witness, nullptr, 0, {}, witness.meet(victim.name), 0, 0, {}));
  victim.kill();
  ASSERT_EQ(witness.next().err, FI_ECONNRESET);
  for (int round = 0; round < 2; ++round) expect_wildcards_to_work();
  EXPECT_EQ(fi_tinject(party, nullptr, 0, party.meet(victim.name), 0), -FI_ECONNRESET);
}

TEST_F(Loss, RefusesInjectedWritesAndAtomics) {
  const fi_addr_t lost = party.meet(victim.name);
  post(lost);
  victim.kill();
  ASSERT_EQ(party.next().err, FI_ECONNRESET);

  const std::uint64_t word = 1;
  EXPECT_EQ(fi_inject_write(party, &word, sizeof(word), lost, 0, 0), -FI_ECONNRESET);
  EXPECT_EQ(fi_inject_writedata(party, &word, sizeof(word), 7, lost, 0, 0), -FI_ECONNRESET);
  EXPECT_EQ(fi_inject_atomic(party, &word, 1, lost, 0, 0, FI_UINT64, FI_SUM), -FI_ECONNRESET);
  EXPECT_TRUE(party.is_quiet());
}

TEST(Departure, IsToldToAPeerThatOnlyInjectsWrites) {
  const Party origin;
  std::optional<Party> target(std::in_place);
  const fi_addr_t to = origin.meet(target->name());
  std::uint64_t word = 0;
  Owned<fid_mr> region = target->expose(&word, sizeof(word));
  const std::uint64_t key = fi_mr_key(region.get());
  must(fi_write(origin, &key, sizeof(key), {}, to, 0, key, {}));
  ASSERT_EQ(origin.next().err, 0);
  region.reset();
  target.reset();

  ssize_t result = 0;
  for (int count = 0; result == 0 && count < 2000; ++count) {
    std::this_thread::sleep_for(10ms);
    result = fi_inject_write(origin, &key, sizeof(key), to, 0, key);
  }
  EXPECT_EQ(result, -FI_ESHUTDOWN);
}

TEST(Departure, IsToldToAPeerThatOnlyInjects) {
  const Party sender;
  std::optional<Party> receiver(std::in_place);
  const fi_addr_t to = sender.meet(receiver->name());
  must(fi_trecv(*receiver, nullptr, 0, {}, receiver->meet(sender.name()), 0, 0, {}));
  must(fi_tinject(sender, nullptr, 0, to, 0));
  ASSERT_EQ(receiver->next().err, 0);
  receiver.reset();

  ssize_t result = 0;
  for (int count = 0; result == 0 && count < 2000; ++count) {
    std::this_thread::sleep_for(10ms);
    result = fi_tinject(sender, nullptr, 0, to, 0);
  }
  EXPECT_EQ(result, -FI_ESHUTDOWN);
  EXPECT_EQ(fi_inject(sender, nullptr, 0, to), -FI_ESHUTDOWN);
}

}  // namespace
}  // namespace orrery::test

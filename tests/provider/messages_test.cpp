#include <thread>

#include "provider/party.hpp"

namespace orrery::test {
namespace {

struct Messages : Pair {
  /// With FI_PEEK, FI_CLAIM or FI_DISCARD.
  Entry look(std::uint64_t flags, std::uint64_t tag, iovec buffer = {}) {
    const fi_msg_tagged message{&buffer, {}, 1, FI_ADDR_UNSPEC, tag, 0, &context};
    must(fi_trecvmsg(receiver, &message, flags));
    return receiver.next();
  }
  void deliver(std::uint64_t tag, int value) {
    must(fi_tsenddata(sender, &value, sizeof(value), {}, 9, to, tag, {}));
    ASSERT_EQ(sender.next().err, 0);
  }

  fi_context context{};
};

TEST_F(Messages, ArriveWithTheirTagDataAndSource) {
  for (const std::size_t count : {0, 1, 2048, 2049, 1 << 20}) {
    const auto sent = numbered(count);
    std::vector<std::uint32_t> got(count);
    must(fi_trecv(receiver, got.data(), count * 4, {}, FI_ADDR_UNSPEC, 0x100, 0xff, &context));
    must(fi_tsenddata(sender, sent.data(), count * 4, {}, 0xfedcba98, to, 0x1ab, &got));
    const Entry entry = receiver.next();
    EXPECT_EQ(entry.op_context, &context);
    EXPECT_EQ(entry.flags, FI_TAGGED | FI_RECV | FI_REMOTE_CQ_DATA);
    EXPECT_EQ(std::tuple(entry.len, entry.tag, entry.data, entry.source),
              std::tuple(count * 4, 0x1ab, 0xfedcba98, from));
    EXPECT_TRUE(got == sent);
    EXPECT_EQ(sender.next().op_context, &got);
  }
}

TEST_F(Messages, TaggedAndUntaggedStayApart) {
  int got = 0;
  must(fi_recv(receiver, &got, sizeof(got), {}, from, {}));
  deliver(0, 1);
  const int untagged = 2;
  must(fi_inject(sender, &untagged, sizeof(untagged), to));
  EXPECT_EQ(receiver.next().flags, FI_MSG | FI_RECV);
  EXPECT_EQ(got, untagged);
}

TEST_F(Messages, InjectedOnesFreeTheirBufferAndKeepTheirOrder) {
  constexpr std::uint32_t count = 3000;  // More than the receiver's budget holds.
  auto words = numbered(2048);
  iovec part{words.data(), 8192};
  const fi_msg_tagged message{&part, {}, 1, to};
  for (words[0] = 0; words[0] < count; ++words[0]) {
    must(words[0] % 2 == 0 ? fi_tinject(sender, words.data(), 8192, to, 0)
                           : fi_tsendmsg(sender, &message, FI_INJECT));
  }
  EXPECT_EQ(fi_tinject(sender, words.data(), 8193, to, 0), -FI_EMSGSIZE);
  for (std::uint32_t index = 0; index < count; ++index) {
    must(fi_trecv(receiver, words.data(), 8192, {}, from, 0, 0, {}));
    ASSERT_EQ(receiver.next().err, 0);
    ASSERT_EQ(words[0], index);
  }
  for (std::uint32_t index = 0; index < count / 2; ++index) ASSERT_EQ(sender.next().err, 0);
  EXPECT_TRUE(sender.is_quiet());
}

TEST_F(Messages, TruncationGivesBothLengths) {
  std::array<char, 4> got{1, 1, 1, 1};
  deliver(5, 0);
  must(fi_trecv(receiver, got.data(), 3, {}, from, 5, 0, &context));
  const Entry entry = receiver.next();
  EXPECT_EQ(std::tuple(entry.err, entry.len, entry.olen, entry.tag, entry.data),
            std::tuple(FI_ETRUNC, 3, 1, 5, 9));
  EXPECT_THAT(got, testing::ElementsAre(0, 0, 0, 1));
  EXPECT_THAT(fi_cq_strerror(receiver.queue.get(), entry.prov_errno, entry.err_data, nullptr, 0),
              testing::StrEq("truncated"));
}

TEST_F(Messages, AClaimOutlivesAReceiveThatIsRefused) {
  deliver(5, 42);
  ASSERT_EQ(look(FI_PEEK | FI_CLAIM, 5).err, 0);
  int got = 0;
  const iovec nowhere{nullptr, sizeof(got)};
  const fi_msg_tagged message{&nowhere, {}, 1, FI_ADDR_UNSPEC, 5, 0, &context};
  EXPECT_LT(fi_trecvmsg(receiver, &message, FI_CLAIM), 0);
  EXPECT_EQ(look(FI_CLAIM, 5, {&got, sizeof(got)}).err, 0);
  EXPECT_EQ(got, 42);
}

TEST_F(Messages, PeekClaimAndDiscard) {
  EXPECT_EQ(look(FI_PEEK, 5).err, FI_ENOMSG);
  for (const int value : {1, 2, 3}) deliver(5, value);
  const Entry seen = look(FI_PEEK, 5);
  EXPECT_EQ(std::tuple(seen.err, seen.len, seen.tag, seen.data), std::tuple(0, 4, 5, 9));
  EXPECT_EQ(look(FI_PEEK | FI_DISCARD, 5).err, 0);
  EXPECT_EQ(look(FI_PEEK | FI_CLAIM, 5).err, 0);
  int got = 0;
  EXPECT_EQ(look(0, 5, {&got, sizeof(got)}).err, 0);
  EXPECT_EQ(got, 3);
  EXPECT_EQ(look(FI_CLAIM, 0, {&got, sizeof(got)}).err, 0);
  EXPECT_EQ(got, 2);
  EXPECT_EQ(look(FI_PEEK, 5).err, FI_ENOMSG);
}

TEST(Cancel, EndsOnlyTheReceiveThatItNames) {
  for (const std::uint64_t mode : {0ULL, FI_CONTEXT}) {
    const Info hints = hints_for(FI_TAGGED);
    hints->mode = mode;
    std::array<fi_context, 3> contexts{};
    const Party party(hints);
    for (fi_context& context : contexts) must(fi_trecv(party, nullptr, 0, {}, 0, 0, 0, &context));
    must(fi_cancel(&party.endpoint->fid, &contexts[1]));
    const Entry entry = party.next();
    EXPECT_EQ(std::tuple(entry.err, entry.op_context), std::tuple(FI_ECANCELED, &contexts[1]));

    must(fi_trecv(party, nullptr, 0, {}, 0, 0, 0, &contexts[1]));
    const fi_addr_t self = party.meet(party.name());
    for (const int index : {0, 2, 1}) {
      must(fi_tinject(party, nullptr, 0, self, 0));
      EXPECT_EQ(party.next().op_context, &contexts[index]);
    }
  }
}

TEST_F(Messages, ASelectiveQueueGetsOnlyErrorsAndWhatWasAskedFor) {
  const Party party(hints_for(everything), FI_SELECTIVE_COMPLETION);
  fi_msg_tagged message{.addr = party.meet(receiver.name()), .context = &message};
  must(fi_tsendmsg(party, &message, 0));
  message.context = &context;
  must(fi_tsendmsg(party, &message, FI_COMPLETION));
  EXPECT_EQ(party.next().op_context, &context);
  must(fi_read(party, nullptr, 0, {}, message.addr, 0, 1, {}));
  EXPECT_EQ(party.next().err, FI_EKEYREJECTED);
  EXPECT_TRUE(party.is_quiet());
}

TEST_F(Messages, ABadBufferIsRefusedByTheCall) {
  EXPECT_EQ(fi_trecv(receiver, nullptr, 8, {}, from, 0, 0, {}), -FI_EFAULT);
  EXPECT_TRUE(receiver.is_quiet());
}

TEST_F(Messages, ClosingDeliversWhatWasInjected) {
  const int sent = 7;
  must(fi_inject(sender, &sent, sizeof(sent), to));
  sender.endpoint.reset();
  int got = 0;
  for (const int error : {0, FI_ESHUTDOWN}) {
    must(fi_recv(receiver, &got, sizeof(got), {}, from, {}));
    EXPECT_EQ(receiver.next().err, error);
    EXPECT_EQ(got, sent);
  }
}

TEST_F(Messages, ClosingEndsWhatIsOutstandingAndFreesItsBuffers) {
  auto early = std::make_unique<std::vector<std::uint32_t>>(numbered(1 << 20));
  std::vector<std::uint32_t> posted(16);
  must(fi_tsend(sender, early->data(), early->size() * 4, {}, to, 1, {}));
  must(fi_trecv(sender, posted.data(), 64, {}, FI_ADDR_UNSPEC, 2, 0, {}));
  sender.endpoint.reset();
  early.reset();
  EXPECT_TRUE(sender.is_quiet());

  std::vector<std::uint32_t> late(1 << 20);
  const auto answer = numbered(16);
  if (fi_trecv(receiver, late.data(), late.size() * 4, {}, from, 1, 0, {}) == 0) {
    EXPECT_NE(receiver.next().err, 0);
  }
  if (fi_tsend(receiver, answer.data(), 64, {}, from, 2, {}) == 0) {
    EXPECT_NE(receiver.next().err, 0);
  }
  EXPECT_THAT(posted, testing::Each(0));
}

TEST_F(Messages, ThoseUnderWayOutliveTheRemovalOfTheirAddress) {
  const auto out = numbered(1 << 20);
  std::vector<std::uint32_t> in(out.size());
  std::array positions{to, from};
  must(fi_trecv(receiver, in.data(), in.size() * 4, {}, from, 1, 0, {}));
  must(fi_av_remove(receiver.addresses.get(), &positions[1], 1, 0));
  must(fi_tsend(sender, out.data(), out.size() * 4, {}, to, 1, {}));
  must(fi_av_remove(sender.addresses.get(), positions.data(), 1, 0));
  const Entry entry = receiver.next();
  EXPECT_EQ(std::tuple(entry.err, entry.source), std::tuple(0, FI_ADDR_NOTAVAIL));
  EXPECT_EQ(sender.next().err, 0);
  EXPECT_EQ(in, out);
}

TEST_F(Messages, ThreadsShareEndpointsAndQueues) {
  constexpr std::size_t threads = 4;
  constexpr std::size_t each = 2000;
  const auto sent = numbered(threads * each);
  std::vector<std::uint32_t> got(sent.size());
  std::vector<std::atomic<int>> completions(sent.size());
  std::vector<std::jthread> workers;
  for (std::size_t thread = 0; thread < threads; ++thread) {
    workers.emplace_back([&, thread] {
      for (std::size_t index = thread * each; index < (thread + 1) * each; ++index) {
        must(fi_trecv(receiver, &got[index], 4, {}, from, thread, 0, &completions[index]));
        must(fi_tsend(sender, &sent[index], 4, {}, to, thread, &completions[index]));
      }
      for (std::size_t count = 0; count < each; ++count) {
        for (const Party* party : {&sender, &receiver}) {
          ++*static_cast<std::atomic<int>*>(party->next().op_context);
        }
      }
    });
  }
  workers.clear();
  EXPECT_TRUE(got == sent);
  EXPECT_EQ(std::count(completions.begin(), completions.end(), 2), sent.size());
}

}  // namespace
}  // namespace orrery::test

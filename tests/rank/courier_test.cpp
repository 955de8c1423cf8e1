#include "rank/memory/courier.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "ipc/couriers.hpp"
#include "ipc/own_memory.hpp"
#include "os/socket.hpp"
#include "os/socket_pair.hpp"
#include "rank/layout/packed_requests.hpp"
#include "rank/layouts.hpp"
#include "rank/memory/courier_buffers.hpp"

namespace orrery::rank {
namespace {

using ipc::CourierLine;
using ipc::Use;

class Couriers : public testing::Test {
 protected:
  static constexpr std::size_t length = 64 * kibibyte;

  Couriers() {
    for (std::size_t index = 0; index < length; ++index) data[index] = std::byte(index % 251);
  }

  void start_courier() {
    const auto [outward, inward] = line->rank_ends();
    courier.emplace(channel->errands[0], Descriptor(::dup(outward)), Descriptor(::dup(inward)));
  }
  /// As if it were there, but stopped.
  void pretend_courier() {
    ::sched_getaffinity(0, sizeof(cores), &cores);
    channel->errands[0].thread = ::gettid();
  }
  void TearDown() override {
    if (CPU_COUNT(&cores) > 0) ::sched_setaffinity(0, sizeof(cores), &cores);
  }
  static wire::Extent extent(ByteView bytes) {
    return {test::address_of(bytes.data()), bytes.size()};
  }

  /// A courier that is starting, or was slow, is only ever busy for a while.
  template <typename Call>
  static CourierLine::Moved persist(Call call) {
    while (true) {
      if (const auto moved = call()) return *moved;
    }
  }

  test::OwnMemory own;
  ipc::RankMemory memory = *own.open(true, layout_directory_address());
  std::unique_ptr<ipc::Channel> channel = std::make_unique<ipc::Channel>();
  std::unique_ptr<CourierLine> line = CourierLine::open(channel->errands[0], ::getpid(), memory);
  std::optional<Courier> courier;
  test::SocketPair sockets;
  cpu_set_t cores{};
  std::vector<std::byte> data = std::vector<std::byte>(length);
  std::vector<std::byte> landed = std::vector<std::byte>(length);
};

TEST_F(Couriers, CarryBytesBothWays) {
  start_courier();
  ASSERT_EQ(persist([&] { return line->send(sockets.near, extent(data)); }).count, length);
  const auto moved = persist([&] { return line->receive(sockets.far, extent(landed)); });
  EXPECT_EQ(moved.count, length);
  EXPECT_TRUE(moved.placed);
  EXPECT_EQ(landed, data);
}

TEST_F(Couriers, SumWhatTheyCarryFromWhereTheSumHasGotTo) {
  start_courier();
  ipc::RunningSum sent{.end = extent(data).address};
  sent.add(sent.end, ByteView{data}.first(1000));
  ASSERT_EQ(persist([&] { return line->send(sockets.near, extent(data), &sent); }).count, length);
  EXPECT_EQ(sent.value, checksum(data));
  ipc::RunningSum received{.end = extent(landed).address};
  EXPECT_TRUE(
      persist([&] { return line->receive(sockets.far, extent(landed), &received); }).placed);
  EXPECT_EQ(received.value, checksum(data));
}

/// The errand's bytes are sound, but the sum starts in a page that has gone.
TEST_F(Couriers, AFaultInTheSumLeavesItUndone) {
  const Mapping pages = test::map_pages(2);
  ASSERT_EQ(::mprotect(pages.bytes().data(), page_bytes, PROT_NONE), 0);
  start_courier();
  ipc::RunningSum sum{.end = extent(pages.bytes()).address};
  while (channel->errands[0].answered < 2)
    EXPECT_FALSE(line->send(sockets.near, extent(pages.bytes().last(page_bytes)), &sum));
  EXPECT_EQ(sum.end, extent(pages.bytes()).address);
  EXPECT_EQ(persist([&] { return line->send(sockets.near, extent(data)); }).count, length);
}

/// A courier, and a buffer whose first page stays absent until the test provides it.
class AbsentPage : public Couriers {
 protected:
  void SetUp() override {
    uffdio_api api{.api = UFFD_API};
    uffdio_register absent{.range = {buffer.address, page_bytes},
                           .mode = UFFDIO_REGISTER_MODE_MISSING};
    if (::ioctl(faults.get(), UFFDIO_API, &api) != 0) GTEST_SKIP() << "there is no userfaultfd";
    ASSERT_EQ(::ioctl(faults.get(), UFFDIO_REGISTER, &absent), 0);
    const auto [outward, inward] = line->rank_ends();
    all.push_back(std::make_unique<Courier>(channel->errands[0], Descriptor(::dup(outward)),
                                            Descriptor(::dup(inward))));
  }
  void TearDown() override { faults = {}; }

  const Mapping pages = test::map_pages(1 + length / page_bytes);
  const wire::Extent buffer = extent(pages.bytes());
  Descriptor faults{
      static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY))};
  std::vector<std::unique_ptr<Courier>> all;
};

/// The courier's sum starts in that page.
class StuckSum : public AbsentPage {
 protected:
  void SetUp() override {
    AbsentPage::SetUp();
    if (IsSkipped()) return;
    ipc::RunningSum sum{.end = buffer.address};
    while (!os::await(faults, POLLIN, Clock::now() + 1ms))
      ASSERT_FALSE(line->send(sockets.near, buffer.part(page_bytes, length), &sum));
  }

  CourierBuffers buffers;
};

TEST_F(AbsentPage, AnUnpackThatIsLateKeepsEvenAFailedRequestFromEnding) {
  const auto packed = PackedBuffer::bind(pages.bytes(), *Layout::strided(100, 8, 16), Use::write);
  PackedRequests requests;
  requests.begin({1}, extent(packed->bytes));
  while (!os::await(faults, POLLIN, Clock::now() + 1ms)) {
    ASSERT_EQ(
        line->copy_packed(extent(packed->bytes).address, std::span{data}.first(800), Use::write),
        false);
  }
  auto ended = std::async(std::launch::async, [&] { requests.end({1}, Cause::peer_died, all); });
  EXPECT_EQ(ended.wait_for(200ms), std::future_status::timeout);
  faults = {};
}

TEST_F(StuckSum, KeepsItsOwnRequestFromSucceeding) {
  buffers.begin({1}, buffer);
  auto ended = std::async(std::launch::async, [&] { buffers.end({1}, Cause::none, all); });
  EXPECT_EQ(ended.wait_for(200ms), std::future_status::timeout);
  faults = {};
}

TEST_F(StuckSum, HoldsUpNoErrorAndNoOtherRequest) {
  buffers.begin({1}, buffer);
  buffers.begin({2}, extent(data));
  buffers.end({2}, Cause::none, all);
  buffers.end({1}, Cause::peer_died, all);
  EXPECT_TRUE(all[0]->sums_in_vain(buffer));
}

TEST_F(Couriers, TwoCopyFromOneBufferToAnotherEvenInOneProcess) {
  ipc::Couriers all;
  all.open(2, *channel, ::getpid(), memory);
  const std::vector<int> ends = all.rank_ends();
  const Courier first(channel->errands[0], Descriptor(::dup(ends[0])), Descriptor(::dup(ends[1])));
  // With only one, the pages that it has lent have nowhere to go, and must not stay in its pipe.
  while (channel->errands[0].asked == 0)
    EXPECT_FALSE(all.copy(extent(landed), all, extent(data).address));
  const Courier second(channel->errands[1], Descriptor(::dup(ends[2])), Descriptor(::dup(ends[3])));

  const auto moved = persist([&] { return all.copy(extent(data), all, extent(landed).address); });
  EXPECT_EQ(moved.count, length);
  EXPECT_TRUE(moved.placed);
  EXPECT_EQ(landed, data);
  EXPECT_EQ(data[1], std::byte{1});
}

TEST_F(Couriers, PackAndUnpackShortBlocks) {
  const auto known = test::KnownLayout::strided(length / 8, 8, 24);
  std::vector<std::byte> array(known.layout.extent());
  const auto packed = PackedBuffer::bind(array, known.layout, Use::write);
  start_courier();
  while (line->copy_packed(extent(packed->bytes).address, data, Use::write) != true) continue;
  EXPECT_EQ(array, known.spread(data));
  while (line->copy_packed(extent(packed->bytes).address, landed, Use::read) != true) continue;
  EXPECT_EQ(landed, data);
}

TEST_F(Couriers, CarryAndSumLongBlocksInPlace) {
  const auto known = test::KnownLayout::strided(8, length / 8, length / 8 + 100);
  const std::vector<std::byte> source = known.spread(data);
  std::vector<std::byte> target(source.size());
  const auto from = PackedBuffer::bind(source, known.layout, Use::read);
  const auto to = PackedBuffer::bind(target, known.layout, Use::write);
  start_courier();
  ipc::RunningSum sent{.end = extent(from->bytes).address};
  ASSERT_EQ(persist([&] { return line->send(sockets.near, extent(from->bytes), &sent); }).count,
            length);
  ipc::RunningSum received{.end = extent(to->bytes).address};
  EXPECT_TRUE(
      persist([&] { return line->receive(sockets.far, extent(to->bytes), &received); }).placed);
  EXPECT_EQ(target, source);
  EXPECT_EQ(sent.value, checksum(data));
  EXPECT_EQ(received.value, checksum(data));

  // This is the call of a courier that was stopped on its brink.
  ipc::Errand& errand = channel->errands[0];
  courier.reset();
  errand.disarm();
  ASSERT_EQ(::write(line->rank_ends()[1], landed.data(), length), length);
  EXPECT_EQ(::syscall(SYS_readv, line->rank_ends()[1], errand.blocks.data(), 8), -1);
  EXPECT_EQ(target, source);
}

TEST_F(Couriers, TheAgentUnpacksForAStoppedOneWhichThenTouchesNothing) {
  const auto known = test::KnownLayout::strided(length / 8, 8, 24);
  std::vector<std::byte> array(known.layout.extent());
  const auto packed = PackedBuffer::bind(array, known.layout, Use::write);
  pretend_courier();
  channel->errands[0].bounce_buffer = extent(landed).address;
  memory.use_packer([&](auto... errand) { return line->copy_packed(errand...).value(); });
  EXPECT_TRUE(memory.write(extent(packed->bytes).address, data));
  EXPECT_TRUE(line->is_overdue());
  EXPECT_EQ(array, known.spread(data));

  start_courier();
  while (channel->errands[0].answered != channel->errands[0].asked) continue;
  EXPECT_EQ(array, known.spread(data));
}

TEST_F(Couriers, APipeIsLargeOnlyWhileItIsInUse) {
  const auto size = [&] {
    return static_cast<std::size_t>(::fcntl(line->rank_ends()[0], F_GETPIPE_SZ));
  };
  EXPECT_EQ(size(), page_bytes);
  start_courier();
  persist([&] { return line->send(sockets.near, extent(data)); });
  line->trim();
  EXPECT_EQ(size(), CourierLine::pipe_bytes);
  line->trim();
  EXPECT_EQ(size(), page_bytes);
}

TEST_F(Couriers, OneThatIsAbsentLeavesTheWorkToAnother) {
  ipc::Couriers all;
  all.open(ipc::courier_limit, *channel, ::getpid(), memory);
  const std::vector<int> ends = all.rank_ends();
  const Courier last(channel->errands.back(), Descriptor(::dup(ends.end()[-2])),
                     Descriptor(::dup(ends.back())));
  EXPECT_GT(persist([&] { return all.send(sockets.near, extent(data)); }).count, 0U);
}

TEST_F(Couriers, ABadBufferIsReportedAndLeavesNothingInThePipe) {
  start_courier();
  ASSERT_EQ(os::send_some(sockets.near, data), length);
  EXPECT_FALSE(persist([&] { return line->receive(sockets.far, {page_bytes, length}); }).placed);

  std::ranges::reverse(data);
  ASSERT_EQ(os::send_some(sockets.near, data), length);
  EXPECT_TRUE(persist([&] { return line->receive(sockets.far, extent(landed)); }).placed);
  EXPECT_EQ(landed, data);
}

TEST_F(Couriers, AStoppedOneDelaysNoSliceAndTouchesNothingWhenItWakes) {
  pretend_courier();
  ASSERT_EQ(os::send_some(sockets.near, data), length);
  ipc::RunningSum sum{.end = extent(landed).address};
  EXPECT_TRUE(line->receive(sockets.far, extent(landed), &sum).value().placed);
  EXPECT_EQ(landed, data);
  EXPECT_EQ(sum.value, checksum(data));

  // The receive is over, so the buffer is the application's again.
  std::ranges::fill(landed, std::byte{7});
  ASSERT_EQ(os::send_some(sockets.near, data), length);
  EXPECT_FALSE(line->receive(sockets.far, extent(landed)));
  start_courier();
  while (channel->errands[0].answered != channel->errands[0].asked) continue;
  EXPECT_EQ(std::ranges::count(landed, std::byte{7}), length);
}

/// It has announced its call, so only its state shows that it doesn't hold the pipe's lock.
TEST_F(Couriers, OneThatIsStoppedOnTheBrinkOfItsCallIsDisarmed) {
  const pid_t child = ::fork();
  if (child == 0) std::_Exit(::raise(SIGSTOP));
  ASSERT_EQ(::waitpid(child, nullptr, WUNTRACED), child);
  ipc::Errand& errand = channel->errands[0];
  errand.thread = child;
  errand.result = ipc::Errand::under_way;
  line = CourierLine::open(errand, child, memory);

  EXPECT_EQ(os::send_some(sockets.near, data), length);
  const auto moved = line->receive(sockets.far, extent(landed));
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  EXPECT_TRUE(moved.value().placed);
  EXPECT_EQ(landed, data);
  EXPECT_EQ(errand.length, 0U);
}

TEST_F(Couriers, AStoppedOneIsNotWaitedForThoughNoDescriptorIsFree) {
  const pid_t child = ::fork();
  if (child == 0) std::_Exit(::raise(SIGSTOP));
  ASSERT_EQ(::waitpid(child, nullptr, WUNTRACED), child);
  ipc::Errand& errand = channel->errands[0];
  errand.thread = child;
  errand.result = ipc::Errand::under_way;
  line = CourierLine::open(errand, child, memory);
  EXPECT_EQ(os::send_some(sockets.near, data), length);
  std::atomic<bool> has_returned = false;
  bool was_in_time = false;
  std::atomic<bool> is_watching = false;
  std::jthread watcher([&] {
    const Instant limit = Clock::now() + 10s;
    for (is_watching = true; !has_returned && Clock::now() < limit;) ::usleep(1000);
    was_in_time = has_returned;
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  });
  while (!is_watching) std::this_thread::yield();

  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  // With a limit of 0, `poll` would fail too.
  const rlimit none_free{1, usual.rlim_max};
  const Descriptor lowest(::dup(sockets.near.get()));
  ::setrlimit(RLIMIT_NOFILE, &none_free);
  std::ignore = line->receive(sockets.far, extent(landed));
  ::setrlimit(RLIMIT_NOFILE, &usual);
  has_returned = true;
  watcher.join();
  EXPECT_TRUE(was_in_time);
}

TEST_F(Couriers, AStoppedRankIsWaitedForOnlyOnce) {
  ipc::Couriers all;
  all.open(ipc::courier_limit, *channel, ::getpid(), memory);
  pretend_courier();
  for (ipc::Errand& errand : channel->errands) errand.thread = ::gettid();
  for (int piece = 0; piece < 3; ++piece) EXPECT_FALSE(all.send(sockets.near, extent(data)));
  EXPECT_EQ(std::ranges::count(channel->errands, 1U, [](auto& one) { return one.asked.load(); }),
            1);
}

TEST_F(Couriers, PagesLentTooLateAreNeverSent) {
  pretend_courier();
  EXPECT_FALSE(line->send(sockets.near, extent(landed)));
  start_courier();
  ASSERT_EQ(persist([&] { return line->send(sockets.near, extent(data)); }).count, length);
  std::vector<std::byte> received(length);
  ASSERT_EQ(os::receive_some(sockets.far, received), length);
  EXPECT_EQ(received, data);
}

/// Or the lane that it shares with other ranks would wait for ever on an empty or a full pipe.
TEST_F(Couriers, OneThatOnlyClaimsToWorkHoldsNoLaneUp) {
  ipc::Errand& errand = channel->errands[0];
  const std::jthread impostor([&](const std::stop_token& stop) {
    errand.thread = ::gettid();
    errand.result = length;
    for (; !stop.stop_requested(); std::this_thread::yield()) {
      errand.answered = errand.asked.load();
      ipc::wake_all_on(errand.answered);
    }
  });
  while (errand.asked < 20) EXPECT_FALSE(line->send(sockets.near, extent(data)));
  for (int round = 0; round < 20; ++round) {
    std::ranges::fill(landed, std::byte{0});
    ASSERT_EQ(os::send_some(sockets.near, data), length);
    ASSERT_EQ(persist([&] { return line->receive(sockets.far, extent(landed)); }).count, length);
    ASSERT_TRUE(landed == data);
  }
}

TEST_F(Couriers, WhatOneHasPlacedButNotSummedIsReadBack) {
  ipc::Errand& errand = channel->errands[0];
  for (const std::size_t placed : {length / 3, length}) {
    const std::uint32_t asked = errand.asked;
    const std::jthread slacker([&] {
      errand.thread = ::gettid();
      while (errand.asked == asked) std::this_thread::yield();
      errand.result = ::syscall(SYS_read, line->rank_ends()[1], landed.data(), placed);
      errand.answered = asked + 1;
      ipc::wake_all_on(errand.answered);
    });
    ASSERT_EQ(os::send_some(sockets.near, data), length);
    ipc::RunningSum sum{.end = extent(landed).address};
    EXPECT_TRUE(persist([&] { return line->receive(sockets.far, extent(landed), &sum); }).placed);
    EXPECT_EQ(sum.value, checksum(data));
  }
}

}  // namespace
}  // namespace orrery::rank

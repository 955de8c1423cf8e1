#include "base/secret.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <bit>

namespace orrery {
namespace {

bool is_plain_hash_of(const std::string& phrase) {
  std::array<unsigned char, sizeof(Secret)> hash{};
  crypto_generichash(hash.data(), hash.size(),
                     reinterpret_cast<const unsigned char*>(phrase.data()), phrase.size(), nullptr,
                     0);
  return std::bit_cast<decltype(hash)>(Secret(phrase)) == hash;
}

TEST(Secret, OnlyAShortPhraseIsStretched) {
  EXPECT_FALSE(is_plain_hash_of("open sesame"));
  EXPECT_TRUE(is_plain_hash_of("q0Jm3Zr+7sVxT1uK/9bHdA=="));
  EXPECT_NE(Secret("open sesame").prove("test", {}), Secret("open barley").prove("test", {}));
}

}  // namespace
}  // namespace orrery

// Times one call's translation of readings that lie all over a full history. Link src/library/translator.cpp
// and the platform library.
#include <cstdio>

#include "library/translator.h"

int main() {
  using namespace cotime;
  constexpr std::int64_t kSegments = 28;
  constexpr std::int64_t kReadings = 1'000'000;
  static transport::TranslationPage page;
  for (std::int64_t i = 1; i <= kSegments; ++i) {
    const records::Segment segment{7, host_time(i * clock::kSecond), host_time((i + 1) * clock::kSecond)};
    page.publish(transport::Snapshot<records::Translation>::of({segment}), segment);
  }
  clock::Translator translator(page, clock::Scale::kUtc);
  const auto start = std::chrono::steady_clock::now();
  for (std::int64_t i = 0; i < kReadings; ++i) {
    const std::int64_t time = clock::kSecond + i * kSegments * clock::kSecond / kReadings;
    cotime_reading utc{};
    if (translator.from_reference({time, 100, COTIME_SYNCED, 0, 7}, utc) != 0 || utc.time_ns != time ||
        utc.status != COTIME_SYNCED)
      return 1;
  }
  std::printf("%.1f ns a reading\n", real(std::chrono::steady_clock::now() - start) / kReadings);
}

#include "tools/cli/period.h"

#include <gtest/gtest.h>

#include "common/base/errors.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

std::string parsed(const std::string& text) {
  const Nanos now = parse_moment("2027-01-05T10:00:00Z", {});
  return utc_text(parse_moment(text, now).count(), 0);
}

TEST(Period, ATimeOfDayIsTheLastOneThatHasPassed) {
  EXPECT_EQ(parsed("03:12"), "2027-01-05T03:12:00Z");
  EXPECT_EQ(parsed("3:12:09 UTC"), "2027-01-05T03:12:09Z");
  EXPECT_EQ(parsed("23:12"), "2027-01-04T23:12:00Z");
  EXPECT_EQ(parsed("00:12+01:00"), "2027-01-04T23:12:00Z");
}

TEST(Period, TakesDatesAndSpans) {
  EXPECT_EQ(parsed("2026-12-31"), "2026-12-31T00:00:00Z");
  EXPECT_EQ(parsed("2026-12-31 03:12"), "2026-12-31T03:12:00Z");
  EXPECT_EQ(parsed("2026-12-31T03:12:09-0500"), "2026-12-31T08:12:09Z");
  EXPECT_EQ(parsed("2026-12-31T03:12:09.125Z"), "2026-12-31T03:12:09Z");     // As `cotime events` prints it.
  EXPECT_EQ(parsed("Thu 2026-12-31 03:12:09 UTC"), "2026-12-31T03:12:09Z");  // As systemd does.
  EXPECT_EQ(parsed("2026-12-31t03:12z"), "2026-12-31T03:12:00Z");
  EXPECT_EQ(parsed("2026-12-31 08:57+05:45"), "2026-12-31T03:12:00Z");
  EXPECT_EQ(parsed("86400s"), "2027-01-04T10:00:00Z");
  EXPECT_EQ(parsed("90m"), "2027-01-05T08:30:00Z");
}

TEST(Period, AnEndTakesInAllOfItsLastDecimal) {
  const Nanos whole = parse_moment("2026-12-31T03:12:09Z", {});
  EXPECT_EQ(parse_moment("2026-12-31T03:12:09.125Z", {}) - whole, Nanos{125'000'000});
  EXPECT_EQ(parse_moment("2026-12-31T03:12:09,125Z", {}, End::kLast) - whole, Nanos{125'999'999});
}

TEST(Period, AnEndTakesInAllOfItsDayOrMinuteOrSecond) {
  const Nanos now = parse_moment("2027-01-05T10:00:00Z", {});
  const auto end = [now](const char* text) { return utc_text(parse_moment(text, now, End::kLast).count()); };
  EXPECT_EQ(end("2026-12-31"), "2026-12-31T23:59:59.999999999Z");
  EXPECT_EQ(end("2026-12-31 03:12"), "2026-12-31T03:12:59.999999999Z");
  EXPECT_EQ(end("03:12+01:00"), "2027-01-05T02:12:59.999999999Z");
  EXPECT_EQ(end("2026-12-31T03:12:09Z"), "2026-12-31T03:12:09.999999999Z");
  EXPECT_EQ(end("90m"), "2027-01-05T08:30:00.000000000Z");
}

TEST(Period, TakesNoNightShiftForATimeInAZone) {
  for (const char* text :
       {"22:00-06:00", "18:00 -06:00", "00:00-08:00", "3:00-04:00", "2027-01-04 22:00-06:00"})
    EXPECT_THROW(parsed(text), BadInput) << text;
  for (const char* text : {"2027-01-04T22:00-06:00", "2027-01-04 22:00:00-06:00", "2027-01-04 22:00-0600"})
    EXPECT_EQ(parsed(text), parsed("2027-01-05 04:00")) << text;
  EXPECT_EQ(parsed("06:00-05:00"), parsed("11:00"));
}

TEST(Period, RefusesWhatIsNoTime) {
  for (const char* text : {"", "soon", "25:00", "2027-02-30", "9999-01-01", "99999d", "03:12 press",
                           "06:00-14:00", "14:00-22:00", "06:00+91:00", "03:00-03:10"})
    EXPECT_THROW(parsed(text), BadInput) << text;
}

}  // namespace
}  // namespace cotime::cli

// Keeps the view in the terminal up to date, until the user quits.
#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>

#include "tools/cli/top/scraper.h"

namespace cotime::top {

using Interval = std::chrono::duration<double>;

// Each host is drawn as soon as it has answered.
void watch(Scraper& scraper, Interval interval);

void watch(const std::function<nlohmann::json()>& survey, Interval interval);

}  // namespace cotime::top

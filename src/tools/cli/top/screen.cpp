#include "tools/cli/top/screen.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <stdexcept>
#include <thread>

#define NCURSES_NOMACROS
#include <curses.h>

namespace cotime::top {
namespace {

constexpr short kRed = 1;
constexpr short kYellow = 2;

// Colour only repeats what the words say.
attr_t style_of(Health health) {
  if (health <= Health::kNotSynced) return A_BOLD | COLOR_PAIR(kRed);
  return health == Health::kWarning ? COLOR_PAIR(kYellow) : A_NORMAL;
}

void put(int row, std::string text, attr_t style) {
  text.resize(static_cast<std::size_t>(COLS), ' ');
  ::attrset(static_cast<int>(style));
  ::mvaddstr(row, 0, text.c_str());
}

bool has_hung_up(int descriptor) {
  pollfd terminal{.fd = descriptor};
  return ::poll(&terminal, 1, 0) > 0;
}

}  // namespace

Screen::Screen() {
  if (::newterm(nullptr, stdout, stdin) == nullptr)
    throw std::runtime_error("$TERM names no known terminal; set it, or use --once");
  ::cbreak();
  ::noecho();
  ::keypad(stdscr, true);
  ::curs_set(0);
  if (::start_color() == OK && ::use_default_colors() == OK) {
    ::init_pair(kRed, COLOR_RED, -1);
    ::init_pair(kYellow, COLOR_YELLOW, -1);
  }
}

Screen::~Screen() { ::endwin(); }

void Screen::draw(const std::vector<Host>& hosts) {
  view_.width = static_cast<std::size_t>(COLS);
  const Page page = page_of(hosts, view_);
  ::erase();
  int row = 0;
  for (const Line& line : page.summary) put(row++, line.text, style_of(line.health));
  put(row++, page.heading, A_REVERSE);

  const std::ptrdiff_t rows = std::ssize(page.rows);
  shown_rows_ = std::max(LINES - row - 1, 1);
  first_row_ = std::clamp<std::ptrdiff_t>(first_row_, 0, std::max<std::ptrdiff_t>(rows - shown_rows_, 0));
  const std::ptrdiff_t end = std::min(first_row_ + shown_rows_, rows);
  std::for_each(page.rows.begin() + first_row_, page.rows.begin() + end,
                [&](const Line& line) { put(row++, line.text, style_of(line.health)); });
  const std::string_view folding = view_.every_guest ? "   g fold guests" : "   g every guest";
  put(LINES - 1,
      fmt::format("{}-{} of {}   q quit   arrows scroll   n {}{}", std::min(first_row_ + 1, end), end, rows,
                  view_.by_name ? "worst first" : "by name", hosts.size() > 1 ? folding : ""),
      A_REVERSE);
  ::refresh();
}

Screen::Wish Screen::wait_for_key(std::chrono::milliseconds longest) {
  if (has_hung_up(STDOUT_FILENO)) return Wish::kQuit;
  const auto until = std::chrono::steady_clock::now() + longest;
  ::timeout(static_cast<int>(longest.count()));
  switch (::getch()) {
    case ERR:
      std::this_thread::sleep_until(until);
      return Wish::kNothing;  // At once if the input has ended.
    case 'q':
    case 'Q':
      return Wish::kQuit;
    case 'g':
      view_.every_guest = !view_.every_guest;
      break;
    case 'n':
      view_.by_name = !view_.by_name;
      break;
    case '\f':
      ::clearok(stdscr, true);
      break;  // Ctrl-L.
    case KEY_UP:
      --first_row_;
      break;
    case KEY_DOWN:
      ++first_row_;
      break;
    case KEY_PPAGE:
      first_row_ -= shown_rows_;
      break;
    case ' ':
    case KEY_NPAGE:
      first_row_ += shown_rows_;
      break;
    case KEY_HOME:
      first_row_ = 0;
      break;
    case KEY_END:
      first_row_ = INT32_MAX;
      break;
    default:
      break;  // A new size comes as a key too.
  }
  return Wish::kRedraw;
}

}  // namespace cotime::top

// A planted defect. Linked with --wrap=sqlite3_exec, it makes the store commit without flushing.
#include <sqlite3.h>

#include <string>
#include <string_view>

// NOLINTBEGIN(bugprone-reserved-identifier, cert-dcl37-c, cert-dcl51-cpp, readability-identifier-naming)
extern "C" decltype(sqlite3_exec) __real_sqlite3_exec;

extern "C" int __wrap_sqlite3_exec(sqlite3* database, const char* statements,
                                   int (*on_row)(void*, int, char**, char**), void* argument, char** error) {
  constexpr std::string_view kFlushing = "synchronous = FULL";
  std::string changed = statements;
  if (const auto at = changed.find(kFlushing); at != std::string::npos) {
    changed.replace(at, kFlushing.size(), "synchronous = OFF");
  }
  return __real_sqlite3_exec(database, changed.c_str(), on_row, argument, error);
}
// NOLINTEND(bugprone-reserved-identifier, cert-dcl37-c, cert-dcl51-cpp, readability-identifier-naming)

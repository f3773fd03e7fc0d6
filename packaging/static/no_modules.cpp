// Keeps a statically linked program from loading any module of the image that it runs in. glibc would load
// one for a name look-up or a change of encoding, and a module of another glibc can crash it.
// The linker's --wrap sends the program's calls here.
#include <iconv.h>
#include <nss.h>

#include <cerrno>
#include <string_view>

namespace {

// These two services are inside glibc itself, so /etc/nsswitch.conf is not followed.
[[gnu::constructor]] void look_names_up_without_modules() {
  for (const char* database : {"passwd", "group", "initgroups", "services", "protocols"})
    ::__nss_configure_lookup(database, "files");
  ::__nss_configure_lookup("hosts", "files dns");
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp): given.
extern "C" {

void* __wrap_dlopen(const char* /*file*/, int /*flags*/) { return nullptr; }

const char* __wrap_dlerror() { return "the programs of the static tarball cannot load modules"; }

iconv_t __real_iconv_open(const char* to, const char* from);

iconv_t __wrap_iconv_open(const char* to, const char* from) {
  if (std::string_view(to) == "UTF-8" && std::string_view(from) == "UTF-8")
    return __real_iconv_open(to, from);
  errno = EINVAL;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): iconv's own value for a failure.
  return reinterpret_cast<iconv_t>(-1);
}

// libpcap can capture from D-Bus, whose libraries have no archives. We only write files, so these are never
// called. They keep that part of libpcap out of the program.
int dbus_findalldevs(void* /*devices*/, char* /*error*/) { return 0; }

void* dbus_create(const char* /*device*/, char* /*error*/, int* is_ours) {
  *is_ours = 0;
  return nullptr;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)

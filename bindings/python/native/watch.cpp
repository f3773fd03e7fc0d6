// cotime.Watch: the descriptor for select, poll and asyncio.
#include "objects.h"

namespace cotime::python {
namespace {

using OpenWatch = std::shared_ptr<cotime_watch>;
using Watch = Holder<OpenWatch>;

PyTypeObject* watch_type = nullptr;

PyObject* descriptor(PyObject* self, PyObject* /*unused*/) {
  const cotime_watch* const open = open_one<cotime_watch>(self);
  return open != nullptr ? PyLong_FromLong(cotime_watch_fd(open)) : nullptr;
}

PyObject* check(PyObject* self, PyObject* /*unused*/) {
  auto* const open = open_one<cotime_watch>(self);
  if (open == nullptr) return nullptr;
  cotime_reading reading{};
  std::int64_t synced_until = 0;
  const int reason = cotime_watch_check(open, &reading, &synced_until);
  return reason < 0 ? raise(reason) : notice_of(reason, reading, synced_until);
}

}  // namespace

PyObject* define_watch() {
  static auto methods = std::to_array<PyMethodDef>({
      {"fileno", descriptor, METH_NOARGS, "fileno() -> int; readable when check() is due"},
      {"check", check, METH_NOARGS, "check() -> Notice; re-arms the descriptor"},
      {"close", Watch::close, METH_NOARGS},
      {"__enter__", Watch::enter, METH_NOARGS},
      {"__exit__", Watch::close, METH_VARARGS},
      {},
  });
  return define_made_by_clock<Watch>("cotime._native.Watch", methods.data(), watch_type);
}

PyObject* watch(PyObject* clock, PyObject* arguments, PyObject* keywords) {
  std::int64_t notice_ns = 0;
  std::int64_t interval_ns = 0;
  if (!parse(arguments, keywords, "ll:watch", std::array{"notice_ns", "interval_ns"}, &notice_ns,
             &interval_ns) ||
      open_handle(clock) == nullptr)
    return nullptr;
  cotime_watch* opened = nullptr;
  const int result = cotime_watch_open(open_handle(clock), notice_ns, interval_ns, &opened);
  return result < 0 ? raise(result) : made_by(clock, watch_type, opened, cotime_watch_close);
}

}  // namespace cotime::python

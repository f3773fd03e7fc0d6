// A thread may be cancelled at any instruction of a replaced call, or exit from a handler. That must pass
// through this library as through C: it may not meet a function that is noexcept, nor our own copy of the
// unwinder. Nothing here needs cleaning up then, since a thread that holds a timer's lock cannot end.
#include <unwind.h>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap asks for these
// names.
extern "C" {

_Unwind_Reason_Code __real___gxx_personality_v0(int, _Unwind_Action, _Unwind_Exception_Class,
                                                _Unwind_Exception*, _Unwind_Context*);

_Unwind_Reason_Code __wrap___gxx_personality_v0(int version, _Unwind_Action actions,
                                                _Unwind_Exception_Class kind, _Unwind_Exception* thrown,
                                                _Unwind_Context* context) {
  if ((actions & _UA_FORCE_UNWIND) != 0) return _URC_CONTINUE_UNWIND;
  return __real___gxx_personality_v0(version, actions, kind, thrown, context);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

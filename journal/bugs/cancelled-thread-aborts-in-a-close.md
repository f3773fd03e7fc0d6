# Cancelling a thread that used a watch or a bridge aborted the program

**Found by** the tester of the clients.

**How it showed.** About a third of such programs died of SIGABRT.

**Cause.** `close` in a destructor, and a bridge's `read` under `noexcept`, are cancellation points.

**Fix.** Both turn cancellation off. That covers every descriptor that the library closes. The calls that open or follow the clock did so already.

**Test.** `Cycle.AThreadThatIsCancelledWhileAwakeMayUseABridgeAndCloseItsDescriptors`, in tests/clock/page/cycle_test.cpp.

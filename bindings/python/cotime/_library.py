"""cotime.h, declared for ctypes."""

import ctypes
from ctypes import POINTER, c_char_p, c_int, c_int32, c_int64, c_size_t, c_uint32, c_uint64, c_void_p


class RawReading(ctypes.Structure):
    _fields_ = [
        ("time_ns", c_int64),
        ("error_ns", c_int64),
        ("status", c_int32),
        ("disruptions", c_uint32),
        ("epoch", c_uint64),
    ]


class Stamp(ctypes.Structure):
    """A moment, noted for Clock.convert."""

    _fields_ = [("_opaque", c_uint64 * 4)]


library = ctypes.CDLL("libcotime.so.0")


def _declare(name: str, result: type | None, *arguments: type) -> None:
    function = getattr(library, name)
    function.restype = result
    function.argtypes = arguments


_declare("cotime_open", c_int, c_char_p, POINTER(c_void_p))
_declare("cotime_close", None, c_void_p)
_declare("cotime_strerror", c_char_p, c_int)
_declare("cotime_now", RawReading, c_void_p)
_declare("cotime_wait_until", c_int, c_void_p, c_int64, c_int64, c_int64, POINTER(RawReading))
_declare("cotime_stamp_now", Stamp, c_void_p)
_declare("cotime_convert", None, c_void_p, POINTER(Stamp), c_size_t, POINTER(RawReading))
_declare("cotime_to_utc", c_int, c_void_p, POINTER(RawReading), POINTER(RawReading))
_declare("cotime_to_tai", c_int, c_void_p, POINTER(RawReading), POINTER(RawReading))

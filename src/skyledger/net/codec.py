"""Frame bodies: typed MessagePack."""

import functools
from typing import Any, TypeVar

import msgspec

from skyledger.net.rpc import MAX_MESSAGE_BYTES, ErrorCode, RpcError
from skyledger.system.text import truncate_text

ValueT = TypeVar("ValueT")

MAX_ERROR_CHARACTERS = 1 << 20

_encode = msgspec.msgpack.Encoder().encode


class _ErrorBody(msgspec.Struct, array_like=True):
    code: ErrorCode
    message: str
    leader: str | None
    retry_after_s: float


def encode_body(value: object) -> bytes:
    body = _encode(value)
    if len(body) > MAX_MESSAGE_BYTES:
        raise RpcError(
            ErrorCode.INVALID, f"message of {len(body)} bytes exceeds the limit of {MAX_MESSAGE_BYTES}"
        )
    return body


def decode_body(body: memoryview, value_type: type[ValueT]) -> ValueT:
    cache_key: Any = value_type
    try:
        value: ValueT = _get_decoder(cache_key).decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise RpcError(ErrorCode.INVALID, f"malformed message: {error}") from error
    return value


def encode_error(error: RpcError) -> bytes:
    message = truncate_text(str(error), MAX_ERROR_CHARACTERS)
    return _encode(_ErrorBody(error.code, message, error.leader, error.retry_after_s))


def decode_error(body: memoryview) -> RpcError:
    try:
        decoded = decode_body(body, _ErrorBody)
    except RpcError as error:
        return error
    return RpcError(decoded.code, decoded.message, leader=decoded.leader, retry_after_s=decoded.retry_after_s)


@functools.cache
def _get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type)

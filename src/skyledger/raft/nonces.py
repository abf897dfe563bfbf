"""A nonce identifies one start of a node, and contains the incarnation of the machine that runs it (R12.6).

Messages, entries and snapshots carry nonces, so the entry that makes a replacement a voter also records on a
quorum that its predecessor no longer counts.

Incarnation 0 is 63 random bits. Any other sets bit 63, above 15 bits of incarnation and 48 random bits.
"""

_REPLACEMENT_FLAG = 1 << 63
_RANDOM_BIT_COUNT = 48


def build_nonce(incarnation: int, random_bits: int) -> int:
    if incarnation == 0:
        return random_bits % _REPLACEMENT_FLAG
    return _REPLACEMENT_FLAG + (incarnation << _RANDOM_BIT_COUNT) + random_bits % (1 << _RANDOM_BIT_COUNT)


def get_incarnation(nonce: int) -> int:
    return max(nonce - _REPLACEMENT_FLAG, 0) >> _RANDOM_BIT_COUNT

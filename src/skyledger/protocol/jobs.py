"""Between an operator and the registry leader of any site, about that site's jobs."""

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import Message


class SitePause(Message, frozen=True, tag="pause"):
    """Stops or restarts leasing at one site. It is an entry of that site's log, so it needs no other site."""

    is_paused: bool


_OPERATOR = (Role.OPERATOR,)
PAUSE_SITE = Method("site.pause", SitePause, type(None), _OPERATOR)  # Only for the site's own operators.

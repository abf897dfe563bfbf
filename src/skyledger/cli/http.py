"""Options of the commands that run an HTTP server."""

from typing import Annotated

import typer

DEFAULT_HOST = "127.0.0.1"

HostOption = Annotated[str, typer.Option(help="Address to listen on. There is no authentication.")]
PortOption = Annotated[int, typer.Option(min=0, max=65535, help="Port to listen on; 0 selects a free one.")]

"""Makes `python -m skyledger` equivalent to the `skyledger` command."""

import sys

if __name__ == "__main__":
    if not sys.flags.safe_path:
        del sys.path[0]  # The working directory, whose modules would shadow a pipeline's.

    from skyledger.cli.main import main

    main()

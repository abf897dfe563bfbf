"""Makes `python -m skyledger` equivalent to the `skyledger` command."""

from skyledger.cli.main import main

if __name__ == "__main__":
    main()

"""Only the fork server of `create_executor` imports this, so that a library's caller keeps its settings."""

from skyledger.system.process import tune_process

tune_process()

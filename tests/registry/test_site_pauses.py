from skyledger.protocol.control import SitePause
from skyledger.registry.entries import ENTRY_CODEC
from skyledger.registry.machine import RegistryMachine


def test_delayed_copy_of_a_pause_has_no_effect_even_without_a_campaign():
    machine, restored = RegistryMachine("a"), RegistryMachine("a")
    pause, resumption = ENTRY_CODEC.encode(SitePause(True, 1.0)), ENTRY_CODEC.encode(SitePause(False, 2.0))
    machine.apply(1, pause)
    machine.apply(2, resumption)
    restored.restore(machine.take_snapshot())
    restored.apply(3, pause)
    assert not restored.is_paused
    restored.apply(4, ENTRY_CODEC.encode(SitePause(True, 3.0)))
    assert restored.is_paused

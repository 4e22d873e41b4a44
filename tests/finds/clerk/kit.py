"""The rig of ../upkeep, whose module has this one's name."""
import importlib.util
from pathlib import Path

_spec = importlib.util.spec_from_file_location("upkeep", Path(__file__).resolve().parents[1] / "upkeep/kit.py")
upkeep = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(upkeep)

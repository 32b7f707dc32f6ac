# One zone could hold every copy of a model file

**Found by** the independent test of membership changes.

**How it showed.** After the loss of a zone, model queries were refused for 28 s, until the models were rebuilt.

**Cause.** Placement, audit and repair of model files compared only hosts.

**Fix.** They also compare zones.

**Cost.** More copies cross zones. The audit copies again each file that is in one zone only.

**Test.** `test_copies_are_in_different_zones` in `tests/views/test_model_files.py`.

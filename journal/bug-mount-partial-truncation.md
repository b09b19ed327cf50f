# An interrupted truncation stayed partial after an early MDS start (L27)

**Found.** By the simulation of command sequences, whose model was then relaxed to accept it.

**Cause.** The size was stored, but the objects were not cut, and cutting them after an MDS has run could destroy a
client's data.

**Fix.** The transaction raises `truncate_seq` and sets `truncate_size`, as an MDS does. OSDs then hide the rest from
every client. The model's exception is deleted.

**Cost.** None.

**Tests.** `SimulationTest.NoSequenceOfCommandsDestroysData`, with `SequenceModelTest.TruncationIsNeverPartial`.

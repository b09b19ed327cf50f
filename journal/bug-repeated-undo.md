# A repeated `undo` skipped its check, and stopped half done

**Found by** a tester, a model, with `test_record_repeated_undo.py`. `undo` was killed during its check, a stock tool wrote, and the next `undo` changed objects before it failed.

**Cause.** The check's stages always had the same name, so the commits of the interrupted one counted.

**Fix.** They are numbered by attempt, as those of the plan's check are.

**Cost.** A takeover during the check repeats all of it.

**Test.** `test_repeated_undo.py`.

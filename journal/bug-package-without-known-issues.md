# The package lacked the known issues

- **Found by** a tester, a model, that used the installed package outside the checkout.
- **How it showed:** the installed `findings.md` refers to the README's known issues, and the package had no README.
- **Cause:** `packaging.cmake` installed only `docs/` and the changelog.
- **Fix:** it installs the README too. The documents keep their installed paths, so relative links between the README and
  them do not resolve in the package.
- **Test:** `test_packages.py::test_packages`, which failed without the fix.

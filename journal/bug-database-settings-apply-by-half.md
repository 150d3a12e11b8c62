# ALTER DATABASE ... SET is not atomic with its query string (partly open)

**Found by** a model-run tester of the fix for roles and tables.

**Symptoms.** A string changed the owner group of two databases while the first target was paused. It got 40003, and only the second change was missing.

**Cause.** Each setting is a separate write after the commit, and the first failure omitted the rest.

**Fix.** Once any part may have committed, all settings are attempted. A crash or a failed write can still omit one; the client then gets 40003 or no answer.

**Not done.** The pending policy could carry the settings. Every node that reads the policy would then write the topology and log roots, with a guard
against overwriting a later `ALTER DATABASE`, and one unwritable root would block all changes of roles. That was designed but not built. Refusing such
strings would break setup scripts.

**Cost.** None.

**Test.** `DatabaseSettingFaultTest`; its second test is expected to fail.

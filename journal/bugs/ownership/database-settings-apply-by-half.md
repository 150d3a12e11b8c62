# ALTER DATABASE ... SET was not atomic with its query string

**Found by** a model-run tester of the fix for roles and tables.

**Symptoms.** A string changed the owner group of two databases while the first target was paused. It got 40003, and only the second change was missing.

**Cause.** Each setting was a separate write after the commit, so a crash or a failed write omitted it.

**Fix.** Settings commit in the access policy, which is already atomic with the database's commit. Any node that reads the policy moves them to the topology or the root.
Between the read and the write of its compare-and-swap, it checks that the policy still lists the setting, so a paused node cannot overwrite a later one.
A backup copies the list, and the restored cluster applies it. A model-run tester then showed that an idle cluster collected history
before any node had moved its retention, so the collector skips a database until then.

**Failed attempts.** Attempting all settings after the first failure did not survive a crash. Keeping the policy pending until its settings are written was
rejected, because one unwritable root would block all changes of roles.

**Cost.** Two more puts and several reads for each setting, which now also waits for a pending policy. The policy has a new optional field.

**Test.** `DatabaseSettingFaultTest`.

# Other users could read a storage node's directory

Found by a model-run tester of access control. Storage directories had mode 755, while those of compute nodes had 700. Unless a parent directory was private, any user of the host could read all tables.

**Fix.** A new storage directory has mode 700. Existing ones are unchanged, since an operator may have chosen their mode. It has no cost.

**Test.** `SharedDataTest.onlyTheOwnerCanReadAStorageDirectory`.

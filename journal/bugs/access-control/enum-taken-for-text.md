# A change between text and an enum makes a policy show hidden rows

**Found by** a model-run design review.

**Symptom.** Under the policy `level <= 'internal'`, a role read the `confidential` row with `AS OF` a version in which the column was text, after a restore of it, and after `ALTER COLUMN TYPE text`.

**Cause.** `SqlType.equals` ignored the enum, and so did each check that compared the types of columns.

**Fix.** `equals` compares the enum. Code for vectors and files calls `hasSameRepresentation`. The replay of a commit no longer repeats the checks of dependencies, since a stricter check would refuse the log of an earlier release.

**Cost.** A change from an enum to text rewrites the table.

**Test.** `EnumTypeTest`, whose seeded scripts must have the same outcomes for an enum as for `varchar`.

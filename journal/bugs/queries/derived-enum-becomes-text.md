# CREATE TABLE AS stores a computed enum as text

**Found by** a model-run tester of schema objects.

**Symptom.** The column of `label::severity` or `max(level)` was text, so `DELETE ... WHERE level < 'high'` removed other rows.

**Cause.** `DeclaredTypes` took a cast between text and an enum for a change of modifiers.

**Fix.** It may change only the modifiers of an expression's type.

**Cost.** None.

**Test.** `EnumTypeTest.derivedColumnKeepsItsEnum`.

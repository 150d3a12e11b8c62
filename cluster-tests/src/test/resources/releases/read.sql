SELECT * FROM all_types WHERE id IN (-2, -1, 1, 2, 7, 60, 4444, 9001, 9002, 9049, 9099) ORDER BY id;
SELECT * FROM all_types ORDER BY id;
-- These conditions use the bounds in the files' statistics.
SELECT count(*) FROM all_types WHERE plain > 9000000;
SELECT count(*) FROM all_types WHERE amount >= 800000000000000000.16;
SELECT count(*) FROM all_types WHERE day = '1999-12-25' AND note > 'Z';
SELECT * FROM totals ORDER BY flag;
SELECT * FROM integer_keys ORDER BY id;
SELECT * FROM uuid_keys ORDER BY id;
SELECT * FROM uuid_keys WHERE id = 'c4ca4238-a0b9-2382-0dcc-509a6f75849b';
SELECT * FROM composite_keys ORDER BY day;
SELECT * FROM composite_keys WHERE region = 'a long common region prefix 1' AND day = '2024-01-02' AND rate = 0.50;
SELECT * FROM recent ORDER BY id;
SELECT * FROM staging.batches, staging.quantities ORDER BY id;
-- A restart skips the rest of a counter's block, so only the order of the numbers is comparable.
SELECT note, rank() OVER (ORDER BY id), rank() OVER (ORDER BY number) FROM events ORDER BY note;
SELECT table_name, column_name, data_type, numeric_precision, numeric_scale, is_nullable, column_default, is_identity
FROM information_schema.columns WHERE table_schema IN ('public', 'staging')
  -- Up to 9d61dbd5, a view stored no modifiers for a cast to its operand's inferred type.
  AND (table_name, column_name) <> ('generated_rows', 'widest')
ORDER BY table_name, ordinal_position;
SELECT object_type, object_name, owner_name, grantee, privilege_type
FROM wharf_privileges WHERE object_type IN ('schema', 'table') ORDER BY 1, 2, 4, 5;

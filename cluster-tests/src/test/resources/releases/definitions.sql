-- Spellings that 72a5b8e and 9e5e6f6 accept, and that later releases reject or read in another way.
CREATE TABLE contracts (
  email text CHECK (email ~ '^[\w-.]+@[\w-.]+$'), starts_on date DEFAULT 'Dec. 5 2023', lead_time interval DEFAULT '-.5 days',
  prefix text DEFAULT N'Re: ', signed_at timestamp DEFAULT '10:00 2023-03-12'::timestamp, quoted text DEFAULT $$N'x$$);
CREATE VIEW spellings AS
SELECT repeat('k', 256) ~ '^k{1,256}$' AS within_count, repeat('k', 257) ~* '^K{1,256}$' AS beyond_count,
  regexp_replace('a-b.c d', '[\w-.]+', 'x') AS replaced, substring('abc' FROM '\x{62}.') AS escaped, 'a{1' ~ 'a{1' AS brace,
  array_length('{1,2}', 1) AS length, cardinality('{1}') AS element_count, decode('YQ', 'base64') AS decoded,
  '{"Dec. 5 2023"}'::date[] AS days, (SELECT count(*) FROM unnest('{a,b}')) AS row_count;

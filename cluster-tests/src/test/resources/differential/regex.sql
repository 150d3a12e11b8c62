-- Which match and which captures a regular expression chooses, and what its classes contain.
CREATE TABLE samples (t text);
INSERT INTO samples VALUES ('abc123'), ('aXbXc'), ('Mrs. Smith, Mr Jones'), ('<b>x</b> <i>y</i>'), ('k = v1 ; k = v2 ;'), ('a=1&key=x y&z=2'), (''), (',a,,b'), (E'one\ntwo\n'), (E'Öst\u00a0été_№5 — “x” €3\u000b'), ('हिन्दी Ⅷ'), ('a😀b😀1😀22'), ('xabcy'), ('aaa');
SELECT t, regexp_match(t, '(.*?)(\d+)'), regexp_match(t, '^(.*?)(\d+)$'), regexp_match(t, '\s*(.*?)\s*;'), regexp_match(t, 'key=(.*?)(&|$)'), regexp_match(t, '(a+?)(a*)') FROM samples;
SELECT t, regexp_replace(t, '<.*?>', '', 'g'), regexp_replace(t, '.*?X|c', '-', 'g'), regexp_replace(t, 'a.*?b.*', '[\&]'), regexp_replace(t, '.*?', '-', 'g'), regexp_replace(t, 'x*', '-', 'g'), regexp_replace(t, '.+?😀*\d*', '<\&>', 'g') FROM samples;
SELECT t, regexp_match(t, '^(Mr|Mrs)\.?\s*(.*)'), regexp_match(t, '(a|ab)(c|bc)'), regexp_match(t, '(^|,)(.*)'), regexp_match(t, '(\d+|[a-z]+)=(.)'), regexp_match(t, '(a)|(ab)'), regexp_match(t, '(?:a{1}b*?)(.*)') FROM samples;
SELECT t, regexp_split_to_array(t, ',*?b'), regexp_split_to_array(t, ''), regexp_count(t, '.+?\d?', 2), regexp_substr(t, '[a-z]+?[a-c]*', 1, 2) FROM samples;
SELECT t, regexp_replace(t, '\s+', '~', 'g'), regexp_replace(t, '[\W_]+', '~', 'g'), regexp_replace(t, '\w', '~', 'g'), regexp_replace(t, '[^\S\n]', '~', 'g'), regexp_replace(t, '[[:punct:]]', '~', 'g'), regexp_replace(t, '[^[:print:]]', '~', 'g'), regexp_replace(t, '[[:upper:][:blank:]]', '~', 'g'), regexp_replace(t, '[^[:alnum:]]', '~', 'gi') FROM samples;
SELECT t, t ~ '^\w+\s\w+$', t ~ 'st\s', t ~* '^\S+$', t ~ '\yst', t ~ '\ySmith\y', regexp_replace(t, '\y\w', '[\&]', 'g') FROM samples;
SELECT t, regexp_match(t, '[^x]+', 'n'), regexp_match(t, '(?n)^t.*'), regexp_match(t, '(?i)MRS.'), regexp_match(t, '[^]a]+', 'n'), regexp_match(t, '[]a]+'), regexp_match(t, '[^-e]+', 'n') FROM samples;
SELECT regexp_match('1.5 kg', '(\d+|\d+\.\d+)(.*)'), regexp_match('abc', '(a+|abc|a)(.*)'), regexp_match('ab', '(a?(ab)?)(.*)');
SELECT regexp_match('abab', '(a|ab|b)*'), regexp_match('ab', '(?:(a)|(b))*'), regexp_match('abcd', '((a)|(ab))(.*)'), regexp_match('aaa', '(a*)+');
SELECT regexp_match(E'a{b\nc d', '(\x61)({)(b)$(\s)^(\w)\y(.)', 'n'), substring('key=Value' FROM '(?i)KEY=(v\w+)');
SELECT length((regexp_match(repeat('ab,', 20000), '^(\w+,)*(.*)$'))[1]), length((regexp_match(repeat('ab', 500000), '^(.*)b(.+)$'))[1]);
SELECT 'é' ~ '\yé'; -- refused
SELECT 'a' ~ '(a';
SELECT 'a' ~ 'a)';
SELECT 'a' ~ 'a(?i)';
SELECT 'a' ~ '[a';
SELECT 'a' ~* '[a-😀]'; -- refused
-- Syntax that RE2 reads differently.
SELECT 'ж' ~ '^\x436$', 'C6' ~ '\x436', 'Ж' ~* '^[\x430-\x44f]$', regexp_match('xжжy', '(\x436+)(.)');
SELECT 'm' ~ '[[=m=]]'; -- refused
SELECT '+' ~ '[[.plus-sign.]]'; -- refused
SELECT '-' ~ '[\w-]', '-' ~ '[-\d]', '.' ~ '[--/]', ',' ~ '[+--]', '-' ~ '[a-c-]', '[' ~ '[.[]', 'k{x' ~ 'k{x', 'k' ~ '(?:^)?k{1,255}';
SELECT '-' ~ '[\d-z]';
SELECT '-' ~ '[k-m-z]';
SELECT 'k' ~ 'k$+';
SELECT 'k{2' ~ 'k{2';
SELECT 'k' ~ 'k{1,256}';
SELECT 'k' ~ '\x{6b}';
SELECT f, regexp_replace(E'a\nb\nab', '^b|a.b|a[^x]', '-', 'g' || f), regexp_like(E'a\n' || f, '(?p)a.'), regexp_like(E'a\n' || f, '.^w', 'w') FROM unnest('{n,s,p,w}'::text[]) f ORDER BY 1;
-- The optional arguments of regexp_instr and regexp_substr.
SELECT regexp_instr('éabcabc', '(b)(x)?(C)', s, n, e, 'i', g), regexp_substr('éabcabc', '(b)(x)?(C)', s, n, 'i', g) FROM generate_series(1, 10, 3) s, generate_series(1, 3) n, generate_series(0, 1) e, generate_series(0, 4) g ORDER BY s, n, e, g;
SELECT regexp_instr('abcabc', 'b', 3), regexp_instr('abc', 'b', 1, 1, 1, '', 1), regexp_substr('abc', 'b', 1, 1, '', 1);
SELECT regexp_instr('abc', 'b', 1, 1, 2);
SELECT regexp_substr('abc', 'b', 1, 1, '', -1);
